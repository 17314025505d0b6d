package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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

func runWithItems(t *testing.T, test func(*testing.T, fixture)) {
	runWithShortRetention(t, func(t *testing.T, f fixture) {
		f.first.run(itemsSchema)
		f.second.requireResult(digestItems, itemsBefore) // This builds segments.
		test(t, f)
	})
}

func (c client) requireItems(expected string) {
	c.t.Helper()
	for _, options := range []string{"tessel.use_segments = on", "tessel.replica_read = follower", "tessel.use_segments = off"} {
		c.requireResult("SET LOCAL "+options+"; "+digestItems, expected)
	}
}

// churnItems splits, moves and merges regions of the table, and restarts each store.
func (f fixture) churnItems(splitID string) {
	f.second.run("CALL tessel.split_at('items', '" + splitID + "')")
	regionID := f.second.run("SELECT region_id FROM tessel.regions WHERE table_name = 'items' LIMIT 1")
	f.second.run("CALL tessel.move_region(" + regionID + ")")
	f.second.run("CALL tessel.merge_region(" + regionID + ")")
	for _, name := range f.ListNames("store") {
		f.Stop(name)
		f.Restart(name)
		time.Sleep(2 * time.Second)
	}
}

func TestImportIsAtomicUnderChurnAndOutlastsCollection(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; " + importItems)
		f.second.requireResult("SELECT count(*) FROM tessel.locks WHERE mode = 'commit'", "1")
		f.second.run("INSERT INTO items VALUES (5000, 5000, 3); DELETE FROM items WHERE id = 5000")
		f.second.requireResult("UPDATE items SET kind = 1 WHERE id = 900 RETURNING id", "UPDATE 0")
		f.second.run("CALL tessel.create_snapshot('close')")
		f.churnItems("700")
		f.second.requireItems(itemsBefore)
		f.first.requireResult(digestItems, itemsAfter)
		f.first.run("COMMIT")
		for _, splitID := range []string{"300", "600"} {
			f.second.requireItems(itemsAfter)
			time.Sleep(collectionTime)
			f.churnItems(splitID)
			f.second.requireResult(useClose+digestItems, itemsBefore)
			f.second.run(usePresent)
		}
		f.second.run("CALL tessel.drop_snapshot('close')")
		time.Sleep(collectionTime)
		f.second.requireItems(itemsAfter)
	})
}

func TestFailedImportLeavesNothing(t *testing.T) {
	runWithItems(t, func(t *testing.T, f fixture) {
		const measureTable = "SELECT sum(size_bytes) < 2000 FROM tessel.regions WHERE table_name = 'items'"
		f.first.requireError(importItems+" UNION ALL SELECT 0, 1, 0", sqlerror.UniqueViolation)
		f.first.requireError(importItems+" UNION ALL SELECT 2000, -900, 0", sqlerror.UniqueViolation)
		f.first.requireError("INSERT INTO items SELECT i, -i, 1 / (200000 - i) FROM generate_series(1, 200000) i", sqlerror.DivisionByZero)
		f.first.run("BEGIN; " + importItems + "; ROLLBACK")
		f.first.requireError("SET LOCAL tessel.commit_fault = abandon_before_primary; "+importItems, sqlerror.TransactionRollback)
		f.second.requireItems(itemsBefore)
		require.Eventually(t, func() bool { return f.second.run(measureTable) == "t" }, 5*time.Minute, time.Second)
		time.Sleep(collectionTime)
		f.churnItems("700")
		f.second.requireItems(itemsBefore)

		f.first.run("BEGIN; " + importItems)
		f.Stop("gateway-1")
		f.second.run("SET tessel.staging_threshold = 1; " + importItems)
		f.second.requireItems(itemsAfter)
	})
}

func TestCommittedImportOfAFailedGatewayIsComplete(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		f.first.run("SET LOCAL tessel.commit_fault = abandon_after_primary; " + importItems)
		f.second.requireItems(itemsAfter)
		f.second.requireResult("UPDATE items SET kind = kind + 10 WHERE id = 901 RETURNING kind", "15")
		f.second.requireError("INSERT INTO items VALUES (2000, -700, 0)", sqlerror.UniqueViolation)
		time.Sleep(collectionTime)
		f.second.requireItems(itemsAfter)
	})
}

func TestTransactionContinuesAfterItsImport(t *testing.T) {
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		t.Run(isolation, func(t *testing.T) {
			runWithItems(t, func(_ *testing.T, f fixture) {
				f.first.run("BEGIN ISOLATION LEVEL " + isolation + "; CREATE INDEX ON items (kind, code); " + importItems + "; SAVEPOINT imported")
				const doubleItems = "INSERT INTO items SELECT id + 1001, id + 1001, 0 FROM items"
				f.first.requireResult(doubleItems+"; SELECT count(*) FROM items", "2002")
				f.first.requireError("INSERT INTO items VALUES (900, 5000, 0)", sqlerror.UniqueViolation)
				f.first.requireResult("ROLLBACK TO imported; "+digestItems, itemsAfter)
				f.first.run(doubleItems + " WHERE id < 500; DELETE FROM items WHERE id > 1400; UPDATE items SET kind = kind + 100 WHERE id = 900")
				f.first.requireResult("SELECT code FROM items WHERE id = 700 FOR SHARE", "-700")
				f.first.run("UPDATE items SET code = 7 WHERE id = 800; CREATE TABLE copied AS TABLE items; CREATE UNIQUE INDEX ON copied (code); COMMIT")
				for _, table := range []string{"items", "copied"} {
					f.second.requireResult("SELECT count(*), max(id), max(kind), (SELECT id FROM "+table+" WHERE code = 7) FROM "+table, "1401|1400|104|800")
				}
				f.second.requireResult("SELECT code FROM items WHERE kind = 104 AND code < 0", "-900")
			})
		})
	}
}

func TestLaggingFollowerReturnsTheTransactionsOwnImport(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		// The first read lets the followers pass the barrier at the transaction's only snapshot.
		f.first.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL tessel.replica_read = follower; " + digestItems)
		f.first.requireResult(importItems+"; "+digestItems, itemsAfter)
	})
}

func TestTransactionReadsAndTruncatesTheTableOfItsImport(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; SELECT count(*) FROM items")
		f.first.run(importItems)
		f.first.requireResult(digestItems, itemsAfter)
		f.first.run("TRUNCATE items; COMMIT")
		f.second.requireResult("SELECT count(*) FROM items", "0")

		// Another transaction's import still counts as a write since the read.
		f.second.run("BEGIN; SELECT count(*) FROM items")
		f.first.run(importItems)
		f.second.requireError("TRUNCATE items; COMMIT", sqlerror.SerializationFailure)
	})
}

func TestWriterOfAStagedKeyFailsWithoutHarmingTheImport(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		// Only the rows of the first batch also have row locks.
		f.first.run("BEGIN; INSERT INTO items SELECT i, -i, 0 FROM generate_series(1, 5000) i")
		f.second.requireError("INSERT INTO items VALUES (4900, 1, 0)", sqlerror.SerializationFailure)
		f.second.requireError("INSERT INTO items VALUES (6000, -4900, 0)", sqlerror.SerializationFailure)
		f.first.run("COMMIT")
		f.second.requireResult("SELECT count(*), max(id), max(code) FROM items", "5001|5000|0")
	})
}

func TestImportShowsItsProgress(t *testing.T) {
	runWithItems(t, func(t *testing.T, f fixture) {
		const listProgress = "SELECT relid::regclass, command, tuples_processed FROM pg_stat_progress_copy"
		f.second.run("BEGIN; INSERT INTO items VALUES (5000, 5000, 0)")
		pending := f.first.send("RESET tessel.staging_threshold; INSERT INTO items SELECT i, i, 0 FROM generate_series(1, 5000) i; SELECT 1")
		time.Sleep(time.Second)
		f.second.requireResult(listProgress, "items|INSERT|4096")
		f.second.run("ROLLBACK")
		require.Equal(t, "SELECT 1\n1", pending.getResult())
		f.second.requireResult(listProgress, "SELECT 0")
	})
}

func TestImportIntoTheFirstRegionCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFixture(t, testcluster.Options{MetaCount: 1}).first
		c.run("SET tessel.staging_threshold = '4kB'; BEGIN; CREATE TABLE loaded (id int PRIMARY KEY); INSERT INTO loaded SELECT generate_series(1, 3000); COMMIT")
		c.requireResult("SELECT count(*) FROM loaded", "3000")
	})
}

func TestExpiredImportIsRerunOrFails(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		expireImport := func(sql string) {
			f.first.run("BEGIN; " + sql)
			f.Network.Partition([]string{"gateway-1"}, f.ListNames("store"))
			time.Sleep(20 * time.Second)
			f.Network.Heal()
			time.Sleep(5 * time.Second)
		}
		for _, sql := range []string{"SELECT sum(id) FROM items", "SELECT FROM items WHERE id = 900", "DELETE FROM items WHERE id = 900", "COMMIT"} {
			expireImport(importItems + " RETURNING id") // The returned rows forbid a rerun.
			f.first.requireError(sql, sqlerror.SerializationFailure)
			f.first.run("ROLLBACK")
			f.second.requireItems(itemsBefore)
		}
		expireImport(importItems)
		f.first.run("COMMIT")
		f.second.requireItems(itemsAfter)
	})
}

func TestImportFillsPartialAndExpressionIndexes(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE UNIQUE INDEX ON items ((id % 1000)) WHERE kind = 3")
		f.first.requireError(importItems+" UNION ALL SELECT 1997, 1, 3", sqlerror.UniqueViolation)
		f.first.run("BEGIN; " + importItems + "; CREATE UNIQUE INDEX ON items ((code % 1000)) WHERE kind = 4; COMMIT")
		f.second.requireError("INSERT INTO items VALUES (1997, 1, 3)", sqlerror.UniqueViolation)
		f.second.requireError("INSERT INTO items VALUES (2000, -1900, 4)", sqlerror.UniqueViolation)
		f.second.run("INSERT INTO items VALUES (1998, 1, 3), (2000, -1901, 4)")
	})
}

func TestImportIsUpdatedAndLockedByItsTransaction(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE counters (id int PRIMARY KEY, n int CHECK (n >= 0))")
		for _, begin := range []string{"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN; LOCK TABLE items"} {
			f.first.run(begin + "; INSERT INTO counters SELECT i, 5 FROM generate_series(1, 3000) i")
			f.first.requireResult("SELECT n FROM counters WHERE id = 2900 FOR SHARE", "5")
			f.first.requireResult("UPDATE counters SET n = n + 1 WHERE id = 2901", "UPDATE 1")
			f.first.requireResult("UPDATE counters SET n = n - 9 WHERE id = 2902 AND n >= 9", "UPDATE 0")
			f.first.requireResult("INSERT INTO counters VALUES (2903, 0) ON CONFLICT DO NOTHING", "INSERT 0 0")
			f.first.run("UPDATE counters SET n = n - 2 WHERE id = 2904 AND n >= 2; COMMIT")
			f.second.requireResult("SELECT count(*), sum(n) FROM counters", "3000|14999")
			f.second.run("TRUNCATE counters")
		}
	})
}

func TestIndexBuiltBesideAnOpenImportLacksNoRow(t *testing.T) {
	runWithItems(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; " + importItems)
		f.second.run("CREATE UNIQUE INDEX by_sum ON items (kind, code)")
		f.first.run("COMMIT")
		f.second.requireItems(itemsAfter)
		f.second.requireResult("SELECT id FROM items WHERE kind = 4 AND code = -900", "900")
		f.second.run("ALTER TABLE items DROP CONSTRAINT items_code_key")
		f.second.requireError("INSERT INTO items VALUES (2000, -900, 4)", sqlerror.UniqueViolation)
	})
}
