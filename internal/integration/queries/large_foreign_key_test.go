package queries_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/sqlerror"
)

const (
	referencedPaymentsSchema = `DROP TABLE IF EXISTS archive, notes, entries, payments;
		CREATE TABLE payments (id int PRIMARY KEY, amount numeric, reference text UNIQUE);
		CREATE TABLE entries (id int PRIMARY KEY, payment_id int REFERENCES payments DEFERRABLE);
		CREATE TABLE notes (id int PRIMARY KEY, entry_id int REFERENCES entries ON DELETE CASCADE ON UPDATE CASCADE,
			reference text REFERENCES payments (reference) ON DELETE SET NULL ON UPDATE SET NULL, previous_id int REFERENCES notes);
		CREATE TABLE archive (id int, amount numeric, reference text);
		CREATE INDEX ON entries (payment_id); CREATE INDEX ON notes (entry_id)`
	insertPayments = "INSERT INTO payments SELECT i, i / 4.0, 'R' || i FROM generate_series(1, 2500) i"
	insertEntries  = "INSERT INTO entries SELECT i, i FROM generate_series(1, 2500) i"
	insertNotes    = "INSERT INTO notes SELECT i, i, 'R' || i, i % 2500 + 1 FROM generate_series(1, 2500) i"
	digestPayments = `SELECT count(*), sum(id), sum(amount), (SELECT concat_ws(',', count(*), sum(id::bigint * payment_id)) FROM entries),
		(SELECT concat_ws(',', count(*), sum(id::bigint * entry_id), count(reference)) FROM notes), (SELECT concat_ws(',', count(*), sum(amount), max(reference)) FROM archive) FROM payments`
	// useLittleMemory leaves room for 1,400 keys of foreign keys.
	useLittleMemory = "SET tessel.staging_threshold = '16kB'; SET tessel.query_memory_limit = '400kB'"
)

func createReferencedPayments(f harness.Fixture) {
	f.First.Run(referencedPaymentsSchema)
	f.First.Run(insertPayments)
}

func TestStagedChangesWithForeignKeysEqualBufferedOnes(t *testing.T) {
	const archivePayments = "WITH moved AS (DELETE FROM payments WHERE id > 100 RETURNING *) INSERT INTO archive SELECT * FROM moved"
	// The references go to entries whose removal, insertion or replacement is staged.
	writeAndReferToParent := []string{
		"DELETE FROM payments WHERE id > 500", "INSERT INTO entries VALUES (0, 2400)", insertEntries,
		"INSERT INTO payments SELECT i, 0 FROM generate_series(1, 3000) i ON CONFLICT (id) DO UPDATE SET amount = 1",
		"UPDATE payments SET id = id - 1", "INSERT INTO entries VALUES (0, 3000)", "INSERT INTO entries VALUES (0, 2999)", insertEntries,
		"DELETE FROM payments WHERE id > 2500", "DELETE FROM entries WHERE id = 0", "DELETE FROM payments WHERE id > 2500",
	}
	importAndReferToParent := []string{
		"WITH added AS (INSERT INTO payments SELECT i, 0 FROM generate_series(2501, 5000) i RETURNING id) INSERT INTO entries SELECT id, id FROM added",
		"INSERT INTO entries VALUES (0, 5001)", "INSERT INTO entries VALUES (0, 4990)", "DELETE FROM payments WHERE id > 4000",
		"DELETE FROM entries WHERE payment_id > 4000", "DELETE FROM payments WHERE id > 4000", "INSERT INTO entries VALUES (0, 4990)",
	}
	for name, statements := range map[string][]string{
		"checks": {
			"INSERT INTO entries SELECT i, i FROM generate_series(1, 2501) i", insertEntries, "INSERT INTO entries VALUES (0, 2400)",
			"DELETE FROM entries WHERE id BETWEEN 1 AND 2499", "DELETE FROM payments WHERE id <> 2400", "UPDATE payments SET id = -id WHERE id <> 2500",
			"DELETE FROM entries WHERE id = 0", "DELETE FROM payments WHERE id < 2500", "INSERT INTO entries VALUES (0, 2400)",
		},
		"actions": {
			insertEntries, insertNotes, "UPDATE payments SET reference = reference || '.' WHERE id % 9 > 0", "DELETE FROM entries WHERE id > 1", "DELETE FROM entries",
		},
		"cascaded keys": {insertEntries, insertNotes, "UPDATE entries SET id = id + 1 WHERE id > 2000"},
		"deferred": {
			"SET CONSTRAINTS ALL DEFERRED", "INSERT INTO entries SELECT i, i FROM generate_series(1, 2501) i", "SET CONSTRAINTS ALL IMMEDIATE",
			"UPDATE entries SET payment_id = 1 WHERE id = 2501", "DELETE FROM payments", insertPayments,
		},
		"written parent":         writeAndReferToParent,
		"written locked parent":  append([]string{"LOCK TABLE archive"}, writeAndReferToParent...),
		"imported parent":        importAndReferToParent,
		"imported locked parent": append([]string{"LOCK TABLE archive"}, importAndReferToParent...),
		"table lock":             {"LOCK TABLE archive", "INSERT INTO entries VALUES (1, 2000)", "DELETE FROM entries", "DELETE FROM payments"},
		"row lock":               {"INSERT INTO entries VALUES (1, 2000)", "DELETE FROM entries", "DELETE FROM payments"},
		"with": {
			"WITH changed AS (UPDATE payments SET amount = 0 WHERE id > 100) DELETE FROM payments WHERE id > 2000",
			"WITH added AS (" + insertEntries + " WHERE i <= 2000 RETURNING id) INSERT INTO notes SELECT id, id FROM added",
			archivePayments, "DELETE FROM entries WHERE id > 100", archivePayments,
		},
		"upsert": {
			"INSERT INTO payments SELECT i % 4500, 0 FROM generate_series(1, 4501) i ON CONFLICT (id) DO UPDATE SET amount = 1",
			"INSERT INTO payments SELECT i % 4500, i FROM generate_series(1, 4501) i ON CONFLICT (id) DO UPDATE SET amount = 1 WHERE excluded.amount > 1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				run := func(isolation, settings string) (results []string) {
					f.First.Run("RESET ALL")
					createReferencedPayments(f)
					f.First.Run("BEGIN ISOLATION LEVEL " + isolation)
					for _, sql := range statements {
						f.First.Run("SAVEPOINT s; " + settings)
						_, err := f.First.Exec(t.Context(), sql)
						if err != nil {
							require.Contains(t, []sqlerror.Code{sqlerror.ForeignKeyViolation, sqlerror.CardinalityViolation}, harness.GetCode(err), "%s: %v", sql, err)
							f.First.Run("ROLLBACK TO s")
							results = append(results, err.Error())
						}
						results = append(results, sql, f.First.Run("RESET tessel.query_memory_limit; "+digestPayments))
					}
					f.First.Run(settings + "; COMMIT")
					return append(results, f.Second.Run(digestPayments))
				}
				expected := run("READ COMMITTED", "RESET tessel.staging_threshold")
				require.Equal(t, expected, run("READ COMMITTED", useLittleMemory))
				if name == "checks" || name == "written parent" || name == "imported parent" {
					require.Equal(t, expected, run("REPEATABLE READ", useLittleMemory))
				}
				f.Second.Run("INSERT INTO entries SELECT -id - 1, id FROM payments WHERE id >= 0") // Each key has its index entry.
				f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
			})
		})
	}
}

func TestStagedRemovalAndStagedReferenceWaitForEachOther(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createReferencedPayments(f)
		f.First.Run(useLittleMemory)
		for _, step := range []struct{ first, second, cleanup string }{
			{insertEntries, "DELETE FROM payments WHERE id = 2400", "DELETE FROM entries"},
			{"DELETE FROM payments", "INSERT INTO entries VALUES (1, 2400)", insertPayments},
		} {
			f.First.Run("BEGIN; " + step.first)
			wait := f.Second.SendAndSleep(step.second, time.Second)
			f.First.Run("COMMIT")
			require.ErrorContains(t, wait(), string(sqlerror.ForeignKeyViolation), step.second)
			f.First.Run(step.cleanup)

			f.Second.Run("BEGIN; " + step.second)
			wait = f.First.SendAndSleep(step.first, 5*time.Second)
			f.Second.Run("COMMIT")
			require.ErrorContains(t, wait(), string(sqlerror.ForeignKeyViolation), step.first)
			f.First.Run("DELETE FROM entries; " + insertPayments + " ON CONFLICT DO NOTHING")
		}
	})
}

func TestStagedReferencesWaitForNoOtherReference(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		createReferencedPayments(f)
		f.First.Run(useLittleMemory + "; SET lock_timeout = '1s'")
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM entries")
		f.Second.Run("INSERT INTO entries VALUES (-1, 2300)")
		f.Second.Run("BEGIN; SET lock_timeout = '1s'; INSERT INTO entries VALUES (-2, 2400)")
		f.First.Run(insertEntries)
		f.Second.Run("UPDATE payments SET amount = 0 WHERE id = 2500; INSERT INTO entries VALUES (-3, 1); COMMIT")
		f.First.RequireResult("COMMIT; SELECT count(*) FROM entries", "2503")
	})
}

func TestReferencesAfterStagedChangesOfTheParentLockNoRow(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, sql := range []string{
			"UPDATE payments SET amount = 0 WHERE id > 1",
			"DELETE FROM payments WHERE id > 1",
			"WITH added AS (INSERT INTO payments SELECT i, 0 FROM generate_series(2501, 5000) i) SELECT 1",
			"UPDATE payments SET id = id + 1 WHERE id > 1",
			"INSERT INTO payments SELECT i, 0 FROM generate_series(2, 4000) i ON CONFLICT (id) DO UPDATE SET amount = 1",
		} {
			createReferencedPayments(f)
			f.First.Run("BEGIN; SET LOCAL tessel.staging_threshold = '16kB'; " + sql)
			f.First.Run("INSERT INTO entries SELECT id, id FROM payments")
			f.Second.Run("SET lock_timeout = '1s'; UPDATE payments SET reference = 'changed' WHERE id = 1")
			f.Second.RequireError("DELETE FROM payments WHERE id = 1", sqlerror.LockNotAvailable)
			f.First.RequireResult("COMMIT; SELECT count(*) FROM entries e FULL JOIN payments p ON p.id = e.payment_id WHERE e.id IS NULL OR p.id IS NULL", "0")
		}
	})
}

func TestStagedChangeRemovesAKeyThatADroppedForeignKeyHasReferredTo(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("SET tessel.staging_threshold = 1; SET statement_timeout = '5s'")
		for _, change := range []string{"DELETE FROM parent", "UPDATE parent SET code = -code"} {
			f.First.Run(`CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE child (code int CONSTRAINT reference REFERENCES parent (code));
				INSERT INTO parent SELECT i, i FROM generate_series(1, 2500) i`)
			f.First.Run("BEGIN; LOCK child; INSERT INTO child VALUES (5); ALTER TABLE child DROP CONSTRAINT reference; SAVEPOINT a; ROLLBACK TO a; " + change)
			f.First.RequireResult("COMMIT; SELECT count(*) FROM parent WHERE code = 5", "0")
			f.First.Run("DROP TABLE child, parent")
		}
	})
}

func TestLargeStatementsKeepFewRowLocks(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createReferencedPayments(f)
		f.First.Run("SET tessel.staging_threshold = '16kB'")
		for _, sql := range []string{"UPDATE payments SET amount = 0", "DELETE FROM payments", "WITH removed AS (DELETE FROM payments RETURNING id) SELECT count(*) FROM removed"} {
			f.First.Run("BEGIN; " + sql)
			time.Sleep(time.Second) // Row locks, and the locks of the preceding commit, end in the background.
			require.Equal(t, "0", f.Second.Run("SELECT count(*) FROM tessel.locks WHERE table_name LIKE 'payments%'"), sql)
			f.First.Run("ROLLBACK")
		}
	})
}

func TestCascadedUpdateTakesAnyNumberOfKeys(t *testing.T) {
	if knownbug.ExpectFailure(t, "L35", "SQLSTATE 53200") {
		return
	}
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		createReferencedPayments(f)
		f.First.Run(insertEntries)
		f.First.Run(useLittleMemory + "; UPDATE entries SET id = -id")
	})
}

func TestWithCannotReferToTheKeyThatItDeletes(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)`)
		f.First.Run("INSERT INTO parents VALUES (1)")
		f.First.RequireError("WITH removed AS (DELETE FROM parents) INSERT INTO children VALUES (1, 1)", sqlerror.ForeignKeyViolation)
	})
}

func TestWithCannotCascadeAKeyThatAnotherCascadeDeletes(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1511", `actual\s*: "UPDATE 1"`) {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE parents (id int PRIMARY KEY, owner_id int REFERENCES owners ON DELETE CASCADE);
			CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE)`)
		f.First.Run("INSERT INTO owners VALUES (1); INSERT INTO parents VALUES (1, 1); INSERT INTO children VALUES (1, 1)")
		require.Equal(t, "error 23503", <-f.First.Send("WITH removed AS (DELETE FROM owners) UPDATE parents SET id = 2"))
	})
}
