package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestRebuildFromAnotherTableLosesNoWrite(t *testing.T) {
	requireMigrationConflict(t, "TRUNCATE accounts; INSERT INTO accounts SELECT id, amount FROM payments",
		"UPDATE accounts SET balance = balance + 50 WHERE id = 1; INSERT INTO payments VALUES (2, 50)", "")
}

func TestMigrationDoesNotClearARowThatItHasNotCopied(t *testing.T) {
	requireMigrationConflict(t, "ALTER TABLE payments ADD copied bigint; UPDATE payments SET copied = amount",
		"INSERT INTO payments VALUES (2, 50)", "UPDATE payments SET amount = NULL")
}

func TestBackfillWithALaterDefaultMissesNoRow(t *testing.T) {
	requireMigrationConflict(t, "ALTER TABLE payments ADD fee bigint; ALTER TABLE payments ALTER fee SET DEFAULT 0; UPDATE payments SET fee = amount / 10",
		"INSERT INTO payments VALUES (2, 50)", "")
}

// requireMigrationConflict commits write between the two parts of a migration, whose row counts a rerun cannot repeat.
func requireMigrationConflict(t *testing.T, firstPart, write, secondPart string) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE TABLE payments (id int PRIMARY KEY, amount bigint); INSERT INTO payments VALUES (1, 100)")
		f.first.run("BEGIN;" + firstPart)
		f.second.run(write)
		f.first.run(secondPart)
		require.ErrorContains(t, f.first.sendAndSleep("COMMIT", 0)(), "SQLSTATE 40001", "both have committed")
	})
}

func TestWriteFailsIfAColumnWasReplacedSinceARead(t *testing.T) {
	for change, isReplaced := range map[string]bool{
		"ALTER TABLE accounts RENAME balance TO dollars; ALTER TABLE accounts RENAME cents TO balance": true,
		"ALTER TABLE accounts DROP balance; ALTER TABLE accounts ADD balance bigint DEFAULT 10000":     true,
		"ALTER TABLE accounts DROP cents":            false,
		"ALTER TABLE accounts RENAME cents TO total": false,
		"ALTER TABLE accounts ADD note text":         false,
	} {
		t.Run(change, func(t *testing.T) {
			runOnCluster(t, func(_ *testing.T, f fixture) {
				const write = "UPDATE accounts SET balance = 110 WHERE id = 1; COMMIT"
				f.first.run("ALTER TABLE accounts ADD cents bigint DEFAULT 10000")
				f.first.requireResult("BEGIN;"+readBalance, "100")
				f.second.run(change)
				if isReplaced {
					f.first.requireError(write, sqlerror.SerializationFailure)
					f.second.requireResult(readBalance, "10000")
				} else {
					f.first.run(write)
					f.second.requireResult(readBalance, "110")
				}
			})
		})
	}
}
