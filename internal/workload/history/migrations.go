package history

import (
	"context"
	"fmt"
	"time"
)

// Each gateway has a client that debits history_debits and credits history_credits in one transaction. Another
// client replaces the table or the column of the credits, in transactions that keep their sum. So in every
// snapshot the debits equal the credits, unless a write and a schema change have committed in the wrong order.
const (
	createCreditsSQL   = "CREATE TABLE history_credits (amount bigint);"
	migrationSchemaSQL = `DROP TABLE IF EXISTS history_debits, history_credits, history_old_credits, history_archive;
		CREATE TABLE history_debits (id bigint PRIMARY KEY, amount bigint); INSERT INTO history_debits VALUES (0, 0);
		CREATE TABLE history_archive AS SELECT 0::bigint AS amount; CREATE TABLE history_old_credits (amount bigint);` + createCreditsSQL
	paymentSQL     = "UPDATE history_debits SET amount = amount + 1 WHERE id = 0; INSERT INTO history_credits (amount) VALUES (1)"
	paymentSumsSQL = `SELECT (SELECT amount FROM history_debits), sum(amount)::bigint
		FROM (TABLE history_credits UNION ALL TABLE history_old_credits UNION ALL TABLE history_archive) credits`
	paymentInterval = 20 * time.Millisecond
)

var migrations = []string{
	"UPDATE history_archive SET amount = amount + (SELECT coalesce(sum(amount), 0) FROM history_credits); TRUNCATE history_credits",
	`UPDATE history_archive SET amount = amount + (SELECT coalesce(sum(amount), 0) FROM history_old_credits);
		DROP TABLE history_old_credits; ALTER TABLE history_credits RENAME TO history_old_credits;` + createCreditsSQL,
	"ALTER TABLE history_credits RENAME TO history_source;" + createCreditsSQL + "INSERT INTO history_credits TABLE history_source; DROP TABLE history_source",
	`ALTER TABLE history_credits ADD new_amount bigint; UPDATE history_credits SET new_amount = amount;
		ALTER TABLE history_credits DROP amount; ALTER TABLE history_credits RENAME new_amount TO amount`,
}

func (w *Workload) startMigrationClients(ctx context.Context) {
	for range w.options.GatewayCount {
		payer := w.newSession()
		w.clients.Go(func() {
			payer.repeatAction(ctx, paymentInterval, func(ctx context.Context) error { return payer.execute(ctx, paymentSQL) })
		})
	}
	migrator := w.newSession()
	w.clients.Go(func() { migrator.repeatAction(ctx, w.options.MigrationInterval, migrator.runMigration) })
}

func (s *session) runMigration(ctx context.Context) error {
	migration := migrations[s.random.IntN(len(migrations))]
	if err := s.execute(ctx, migration); err != nil {
		return err
	}
	var debitSum, creditSum int64
	if err := s.conn.QueryRow(ctx, paymentSumsSQL).Scan(&debitSum, &creditSum); err != nil {
		return fmt.Errorf("sum the payments: %w", err)
	}
	if debitSum != creditSum {
		return newViolation(LostUpdate, "the debits are %d and the credits %d after %s", debitSum, creditSum, migration)
	}
	s.recorder.updateReport(func(report *Report) { report.CheckedMigrationCount++ })
	return nil
}
