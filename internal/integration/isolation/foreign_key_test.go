package isolation_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const (
	createPayments = "CREATE TABLE payments (id int PRIMARY KEY, account_id int REFERENCES accounts)"
	countOrphans   = "SELECT count(*) FROM payments WHERE account_id NOT IN (SELECT id FROM accounts)"
)

func runSubtestOnCluster(t *testing.T, name string, body func(*testing.T, harness.Fixture)) {
	t.Run(name, func(t *testing.T) { harness.RunOnCluster(t, body) })
}

func TestForeignKeyChecksDoNotWaitForUpdatesOfTheParent(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createPayments)
		f.Second.Run("SET lock_timeout = '1s'")
		f.First.Run("BEGIN; INSERT INTO payments VALUES (1, 1); " + harness.DoubleBalance)
		f.Second.Run("INSERT INTO payments VALUES (2, 1)")
		f.First.Run("COMMIT; BEGIN; INSERT INTO payments VALUES (3, 1); SELECT count(*) FROM payments")
		f.Second.Run("BEGIN; INSERT INTO payments VALUES (4, 1); " + harness.DoubleBalance + "; COMMIT")
		f.First.RequireResult("COMMIT; SELECT count(*) FROM payments; "+harness.ReadBalance, "4\n400")
	})
}

func TestForeignKeyOrdersInsertsAndDeletions(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(createPayments)
		for _, step := range []struct{ first, second, ending string }{
			{"INSERT INTO payments VALUES (1, 1)", "DELETE FROM accounts WHERE id = 1", "COMMIT"},
			{"DELETE FROM payments", "UPDATE accounts SET id = 9 WHERE id = 1", "ROLLBACK"},
			{"DELETE FROM accounts WHERE id = 2", "INSERT INTO payments VALUES (2, 2)", "COMMIT"},
		} {
			f.First.Run("BEGIN; " + step.first)
			wait := f.Second.SendAndSleep(step.second, time.Second)
			f.First.Run(step.ending)
			require.ErrorContains(t, wait(), string(sqlerror.ForeignKeyViolation), step.second)
		}
		f.First.Run("BEGIN; INSERT INTO accounts VALUES (4, 0); DELETE FROM accounts WHERE id = 3")
		f.Second.RequireError("INSERT INTO payments VALUES (4, 4)", sqlerror.ForeignKeyViolation)
		wait := f.Second.SendAndSleep("INSERT INTO payments VALUES (3, 3)", time.Second)
		f.First.Run("ROLLBACK")
		require.NoError(t, wait())
	})
}

func TestForeignKeyLeavesNoOrphanAfterLostLocks(t *testing.T) {
	const insert, remove = "INSERT INTO payments VALUES (1, 1)", "DELETE FROM accounts WHERE id = 1"
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for _, statements := range [][2]string{{insert, remove}, {remove, insert}} {
			runSubtestOnCluster(t, isolation+" "+statements[0], func(t *testing.T, f harness.Fixture) {
				f.First.Run(createPayments)
				f.First.Run("BEGIN ISOLATION LEVEL " + isolation + "; " + statements[0])
				loseRowLocks(f)
				f.Second.Run("SET lock_timeout = '1s'; " + statements[1])
				_, err := f.First.Exec(t.Context(), "COMMIT")
				require.Error(t, err)
				f.First.RequireResult(countOrphans, "0")
			})
		}
	}
}

func TestForeignKeyLeavesNoOrphanAfterLostLocksOfStagedChanges(t *testing.T) {
	const useLittleMemory = "SET tessel.staging_threshold = 1; SET tessel.query_memory_limit = '400kB'; SET lock_timeout = '1s'"
	const insertOne, removeOne = "INSERT INTO payments VALUES (1, 2000)", "DELETE FROM accounts WHERE id = 2000"
	const insertAll, removeAll = "INSERT INTO payments SELECT i, i FROM generate_series(1, 2000) i", "DELETE FROM accounts"
	const updateOthers = "UPDATE accounts SET balance = 1 WHERE id < 2000; "
	for _, statements := range [][2]string{
		{insertOne, removeAll}, {removeAll, insertOne}, {insertAll, removeOne}, {removeOne, insertAll},
		{updateOthers + insertOne, removeOne}, {updateOthers + insertAll, removeOne},
	} {
		runSubtestOnCluster(t, statements[0], func(t *testing.T, f harness.Fixture) {
			f.First.Run("INSERT INTO accounts SELECT i, 0 FROM generate_series(4, 2000) i")
			f.First.Run(createPayments)
			f.First.Run("BEGIN; " + useLittleMemory + "; " + statements[0])
			loseRowLocks(f)
			_, secondErr := f.Second.Exec(t.Context(), useLittleMemory+"; "+statements[1])
			_, firstErr := f.First.Exec(t.Context(), "COMMIT")
			require.NotEqual(t, firstErr == nil, secondErr == nil, "%v, %v", firstErr, secondErr)
			f.First.RequireResult("RESET ALL; "+countOrphans, "0")
		})
	}
}

func TestNewForeignKeyCoversOpenTransactions(t *testing.T) {
	for _, statement := range []string{"INSERT INTO payments VALUES (2, 9)", "DELETE FROM accounts WHERE id = 1"} {
		runSubtestOnCluster(t, statement, func(t *testing.T, f harness.Fixture) {
			f.First.Run("CREATE TABLE payments (id int PRIMARY KEY, account_id int); INSERT INTO payments VALUES (1, 1); CREATE UNIQUE INDEX ON accounts (id)")
			f.First.Run("BEGIN; " + statement)
			f.Second.Run("ALTER TABLE payments ADD FOREIGN KEY (account_id) REFERENCES accounts")
			_, err := f.First.Exec(t.Context(), "COMMIT")
			require.Error(t, err)
			f.First.RequireResult(countOrphans, "0")
		})
	}
}

func TestForeignKeyNeedsPrivilegesOnlyToBeCreated(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE ROLE clerk LOGIN; GRANT CREATE ON SCHEMA public TO clerk")
		clerk := f.ConnectAs("clerk")
		clerk.RequireError(createPayments, sqlerror.InsufficientPrivilege)
		f.First.Run("GRANT REFERENCES ON accounts TO clerk")
		clerk.Run(createPayments + "; INSERT INTO payments VALUES (1, 1)")
		clerk.RequireError("INSERT INTO payments VALUES (2, 9)", sqlerror.ForeignKeyViolation)
	})
}

func TestForeignKeyHoldsUnderRandomWriters(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(createPayments + "; CREATE TABLE notes (payment_id int REFERENCES payments ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED)")
		statements := []string{
			"INSERT INTO accounts VALUES (%d, %d)", "DELETE FROM accounts WHERE id IN (%d, %d)", "UPDATE accounts SET id = %d WHERE id = %d",
			"INSERT INTO payments VALUES (%d, %d)", "DELETE FROM payments WHERE id IN (%d, %d)", "UPDATE payments SET account_id = %d WHERE id = %d",
			"UPDATE payments SET id = %d WHERE id = %d", "INSERT INTO notes VALUES (%d), (%d)", "UPDATE accounts SET balance = balance + %d WHERE id = %d",
		}
		beginnings := []string{"BEGIN; ", "BEGIN ISOLATION LEVEL REPEATABLE READ; ", ""}
		var writers sync.WaitGroup
		for seed := range uint64(6) {
			connection, random := f.Connect(fmt.Sprintf("gateway-%d", 1+seed%2)), rand.New(rand.NewPCG(seed, 0))
			writers.Go(func() {
				for range 60 {
					sql := beginnings[random.IntN(len(beginnings))] + fmt.Sprintf(statements[random.IntN(len(statements))], random.IntN(4), random.IntN(4))
					if _, err := connection.Exec(t.Context(), sql); err != nil {
						assert.Regexp(t, "SQLSTATE (23503|23505|40001|40P01)", err.Error(), sql)
					}
					time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
					if _, err := connection.Exec(t.Context(), "COMMIT"); err != nil {
						assert.Regexp(t, "SQLSTATE (23503|23505|40001|40P01)", err.Error(), sql)
					}
					var orphanCount int
					assert.NoError(t, connection.QueryRow(t.Context(),
						"SELECT count(*) + ("+countOrphans+") FROM notes WHERE payment_id NOT IN (SELECT id FROM payments)").Scan(&orphanCount))
					assert.Zero(t, orphanCount, sql)
				}
			})
		}
		for range 5 {
			time.Sleep(100 * time.Millisecond)
			f.DropRowLocks()
		}
		writers.Wait()
	})
}
