package queries_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const (
	// changeItems deletes the odd rows of importItems, and changes both indexed columns of the others.
	changeItems  = "DELETE FROM items WHERE id % 2 = 1; UPDATE items SET code = code - 2, kind = kind + 1 WHERE id > 0"
	itemsChanged = "501|250500|-902|798|72"
	countCommits = "SELECT count(*) FROM tessel.locks WHERE mode = 'commit'"
)

func runWithImportedItems(t *testing.T, test func(*testing.T, harness.Fixture)) {
	runWithItems(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(importItems)
		requireItems(f.Second, itemsAfter)
		time.Sleep(5 * time.Second) // This builds segments again.
		test(t, f)
	})
}

func TestStagedChangesAreAtomicUnderChurnAndOutlastCollection(t *testing.T) {
	runWithImportedItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + changeItems)
		f.Second.RequireResult(countCommits, "1")
		f.Second.RequireResult("SELECT count(*) FROM tessel.locks WHERE table_name = 'items'", "0")
		f.Second.Run("CALL tessel.create_snapshot('close')")
		churnItems(f, "700")
		time.Sleep(harness.CollectionTime)
		requireItems(f.Second, itemsAfter)
		f.First.RequireResult(digestItems, itemsChanged)
		f.First.Run("COMMIT")
		for _, splitID := range []string{"300", "600"} {
			requireItems(f.Second, itemsChanged)
			f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
			time.Sleep(harness.CollectionTime)
			churnItems(f, splitID)
			f.Second.RequireResult(harness.UseClose+digestItems, itemsAfter)
			f.Second.Run(harness.UsePresent)
		}
		f.Second.Run("CALL tessel.drop_snapshot('close')")
		time.Sleep(harness.CollectionTime)
		requireItems(f.Second, itemsChanged)
	})
}

func TestStagedChangesOfAFailedTransactionLeaveNothing(t *testing.T) {
	runWithImportedItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.RequireError("UPDATE items SET code = greatest(code, -999)", sqlerror.UniqueViolation)
		f.First.RequireError(changeItems+"; SELECT 1 / 0", sqlerror.DivisionByZero)
		f.First.RequireError("SET LOCAL tessel.commit_fault = abandon_before_primary; "+changeItems, sqlerror.TransactionRollback)
		requireItems(f.Second, itemsAfter)
		f.Second.Run("UPDATE items SET code = code WHERE id = 901")
		f.First.Run("BEGIN; " + changeItems)
		f.Crash("gateway-1")
		f.Second.RequireResult("UPDATE items SET code = code WHERE id = 903 RETURNING code", "-903")
		time.Sleep(3 * harness.CollectionTime)
		churnItems(f, "700")
		requireItems(f.Second, itemsAfter)
		f.Second.Run("SET tessel.staging_threshold = 1; SET LOCAL tessel.commit_fault = abandon_after_primary; " + changeItems)
		requireItems(f.Second, itemsChanged)
	})
}

func TestStagedChangesMakeWritersWaitLikeRowLocks(t *testing.T) {
	runWithImportedItems(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT i, 0 FROM generate_series(1, 100) i")
		f.First.Run("BEGIN; UPDATE counters SET total = 10; " + changeItems)
		f.Second.RequireError("SELECT FROM items WHERE id = 2 FOR SHARE NOWAIT", sqlerror.LockNotAvailable)
		f.Second.RequireError("SET LOCAL lock_timeout = '1s'; DELETE FROM items WHERE id = 3", sqlerror.LockNotAvailable)
		f.Second.RequireResult("SELECT id FROM items FOR UPDATE SKIP LOCKED", "0")
		var pending []harness.PendingQuery
		for _, sql := range []string{
			"UPDATE counters SET total = total + 1 WHERE id = 1", "UPDATE items SET kind = kind + 10 WHERE id = 2 RETURNING kind",
			"UPDATE items SET kind = 0 WHERE id = 3", "INSERT INTO items VALUES (5, -5, 0) RETURNING id",
		} {
			pending = append(pending, harness.Client{Conn: f.Connect("gateway-2"), T: t}.Send(sql))
		}
		time.Sleep(20 * time.Second)
		f.Second.RequireResult("SELECT count(*) FROM pg_stat_activity WHERE cardinality(pg_blocking_pids(pid)) = 1", "4")
		f.First.Run("UPDATE items SET kind = 20 WHERE id = 2; COMMIT")
		for i, expected := range []string{"UPDATE 1", "UPDATE 1\n30", "UPDATE 0", "INSERT 0 1\n5"} {
			require.Equal(t, expected, pending[i].GetResult())
		}
		f.Second.RequireResult("SELECT sum(total) FROM counters", "1001")

		f.First.Run("BEGIN; UPDATE counters SET total = 0; SAVEPOINT s; DELETE FROM items WHERE id > 0")
		waiter := f.Second.Send("UPDATE items SET kind = kind + 1 WHERE id = 2 RETURNING kind")
		f.First.Run("ROLLBACK TO s")
		require.Equal(t, "UPDATE 1\n31", waiter.GetResult())

		f.Second.Run("BEGIN; DELETE FROM items WHERE id = 0")
		waiter = f.First.Send("DELETE FROM items WHERE id = 0")
		f.Second.RequireError("DELETE FROM counters WHERE id = 1", sqlerror.DeadlockDetected)
		require.Equal(t, "DELETE 1", waiter.GetResult())
	})
}

func TestStagedChangesLoseNoConcurrentIncrement(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT i, 0 FROM generate_series(1, 4000) i;
			CALL tessel.split_at('counters', '2000'); SET tessel.staging_threshold = 1`)
		f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		const roundCount, incrementCount = 3, 20
		for range roundCount {
			update := harness.Client{Conn: f.First.Conn, T: t}
			done := make(chan string)
			go func() { done <- update.Run("UPDATE counters SET total = total + 1") }()
			for range incrementCount {
				f.Second.Run("UPDATE counters SET total = total + 100 WHERE id = 3900")
			}
			require.Equal(t, "UPDATE 4000", <-done)
		}
		f.Second.RequireResult("SELECT min(total), max(total), sum(total) FROM counters", "3|6003|18000")
	})
}

// Each script must give the same results whether or not its statements are staged.
func TestStagedChangesEqualBufferedOnes(t *testing.T) {
	const digest = `SELECT count(*), sum(id), sum(code), sum(kind), (SELECT count(*) FROM items WHERE kind = 3), (SELECT sum(id) FROM items WHERE code BETWEEN -50 AND 50),
		(SELECT string_agg(id::text, ',') FROM (SELECT id FROM items ORDER BY id DESC LIMIT 3) last) FROM items`
	scripts := []string{
		"UPDATE items SET id = id + 1; UPDATE items SET code = -code; DELETE FROM items WHERE id % 3 = 0; UPDATE items SET kind = kind + 1 WHERE id = 8",
		"DELETE FROM items WHERE id > 0; " + importItems + "; UPDATE items SET kind = 3 WHERE id > 500; INSERT INTO items VALUES (2000, 1, 1)",
		"INSERT INTO items SELECT i, i, 3 FROM generate_series(3000, 3100) i; UPDATE items SET kind = 0 WHERE id > 2400; DELETE FROM items WHERE id > 3050",
		"UPDATE items SET kind = 1 WHERE id < 9; SAVEPOINT s; DELETE FROM items; ROLLBACK TO s; UPDATE items SET kind = kind + 2; SAVEPOINT t; UPDATE items SET kind = 0; ROLLBACK TO t",
		"SELECT FROM items WHERE id = 1 FOR SHARE; UPDATE items SET kind = 3; SELECT FROM items WHERE id = 2 FOR SHARE; DELETE FROM items WHERE id = 3; INSERT INTO items VALUES (3, -3, 0)",
		"INSERT INTO items SELECT i, -i, 3 FROM generate_series(1, 3000, 2) i ON CONFLICT (id) DO UPDATE SET kind = items.kind + 1; " +
			"INSERT INTO items SELECT i % 3500, i, 3 FROM generate_series(2000, 7000) i ON CONFLICT DO NOTHING",
		"DELETE FROM items WHERE kind = 1; CREATE UNIQUE INDEX by_both ON items (kind, id); UPDATE items SET kind = 3 WHERE id < 99; DROP INDEX by_both",
		"UPDATE items SET kind = 3 WHERE id % 2 = 0; ALTER TABLE items ALTER kind TYPE numeric; DELETE FROM items WHERE id < 20",
	}
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		t.Run(isolation, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
				run := func(script, threshold string) (results []string) {
					f.First.Run("DROP TABLE IF EXISTS items; " + itemsSchema)
					f.First.Run("INSERT INTO items SELECT i, -i, i % 7 FROM generate_series(1, 2500) i")
					f.First.Run("SET tessel.staging_threshold = '" + threshold + "'")
					f.First.Run("BEGIN ISOLATION LEVEL " + isolation)
					for sql := range strings.SplitSeq(script+"; COMMIT", "; ") {
						results = append(results, sql, f.First.Run(sql), f.First.Run(digest))
					}
					return append(results, f.Second.Run(digest))
				}
				for _, script := range scripts {
					require.Equal(t, run(script, "1GB"), run(script, "1"))
				}
				f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
			})
		})
	}
}

func TestScansReadSegmentsRightAfterTheCommitOfManyStagedChanges(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const query = "SELECT count(*), sum(total) FROM counters"
		f.First.Run("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT i, 1 FROM generate_series(1, 12000) i")
		f.First.Run("CALL tessel.split_at('counters', '6000'); SET tessel.staging_threshold = 1; " + query)
		time.Sleep(5 * time.Second)
		f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		f.First.Run("BEGIN; DELETE FROM counters WHERE id % 2 = 0; UPDATE counters SET total = 2 WHERE id > 9000; UPDATE counters SET total = 3 WHERE id = 9001")
		before := f.Second.Run("SELECT now()")
		var increments sync.WaitGroup
		increments.Go(func() {
			for range 20 {
				f.Second.Run("UPDATE counters SET total = total + 1 WHERE id = 1")
			}
		})
		require.Contains(t, f.First.Run("COMMIT; EXPLAIN ANALYZE "+query), "Rows from row store: 0")
		increments.Wait()
		for _, replica := range []string{"leader", "follower"} {
			f.Second.Run("SET tessel.replica_read = " + replica)
			f.Second.RequireResult(query, "6000|7521")
		}
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
		f.Second.RequireResult("SET tessel.read_timestamp = '"+before+"'", "SET")
		f.Second.RequireResult(query, "12000|12000")
	})
}

func TestCommitOfStagedRowsMergesThemIntoTheSegments(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const query, builtRows = "SELECT count(*), sum(id), sum(total) FROM counters", "tessel_segment_built_rows_total"
		f.First.Run("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT 2 * i, 1 FROM generate_series(1, 40000) i")
		f.First.Run("SET tessel.staging_threshold = 1; " + query)
		time.Sleep(5 * time.Second)
		builtCount := f.SumCounters()[builtRows]
		for round := range 2 {
			// These versions are in the overlay, and some have staged ones above them.
			f.Second.Run(fmt.Sprintf("UPDATE counters SET total = total + 10 WHERE id %% 1000 = %d; DELETE FROM counters WHERE id %% 1000 = %d", 2*round, 500+2*round))
			f.First.Run(fmt.Sprintf(`BEGIN; INSERT INTO counters SELECT 80 * i + 1 + %[1]d, 5 FROM generate_series(1, 900) i;
				DELETE FROM counters WHERE id %% 32 IN (%[1]d, 1 + %[1]d); UPDATE counters SET total = total + 1 WHERE id %% 50 IN (%[1]d, 1 + %[1]d);
				SAVEPOINT s; DELETE FROM counters WHERE id < 4000; ROLLBACK TO s; UPDATE counters SET total = -total WHERE id %% 100 = %[1]d`, 2*round))
			require.Contains(t, f.First.Run("COMMIT; EXPLAIN ANALYZE "+query), "Rows from row store: 0")
			expected := f.Second.Run("SET tessel.use_segments = off; " + query)
			for _, replica := range []string{"leader", "follower", "leader"} {
				f.First.RequireResult("SET tessel.replica_read = "+replica+"; "+query, expected)
			}
			f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
		}
		require.Equal(t, builtCount, f.SumCounters()[builtRows])
	})
}

func TestRerunDoesNotWaitForTheStagedChangesOfItsFirstAttempt(t *testing.T) {
	for _, savepoint := range []string{"", "SAVEPOINT s"} {
		t.Run(savepoint, func(t *testing.T) {
			runWithImportedItems(t, func(_ *testing.T, f harness.Fixture) {
				f.First.Run("SET statement_timeout = '1min'")
				f.First.Run("BEGIN; UPDATE items SET kind = kind + 1 WHERE id > 0; " + savepoint)
				f.Second.Run("CREATE INDEX by_both ON items (kind, code)")
				f.First.RequireResult("DELETE FROM items WHERE id > 500", "DELETE 500")
				f.First.Run("COMMIT")
				f.Second.RequireResult("SELECT count(*), min(kind), max(kind) FROM items WHERE id > 0", "500|1|7")
			})
		})
	}
}
