package isolation_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/server"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/txn"
)

func TestHolderOfALostLockDoesNotCommitPastItsSuccessor(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			for _, lock := range []string{harness.ReadBalance + " FOR UPDATE", harness.ReadBalance + " FOR SHARE", harness.DoubleBalance + " RETURNING id"} {
				f.First.Run("BEGIN ISOLATION LEVEL " + level + "; " + lock)
				loseRowLocks(f)
				require.Equal(t, "UPDATE 1", f.Second.Send("BEGIN; UPDATE accounts SET balance = 7 WHERE id = 1").GetResult())
				require.Equal(t, "error 40001", f.First.Send("COMMIT").GetResult(), lock)
				f.Second.RequireResult("COMMIT; "+harness.ReadBalance, "7")
			}
		}
	})
}

func TestLostLockOfASkippedRowFailsTheCommit(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, sql := range []string{
			"UPDATE accounts SET balance = 0 WHERE id = 1 AND balance = 100",
			"DELETE FROM accounts WHERE id < 2 AND balance = 100",
			"WITH removed AS (DELETE FROM accounts WHERE id = 1 AND balance = 100 RETURNING id) TABLE removed",
			"INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE accounts.balance = 100",
		} {
			f.First.Run("UPDATE accounts SET balance = 100")
			f.First.Run("BEGIN; " + harness.DoubleBalance)
			require.Regexp(t, " 0$", f.RunBesideLockHolder("BEGIN; SELECT FROM accounts; "+sql)) // The query rules out a rerun.
			loseRowLocks(f)
			require.Equal(t, "UPDATE 1", f.First.Send(harness.AddToBalance).GetResult())
			require.Equal(t, "error 40001", f.Second.Send("COMMIT").GetResult(), sql)
		}
	})
}

func TestLostLockFailsAStatementOnItsOverwrittenRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, sql := range []string{
			harness.DoubleBalance + " RETURNING balance", harness.ReadBalance + " FOR UPDATE", "DELETE FROM accounts WHERE id = 1 RETURNING balance",
			"INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance RETURNING balance",
		} {
			f.First.Run("BEGIN; " + harness.ReadBalance + " FOR UPDATE")
			loseRowLocks(f)
			f.Second.Run(harness.AddToBalance)
			require.Equal(t, "error 40001", f.First.Send(sql).GetResult(), sql)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestLostSharedLockFailsAWriteUnderATableLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, sql := range []string{harness.DoubleBalance, "UPDATE accounts SET balance = 0", harness.ReadBalance + " FOR SHARE"} {
			f.First.Run("BEGIN; " + harness.ReadBalance + " FOR SHARE")
			loseRowLocks(f)
			f.Second.Run(harness.AddToBalance)
			require.Equal(t, "error 40001", f.First.Send("LOCK TABLE accounts; "+sql+"; COMMIT").GetResult(), sql)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestLostLockIsReportedInPlaceOfAViolation(t *testing.T) {
	const receipts = "INSERT INTO receipts SELECT i, 1 FROM generate_series(1, 3000) i"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE receipts (id int PRIMARY KEY, account_id bigint CHECK (account_id > 0) REFERENCES accounts DEFERRABLE)")
		f.First.Run("INSERT INTO receipts VALUES (2500, 2)")
		for _, begin := range []string{
			"BEGIN; " + harness.ReadBalance + " FOR UPDATE", "BEGIN; " + harness.ReadBalance + " FOR SHARE",
			"BEGIN ISOLATION LEVEL REPEATABLE READ; " + harness.ReadBalance + " FOR UPDATE",
		} {
			for sql, violation := range map[string]sqlerror.Code{
				receipts: sqlerror.UniqueViolation,
				"SET LOCAL tessel.staging_threshold = 1; " + receipts:                    sqlerror.UniqueViolation,
				"INSERT INTO receipts SELECT 1, 0":                                       sqlerror.CheckViolation,
				"INSERT INTO receipts SELECT 1, 9":                                       sqlerror.ForeignKeyViolation,
				"SET CONSTRAINTS ALL DEFERRED; INSERT INTO receipts SELECT 1, 9; COMMIT": sqlerror.ForeignKeyViolation,
			} {
				f.First.Run(begin)
				loseRowLocks(f)
				require.Equal(t, "error "+string(violation), <-f.First.Send(sql), "%s; %s", begin, sql)
				f.First.Run("ROLLBACK")
				f.First.Run(begin)
				loseRowLocks(f)
				f.Second.Run(harness.AddToBalance)
				require.Equal(t, "error 40001", <-f.First.Send(sql), "%s; %s", begin, sql)
				f.First.Run("ROLLBACK")
			}
		}
	})
}

func TestStagedInsertOfAKeyThatItsTransactionRefersToIsADuplicate(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE uses (code int REFERENCES codes (code)); INSERT INTO codes VALUES (0, 9500)")
		f.First.Run("BEGIN; INSERT INTO uses VALUES (9500); SET LOCAL tessel.staging_threshold = 1")
		require.Equal(t, "error 23505", f.First.Send("INSERT INTO codes SELECT i, i FROM generate_series(1, 10000) i").GetResult())
	})
}

// The store has 32 MiB for row locks, which about 4,100 of these keys fill.
func TestStoreRefusesRowLocksBeyondItsMemory(t *testing.T) {
	const lockPart = "SELECT count(*) FROM (SELECT FROM documents WHERE name LIKE '%d%%' FOR SHARE SKIP LOCKED) locked"
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1, ConfigureNode: func(config *server.Config) {
			if config.Name == "store-1" {
				config.MemoryLimit = 128 << 20
			}
		}})
		f.First.Run("CREATE TABLE documents (name text PRIMARY KEY)")
		f.First.Run("INSERT INTO documents SELECT i / 500 || '-' || i || repeat('x', 8000) FROM generate_series(0, 4499) i")
		for range 2 {
			f.First.Run("BEGIN")
			for part := range 8 {
				f.First.RequireResult(fmt.Sprintf(lockPart, part), "500")
			}
			_, err := f.First.Exec(t.Context(), fmt.Sprintf(lockPart, 8))
			require.Equal(t, sqlerror.OutOfMemory, harness.GetCode(err))
			require.ErrorContains(t, err, txn.ErrRowLocksOutOfMemory.Error())
			f.First.Run("ROLLBACK")
			time.Sleep(harness.SettleTime)
		}
	})
}
