package history

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// Writers add equal amounts to history_debits and history_credits in one transaction. Meanwhile a client
// truncates, replaces and rewrites history_credits, always keeping the sum of it, history_retired and
// history_archive. That sum must equal the debits in every snapshot, whichever migrations have committed.
const (
	migrationInterval    = time.Second
	balanceCheckInterval = 250 * time.Millisecond
	debitRowCount        = 8

	createCreditsSQL    = "CREATE TABLE history_credits (id bigint PRIMARY KEY, amount bigint)"
	migrationsSchemaSQL = `DROP TABLE IF EXISTS history_debits, history_credits, history_retired, history_archive;
CREATE TABLE history_debits (id bigint PRIMARY KEY, amount bigint NOT NULL);` + createCreditsSQL + `;
CREATE TABLE history_retired (id bigint PRIMARY KEY, amount bigint);
CREATE TABLE history_archive (id bigint PRIMARY KEY, amount bigint NOT NULL); INSERT INTO history_archive VALUES (0, 0)`

	debitSQL   = "UPDATE history_debits SET amount = amount + %d WHERE id = %d"
	creditSQL  = "INSERT INTO history_credits (id, amount) VALUES (%d, %d)"
	archiveSQL = "UPDATE history_archive SET amount = amount + (SELECT coalesce(sum(amount), 0) FROM %s)"
	balanceSQL = `SELECT (SELECT sum(amount) FROM history_debits)::bigint, (SELECT sum(amount) FROM (
SELECT amount FROM history_credits UNION ALL SELECT amount FROM history_retired UNION ALL SELECT amount FROM history_archive) credits)::bigint`
)

var loadDebitsSQL = fmt.Sprintf("INSERT INTO history_debits SELECT i, 0 FROM generate_series(0, %d) i", debitRowCount-1)

// migrations holds the statements of one transaction each.
var migrations = [][]string{
	{fmt.Sprintf(archiveSQL, "history_credits"), "TRUNCATE history_credits"},
	{fmt.Sprintf(archiveSQL, "history_retired"), "DROP TABLE history_retired", "ALTER TABLE history_credits RENAME TO history_retired", createCreditsSQL},
	{
		"ALTER TABLE history_credits RENAME TO history_copy", createCreditsSQL,
		"INSERT INTO history_credits SELECT id, amount FROM history_copy", "DROP TABLE history_copy",
	},
	{"CREATE TABLE history_copy AS TABLE history_credits", "DROP TABLE history_credits", "ALTER TABLE history_copy RENAME TO history_credits"},
	{
		"ALTER TABLE history_credits ADD copy bigint", "UPDATE history_credits SET copy = amount",
		"ALTER TABLE history_credits DROP amount", "ALTER TABLE history_credits RENAME copy TO amount",
	},
}

func (w *Workload) startMigrationClients(ctx context.Context) {
	for range w.options.GatewayCount {
		writer := w.newSession()
		w.clients.Go(func() { writer.repeatAction(ctx, 2*w.options.ThinkTime, writer.sendTransfer) })
	}
	migrator, verifier := w.newSession(), w.newSession()
	w.clients.Go(func() { migrator.repeatAction(ctx, migrationInterval, migrator.runMigration) })
	w.clients.Go(func() { verifier.repeatAction(ctx, balanceCheckInterval, verifier.checkBalance) })
}

// executeTransaction sends statements as one query, which the gateway can rerun, or one by one.
func (s *session) executeTransaction(ctx context.Context, statements ...string) error {
	if s.random.IntN(2) == 0 {
		return s.execute(ctx, strings.Join(statements, ";"))
	}
	err := s.execute(ctx, []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"}[s.random.IntN(2)])
	for i := 0; i < len(statements) && err == nil; i++ {
		err = s.execute(ctx, statements[i])
	}
	if err != nil {
		return err
	}
	return s.execute(ctx, "COMMIT")
}

func (s *session) sendTransfer(ctx context.Context) error {
	amount := 1 + s.random.Int64N(maxCounterChange)
	err := s.executeTransaction(ctx, fmt.Sprintf(debitSQL, amount, s.random.IntN(debitRowCount)), fmt.Sprintf(creditSQL, s.random.Int64(), amount))
	if err == nil {
		s.transferredAmount.Add(amount)
	}
	return err
}

func (s *session) runMigration(ctx context.Context) error {
	err := s.executeTransaction(ctx, migrations[s.random.IntN(len(migrations))]...)
	if err == nil {
		s.recorder.updateReport(func(report *Report) { report.MigrationCount++ })
	}
	return err
}

func (s *session) checkBalance(ctx context.Context) error {
	return s.requireBalance(ctx, s.transferredAmount.Load())
}

// requireBalance requires equal sums of at least minAmount.
func (s *session) requireBalance(ctx context.Context, minAmount int64) error {
	var debitAmount, creditAmount int64
	if err := s.conn.QueryRow(ctx, balanceSQL).Scan(&debitAmount, &creditAmount); err != nil {
		return fmt.Errorf("%s: %w", balanceSQL, err)
	}
	if debitAmount != creditAmount || debitAmount < minAmount {
		return newViolation(LostInMigration, "gateway %d read debits of %d and credits of %d, after transfers of %d were acknowledged",
			s.gatewayIndex+1, debitAmount, creditAmount, minAmount)
	}
	return nil
}
