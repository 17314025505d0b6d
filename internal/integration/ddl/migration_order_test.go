package ddl_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestRebuildFromAnotherTableLosesNoWrite(t *testing.T) {
	requireWriterFollows(t, "TRUNCATE accounts; INSERT INTO accounts SELECT id, amount FROM payments",
		"UPDATE accounts SET balance = balance + 50 WHERE id = 1; INSERT INTO payments VALUES (2, 50)", "", "SELECT * FROM accounts", "1|150")
}

func TestMigrationDoesNotClearARowThatItHasNotCopied(t *testing.T) {
	requireWriterFollows(t, "ALTER TABLE payments ADD copied bigint; UPDATE payments SET copied = amount",
		"INSERT INTO payments VALUES (2, 50)", "UPDATE payments SET amount = NULL", "SELECT * FROM payments ORDER BY id", "1|NULL|100\n2|50|NULL")
}

func TestBackfillWithALaterDefaultMissesNoRow(t *testing.T) {
	requireWriterFollows(t, "ALTER TABLE payments ADD fee bigint; ALTER TABLE payments ALTER fee SET DEFAULT 0; UPDATE payments SET fee = amount / 10",
		"INSERT INTO payments VALUES (2, 50)", "", "SELECT fee FROM payments ORDER BY id", "10\n0")
}

// requireWriterFollows sends write between the two parts of a migration. Both must commit, and query must then return expected.
func requireWriterFollows(t *testing.T, firstPart, write, secondPart, query, expected string) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, amount bigint); INSERT INTO payments VALUES (1, 100)")
		f.First.Run("BEGIN;" + firstPart)
		waitForWrite := f.Second.SendAndSleep(write, time.Second)
		f.First.Run(secondPart + "; COMMIT")
		require.NoError(t, waitForWrite())
		f.First.RequireResult(query, expected)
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
			harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
				const write = "UPDATE accounts SET balance = 110 WHERE id = 1; COMMIT"
				f.First.Run("ALTER TABLE accounts ADD cents bigint DEFAULT 10000")
				f.First.RequireResult("BEGIN;"+harness.ReadBalance, "100")
				f.Second.Run(change)
				if isReplaced {
					f.First.RequireError(write, sqlerror.SerializationFailure)
					f.Second.RequireResult(harness.ReadBalance, "10000")
				} else {
					f.First.Run(write)
					f.Second.RequireResult(harness.ReadBalance, "110")
				}
			})
		})
	}
}
