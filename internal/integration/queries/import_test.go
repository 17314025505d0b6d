package queries_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const (
	itemsSchema = `CREATE TABLE items (id bigint PRIMARY KEY, code bigint UNIQUE, kind int); CREATE INDEX ON items (kind);
		CALL tessel.split_at('items', '500'); INSERT INTO items VALUES (0, 0, 0); SET tessel.staging_threshold = '4kB'`
	importItems = "INSERT INTO items SELECT i, -i, i % 7 FROM generate_series(1, 1000) i"
	// digestItems reads the table, a row and both indexes.
	digestItems = `SELECT count(*), sum(id), (SELECT code FROM items WHERE id = 900),
		(SELECT id FROM items WHERE code = -800), (SELECT count(*) FROM items WHERE kind = 3) FROM items`
	itemsBefore, itemsAfter = "1|0|NULL|NULL|0", "1001|500500|-900|800|143"
)

func runWithItems(t *testing.T, test func(*testing.T, harness.Fixture)) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(itemsSchema)
		f.Second.RequireResult(digestItems, itemsBefore) // This builds segments.
		test(t, f)
	})
}

func requireItems(c harness.Client, expected string) {
	c.T.Helper()
	for _, options := range []string{"tessel.use_segments = on", "tessel.replica_read = follower", "tessel.use_segments = off"} {
		c.RequireResult("SET LOCAL "+options+"; "+digestItems, expected)
	}
}

// churnItems splits, moves and merges regions of the table, and restarts each store.
func churnItems(f harness.Fixture, splitID string) {
	f.Second.Run("CALL tessel.split_at('items', '" + splitID + "')")
	regionID := f.Second.Run("SELECT region_id FROM tessel.regions WHERE table_name = 'items' LIMIT 1")
	f.Second.Run("CALL tessel.move_region(" + regionID + ")")
	f.Second.Run("CALL tessel.merge_region(" + regionID + ")")
	for _, name := range f.ListNames("store") {
		f.Stop(name)
		f.Restart(name)
		time.Sleep(2 * time.Second)
	}
}

func TestImportIsAtomicUnderChurnAndOutlastsCollection(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + importItems)
		f.Second.RequireResult("SELECT count(*) FROM tessel.locks WHERE mode = 'commit'", "1")
		f.Second.Run("INSERT INTO items VALUES (5000, 5000, 3); DELETE FROM items WHERE id = 5000")
		f.Second.RequireResult("UPDATE items SET kind = 1 WHERE id = 900 RETURNING id", "UPDATE 0")
		f.Second.Run("CALL tessel.create_snapshot('close')")
		churnItems(f, "700")
		requireItems(f.Second, itemsBefore)
		f.First.RequireResult(digestItems, itemsAfter)
		f.First.Run("COMMIT")
		for _, splitID := range []string{"300", "600"} {
			requireItems(f.Second, itemsAfter)
			time.Sleep(harness.CollectionTime)
			churnItems(f, splitID)
			f.Second.RequireResult(harness.UseClose+digestItems, itemsBefore)
			f.Second.Run(harness.UsePresent)
		}
		f.Second.Run("CALL tessel.drop_snapshot('close')")
		time.Sleep(harness.CollectionTime)
		requireItems(f.Second, itemsAfter)
	})
}

func TestFailedImportLeavesNothing(t *testing.T) {
	runWithItems(t, func(t *testing.T, f harness.Fixture) {
		const measureTable = "SELECT sum(size_bytes) < 2000 FROM tessel.regions WHERE table_name = 'items'"
		f.First.RequireError(importItems+" UNION ALL SELECT 0, 1, 0", sqlerror.UniqueViolation)
		f.First.RequireError(importItems+" UNION ALL SELECT 2000, -900, 0", sqlerror.UniqueViolation)
		f.First.RequireError("INSERT INTO items SELECT i, -i, 1 / (200000 - i) FROM generate_series(1, 200000) i", sqlerror.DivisionByZero)
		f.First.Run("BEGIN; " + importItems + "; ROLLBACK")
		f.First.RequireError("SET LOCAL tessel.commit_fault = abandon_before_primary; "+importItems, sqlerror.TransactionRollback)
		requireItems(f.Second, itemsBefore)
		require.Eventually(t, func() bool { return f.Second.Run(measureTable) == "t" }, 5*time.Minute, time.Second)
		time.Sleep(harness.CollectionTime)
		churnItems(f, "700")
		requireItems(f.Second, itemsBefore)

		f.First.Run("BEGIN; " + importItems)
		f.Stop("gateway-1")
		f.Second.Run("SET tessel.staging_threshold = 1; " + importItems)
		requireItems(f.Second, itemsAfter)
	})
}

func TestCommittedImportOfAFailedGatewayIsComplete(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("SET LOCAL tessel.commit_fault = abandon_after_primary; " + importItems)
		requireItems(f.Second, itemsAfter)
		f.Second.RequireResult("UPDATE items SET kind = kind + 10 WHERE id = 901 RETURNING kind", "15")
		f.Second.RequireError("INSERT INTO items VALUES (2000, -700, 0)", sqlerror.UniqueViolation)
		time.Sleep(harness.CollectionTime)
		requireItems(f.Second, itemsAfter)
	})
}

func TestTransactionContinuesAfterItsImport(t *testing.T) {
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		t.Run(isolation, func(t *testing.T) {
			runWithItems(t, func(_ *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN ISOLATION LEVEL " + isolation + "; CREATE INDEX ON items (kind, code); " + importItems + "; SAVEPOINT imported")
				const doubleItems = "INSERT INTO items SELECT id + 1001, id + 1001, 0 FROM items"
				f.First.RequireResult(doubleItems+"; SELECT count(*) FROM items", "2002")
				f.First.RequireError("INSERT INTO items VALUES (900, 5000, 0)", sqlerror.UniqueViolation)
				f.First.RequireResult("ROLLBACK TO imported; "+digestItems, itemsAfter)
				f.First.Run(doubleItems + " WHERE id < 500; DELETE FROM items WHERE id > 1400; UPDATE items SET kind = kind + 100 WHERE id = 900")
				f.First.RequireResult("SELECT code FROM items WHERE id = 700 FOR SHARE", "-700")
				f.First.Run("UPDATE items SET code = 7 WHERE id = 800; CREATE TABLE copied AS TABLE items; CREATE UNIQUE INDEX ON copied (code); COMMIT")
				for _, table := range []string{"items", "copied"} {
					f.Second.RequireResult("SELECT count(*), max(id), max(kind), (SELECT id FROM "+table+" WHERE code = 7) FROM "+table, "1401|1400|104|800")
				}
				f.Second.RequireResult("SELECT code FROM items WHERE kind = 104 AND code < 0", "-900")
			})
		})
	}
}

func TestLaggingFollowerReturnsTheTransactionsOwnImport(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		// The first read lets the followers pass the barrier at the transaction's only snapshot.
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL tessel.replica_read = follower; " + digestItems)
		f.First.RequireResult(importItems+"; "+digestItems, itemsAfter)
	})
}

func TestTransactionReadsAndTruncatesTheTableOfItsImport(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; SELECT count(*) FROM items")
		f.First.Run(importItems)
		f.First.RequireResult(digestItems, itemsAfter)
		f.First.Run("TRUNCATE items; COMMIT")
		f.Second.RequireResult("SELECT count(*) FROM items", "0")

		// Another transaction's import still counts as a write since the read.
		f.Second.Run("BEGIN; SELECT count(*) FROM items")
		f.First.Run(importItems)
		f.Second.RequireError("TRUNCATE items; COMMIT", sqlerror.SerializationFailure)
	})
}

func TestWriterOfAStagedKeyWaitsWithoutHarmingTheImport(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		// Only the rows of the first batch also have row locks.
		f.First.Run("BEGIN; INSERT INTO items SELECT i, -i, 0 FROM generate_series(1, 5000) i")
		f.Second.Run("SET lock_timeout = '2s'")
		f.Second.RequireError("INSERT INTO items VALUES (4900, 1, 0)", sqlerror.LockNotAvailable)
		require.Equal(f.First.T, "error 23505", f.RunBesideLockHolder("INSERT INTO items VALUES (6000, -4900, 0)"))
		f.Second.RequireResult("SELECT count(*), max(id), max(code) FROM items", "5001|5000|0")
	})
}

func TestImportShowsItsProgress(t *testing.T) {
	runWithItems(t, func(t *testing.T, f harness.Fixture) {
		const listProgress = "SELECT relid::regclass, command, tuples_processed FROM pg_stat_progress_copy"
		f.Second.Run("BEGIN; INSERT INTO items VALUES (5000, 5000, 0)")
		pending := f.First.Send("RESET tessel.staging_threshold; INSERT INTO items SELECT i, i, 0 FROM generate_series(1, 5000) i; SELECT 1")
		time.Sleep(time.Second)
		f.Second.RequireResult(listProgress, "items|INSERT|4096")
		f.Second.Run("ROLLBACK")
		require.Equal(t, "SELECT 1\n1", pending.GetResult())
		f.Second.RequireResult(listProgress, "SELECT 0")
	})
}

func TestImportIntoTheFirstRegionCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := harness.StartFixture(t, testcluster.Options{MetaCount: 1}).First
		c.Run("SET tessel.staging_threshold = '4kB'; BEGIN; CREATE TABLE loaded (id int PRIMARY KEY); INSERT INTO loaded SELECT generate_series(1, 3000); COMMIT")
		c.RequireResult("SELECT count(*) FROM loaded", "3000")
	})
}

func TestExpiredImportIsRerunOrFails(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		expireImport := func(sql string) {
			f.First.Run("BEGIN; " + sql)
			f.Network.Partition([]string{"gateway-1"}, f.ListNames("store"))
			time.Sleep(20 * time.Second)
			f.Network.Heal()
			time.Sleep(5 * time.Second)
		}
		for _, sql := range []string{"SELECT sum(id) FROM items", "SELECT FROM items WHERE id = 900", "DELETE FROM items WHERE id = 900", "COMMIT"} {
			expireImport(importItems + " RETURNING id") // The returned rows forbid a rerun.
			f.First.RequireError(sql, sqlerror.SerializationFailure)
			f.First.Run("ROLLBACK")
			requireItems(f.Second, itemsBefore)
		}
		expireImport(importItems)
		f.First.Run("COMMIT")
		requireItems(f.Second, itemsAfter)
	})
}

func TestImportFillsPartialAndExpressionIndexes(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE UNIQUE INDEX ON items ((id % 1000)) WHERE kind = 3")
		f.First.RequireError(importItems+" UNION ALL SELECT 1997, 1, 3", sqlerror.UniqueViolation)
		f.First.Run("BEGIN; " + importItems + "; CREATE UNIQUE INDEX ON items ((code % 1000)) WHERE kind = 4; COMMIT")
		f.Second.RequireError("INSERT INTO items VALUES (1997, 1, 3)", sqlerror.UniqueViolation)
		f.Second.RequireError("INSERT INTO items VALUES (2000, -1900, 4)", sqlerror.UniqueViolation)
		f.Second.Run("INSERT INTO items VALUES (1998, 1, 3), (2000, -1901, 4)")
	})
}

func TestImportIsUpdatedAndLockedByItsTransaction(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE counters (id int PRIMARY KEY, n int CHECK (n >= 0))")
		for _, begin := range []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN; LOCK TABLE items"} {
			f.First.Run(begin + "; INSERT INTO counters SELECT i, 5 FROM generate_series(1, 3000) i")
			f.First.RequireResult("SELECT n FROM counters WHERE id = 2900 FOR SHARE", "5")
			f.First.RequireResult("UPDATE counters SET n = n + 1 WHERE id = 2901", "UPDATE 1")
			f.First.RequireResult("UPDATE counters SET n = n - 9 WHERE id = 2902 AND n >= 9", "UPDATE 0")
			f.First.RequireResult("INSERT INTO counters VALUES (2903, 0) ON CONFLICT DO NOTHING", "INSERT 0 0")
			f.First.Run("UPDATE counters SET n = n - 2 WHERE id = 2904 AND n >= 2; COMMIT")
			f.Second.RequireResult("SELECT count(*), sum(n) FROM counters", "3000|14999")
			f.Second.Run("TRUNCATE counters")
		}
	})
}

func TestIndexBuiltBesideAnOpenImportLacksNoRow(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + importItems)
		f.Second.Run("CREATE UNIQUE INDEX by_sum ON items (kind, code)")
		f.First.Run("COMMIT")
		requireItems(f.Second, itemsAfter)
		f.Second.RequireResult("SELECT id FROM items WHERE kind = 4 AND code = -900", "900")
		f.Second.Run("ALTER TABLE items DROP CONSTRAINT items_code_key")
		f.Second.RequireError("INSERT INTO items VALUES (2000, -900, 4)", sqlerror.UniqueViolation)
	})
}

func TestTimeoutOfAnImportIsReportedWithoutItsRegion(t *testing.T) {
	runWithItems(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + importItems + "; SET LOCAL statement_timeout = '500ms'")
		f.Network.Partition([]string{"gateway-1"}, f.ListNames("store"))
		startTime := time.Now()
		f.First.RequireError("SELECT count(*) FROM items", sqlerror.QueryCanceled)
		require.Less(t, time.Since(startTime), 1600*time.Millisecond)
		f.Network.Heal()
		f.First.Run("ROLLBACK; " + importItems)
		requireItems(f.Second, itemsAfter)
	})
}

func TestLongImportsShareTheMemoryOfTheirGateway(t *testing.T) {
	const importCount, rowCount = 24, 2100
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE loaded (id int PRIMARY KEY, pause text)")
		var waits []func() error
		for i := range importCount {
			importer := harness.Client{Conn: f.Connect("gateway-1"), T: t}
			importer.Run("SET tessel.staging_threshold = 1")
			// The pause outlasts the others' wait for an admission. Descending keys make the runs grow.
			waits = append(waits, importer.SendAndSleep(fmt.Sprintf(`INSERT INTO loaded
				SELECT %d - n, CASE WHEN n = %d THEN pg_sleep(20)::text END FROM generate_series(1, %[2]d) n`, i*rowCount, rowCount), 0))
		}
		for _, wait := range waits {
			require.NoError(t, wait())
		}
		f.Second.RequireResult("SELECT count(*) FROM loaded", fmt.Sprint(importCount*rowCount))
	})
}

// K1060
func TestImportThatASavepointHasUndoneRefusesNoInsert(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; SET LOCAL tessel.staging_threshold = 1; INSERT INTO accounts SELECT id, 0 FROM generate_series(10, 1000) id")
		f.First.Run("SAVEPOINT second_file; INSERT INTO accounts SELECT id, 0 FROM generate_series(1001, 2000) id; ROLLBACK TO second_file")
		f.Second.RequireResult("INSERT INTO accounts VALUES (1500, 7)", "INSERT 0 1")
		f.First.Run("COMMIT")
		f.Second.RequireResult("SELECT count(*), sum(balance) FROM accounts WHERE id >= 10", "992|7")
	})
}
