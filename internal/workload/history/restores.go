package history

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/workload/client"
)

// One client keeps a continuous backup running, restores it to a timestamp of the run beside the live tables, and
// checks the result like a read at that timestamp.
const (
	restoreInterval = time.Second
	// Each restore has a schema of its own, because one whose client has left may still commit.
	restoredSchemaPrefix = "history_restored_"
	restoredTables       = "history_rows, history_markers, history_quota, history_items"
)

// backupOutageCodes are the errors of a backup that a fault has delayed or stopped. Damage is not among them.
var backupOutageCodes = []sqlerror.Code{sqlerror.InvalidParameterValue, sqlerror.IOError, sqlerror.TransactionRollback}

// runRestorer ends with a restore of all that the log has since its last full backup, and stops the backup.
func (s *session) runRestorer(ctx context.Context) {
	attemptCount := 0
	restore := func(ctx context.Context) error {
		attemptCount++
		err := s.checkRestore(ctx, fmt.Sprint(restoredSchemaPrefix, attemptCount))
		if slices.Contains(backupOutageCodes, sqlerror.Code(client.GetSQLState(err))) {
			return fmt.Errorf("the backup is unavailable: %s", err.Error()) // Without its SQLSTATE, it counts like a lost connection.
		}
		return err
	}
	s.repeatAction(ctx, restoreInterval, restore)
	defer s.close()
	// If the cluster does not recover, Finish fails on its own.
	if s.retry(ctx, restore) == nil {
		_ = s.retry(ctx, func(ctx context.Context) error { return s.execute(ctx, "CALL tessel.stop_continuous_backup()") })
	}
}

func (s *session) checkRestore(ctx context.Context, schemaName string) error {
	if err := s.dropRestoredSchemas(ctx); err != nil {
		return err
	}
	running := s.recorder.beginOperation(0)
	defer s.recorder.endOperation(running)
	coverage, err := s.queryTexts(ctx, "SELECT state FROM tessel.continuous_backup WHERE state = 'running' AND covered_from IS NOT NULL")
	if err != nil {
		return err
	} else if len(coverage) == 0 {
		return s.startBackup(ctx)
	}
	read, err := s.runQuery(ctx, newQuotaQuery())
	if err != nil {
		return err
	}
	err = s.execute(ctx, "CALL tessel.restore_backup($1, '', '', '', to_time => $2, tables => $3, into_schema => $4)",
		s.options.BackupDirectory, fmt.Sprint(read.readTS), restoredTables, schemaName)
	if err != nil {
		return err
	}
	if err := s.execute(ctx, "SET search_path = "+schemaName); err != nil {
		return err
	}
	if err := s.checkCopy(ctx, fmt.Sprint("a restore into ", schemaName), running, read.readTS); err != nil {
		return err
	}
	s.recorder.updateReport(func(report *Report) { report.CheckedRestoreCount++ })
	return nil
}

// startBackup leaves a running backup alone, because a start interrupts its full backup.
func (s *session) startBackup(ctx context.Context) error {
	if states, err := s.queryTexts(ctx, "SELECT state FROM tessel.continuous_backup WHERE state = 'running'"); err != nil || len(states) > 0 {
		return err
	}
	return s.execute(ctx, "CALL tessel.start_continuous_backup($1, '', '', '', full_interval => '15s', keep => '1 minute')", s.options.BackupDirectory)
}

func (s *session) dropRestoredSchemas(ctx context.Context) error {
	if err := s.execute(ctx, "RESET search_path"); err != nil {
		return err
	}
	names, err := s.queryTexts(ctx, "SELECT nspname::text FROM pg_namespace WHERE starts_with(nspname, '"+restoredSchemaPrefix+"')")
	for i := 0; i < len(names) && err == nil; i++ {
		err = s.execute(ctx, "DROP SCHEMA IF EXISTS "+names[i]+" CASCADE")
	}
	return err
}

// checkCopy checks the tables that the session's connection names like a read of running at copyTS.
func (s *session) checkCopy(ctx context.Context, description string, running *operation, copyTS protocol.Timestamp) error {
	for _, sent := range []query{newRangeQuery(allIDs), newMarkerQuery(), newQuotaQuery(), newVersionQuery(loadTransactionID)} {
		read, err := s.runQuery(ctx, sent)
		if err != nil {
			return err
		}
		read.description, read.freshTime, read.readTS = description, running.startTime, copyTS
		s.recorder.recordRead(read)
	}
	return s.checkItems(ctx)
}
