package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/integration/harness"
	"tessel/internal/keys"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// editFile replaces the content of a file of the backup, and returns the function that undoes that.
func editFile(v *harness.BackupVolume, t *testing.T, name string, edit func([]byte) []byte) (undo func()) {
	path := harness.BackupPath + "/" + name
	original := harness.ReadFile(t, v, path)
	if edited := edit(bytes.Clone(original)); edited != nil {
		harness.WriteFile(t, v, path, edited)
	} else {
		require.NoError(t, v.Remove(path))
	}
	return func() { harness.WriteFile(t, v, path, original) }
}

// countStoredRows counts the rows of all user tables, whether the catalog refers to them or not.
func countStoredRows(f harness.Fixture) int {
	reader, err := f.Transactions.Begin(context.Background())
	require.NoError(f.First.T, err)
	defer reader.Close()
	rows, err := reader.Scan(context.Background(), keys.Span{Start: keys.TablePrefix(keys.FirstUserTableID), End: keys.Max})
	require.NoError(f.First.T, err)
	return len(rows)
}

func TestRestoreBringsBackEveryKindOfObject(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 3), volume.StartCluster(t, 1)
		source.First.Run(`CREATE TABLE dropped (id int); INSERT INTO dropped VALUES (1); DROP TABLE dropped;
			CREATE TABLE payments (id serial PRIMARY KEY, reference text UNIQUE, amount numeric CHECK (amount > 0));
			CREATE TABLE events (text text); CREATE TABLE empty (id int PRIMARY KEY);
			CREATE VIEW totals AS SELECT sum(amount) FROM payments; CREATE SEQUENCE tickets START 500;
			CREATE ROLE auditors; CREATE USER ann PASSWORD 'secret' IN ROLE auditors; CREATE ROLE staff ROLE auditors;
			GRANT SELECT ON totals TO staff; GRANT SELECT ON events TO PUBLIC`)
		source.First.Run(`TRUNCATE payments`)
		source.First.Run(`INSERT INTO payments (reference, amount) VALUES ('a', 1.50), (NULL, 2), (NULL, 3);
			INSERT INTO events SELECT 'old' FROM generate_series(1, 30); SELECT nextval('tickets')`)
		source.First.Run("ANALYZE payments")
		const listStatistics = "SELECT attname, null_frac, n_distinct FROM pg_stats WHERE tablename = 'payments' ORDER BY 1"
		statistics := source.First.Run(listStatistics)
		require.Contains(t, statistics, "reference|0.66")
		source.First.Run(harness.CreateBackup)
		source.First.RequireError(harness.CreateBackup, sqlerror.ObjectInUse)
		source.First.RequireError(harness.RestoreBackup, sqlerror.DuplicateTable)

		// The target has used the backup's table IDs, and its second gateway holds a block of the backup's hidden keys.
		target.Second.Run(`CREATE TABLE kept (text text); CREATE TABLE gone (id int); DROP TABLE gone; CREATE ROLE ann`)
		target.Second.Run(`INSERT INTO kept VALUES ('kept')`)
		target.First.RequireError(harness.RestoreBackup, sqlerror.DuplicateObject)
		target.First.Run("DROP ROLE ann")
		target.First.Run(harness.RestoreBackup)
		time.Sleep(2 * time.Minute)

		restored := target.Second
		restored.RequireResult(listStatistics, statistics)
		restored.RequireResult("SELECT * FROM kept", "kept")
		restored.RequireResult("SELECT * FROM payments ORDER BY id", "1|a|1.50\n2|NULL|2\n3|NULL|3")
		restored.RequireResult("SELECT id FROM payments WHERE reference = 'a'", "1")
		restored.RequireError("INSERT INTO payments (reference, amount) VALUES ('a', 1)", sqlerror.UniqueViolation)
		restored.RequireError("INSERT INTO payments (amount) VALUES (0)", sqlerror.CheckViolation)
		restored.RequireResult("INSERT INTO payments (amount) VALUES (4) RETURNING id > 3, nextval('tickets') > 500", "t|t")
		// A rerun would hide a collision of hidden keys, so the client sees a result before the commit.
		restored.RequireResult("BEGIN; INSERT INTO events SELECT 'new' FROM generate_series(1, 10); SELECT count(*) FROM events", "40")
		restored.Run("COMMIT")
		restored.RequireResult("DELETE FROM payments WHERE id = 2; SELECT count(*) FROM payments WHERE reference IS NULL", "2")
		restored.RequireResult("SELECT count(*) FROM empty", "0")

		ann := target.ConnectAs("ann")
		ann.RequireResult("SELECT sum, (SELECT count(*) FROM events) FROM totals", "8.50|40")
		for _, sql := range []string{"SELECT * FROM payments", "SELECT * FROM kept", harness.CreateBackup, harness.CheckBackup, harness.RestoreBackup,
			"CALL tessel.verify_replicas(false)", "CALL tessel.start_drain('store-1')", "CALL tessel.start_decommission('store-1')",
			"CALL tessel.resume_store('store-1')"} {
			ann.RequireError(sql, sqlerror.InsufficientPrivilege)
		}
		restored.Run("DROP TABLE payments CASCADE")
		restored.RequireError("SELECT nextval('payments_id_seq')", sqlerror.UndefinedTable)
	})
}

func TestBackupIsConsistentUnderLoadChurnAndCrashes(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 4), volume.StartCluster(t, 5)
		source.First.Run(harness.WideAccounts)
		stopTransfers, stopChurn := source.KeepRunning(harness.FormatTransfer), source.KeepRunning(source.FormatRegionChange)
		time.Sleep(time.Second)
		// The backup takes several times the retention.
		volume.AccessDelay.Store(int64(3 * time.Second))
		var crash sync.WaitGroup
		crash.Go(func() {
			time.Sleep(4 * time.Second)
			source.Crash("store-2")
		})
		source.First.Run(harness.CreateBackup)
		crash.Wait()
		stopTransfers()
		stopChurn()

		crash.Go(func() {
			target.WaitUntil("some rows are restored", func() bool { return countStoredRows(target) > 0 })
			target.Crash("store-1")
		})
		target.First.Run(harness.RestoreBackup)
		crash.Wait()
		target.Second.RequireResult("SELECT count(*), sum(balance), min(balance) < 100 FROM accounts WHERE note <> ''", "2000|200000|t")
		require.Equal(t, 4000, countStoredRows(target))
		// Each row's deletion removes its index entry only if that has the row's balance.
		target.Second.Run("DELETE FROM accounts")
		require.Zero(t, countStoredRows(target))
	})
}

func TestBackupHasCommittedIncrementsThatAreStillLocks(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 3), volume.StartCluster(t, 1)
		source.First.Run(harness.WideAccounts + "; DROP INDEX accounts_balance_idx")
		source.WaitUntil("the locks of the setup are resolved", func() bool { return source.First.Run("SELECT count(*) FROM tessel.locks") == "0" })
		const transfer = "UPDATE accounts SET balance = balance - %[1]d WHERE id = 1; UPDATE accounts SET balance = balance + %[1]d WHERE id = 2000"
		source.Second.Run("SET tessel.commit_fault = abandon_after_primary")
		source.Second.Run(fmt.Sprintf(transfer, 7))
		source.Second.Run("SET tessel.commit_fault = abandon_before_primary")
		source.Second.RequireError(fmt.Sprintf(transfer, 50), sqlerror.TransactionRollback)
		// A store may resolve the committed lock once the backup has looked up its outcome.
		source.First.RequireResult("SELECT count(*) FROM tessel.locks WHERE table_name = 'accounts'", "3")
		source.First.Run(harness.CreateBackup)
		target.First.Run(harness.RestoreBackup)
		target.First.RequireResult("SELECT id, balance FROM accounts WHERE balance <> 100 ORDER BY id", "1|93\n2000|107")
	})
}

func TestFilesOfABackupSpanRegionsAndEndWithinThem(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		source.First.Run(`CREATE TABLE notes (id int PRIMARY KEY, text text); CALL tessel.presplit('notes', 60, '0', '2000')`)
		source.First.Run(`INSERT INTO notes SELECT i, repeat(md5(i::text), 320) FROM generate_series(0, 1999) i`)
		source.First.Run(harness.CreateBackup)
		names, err := volume.List(harness.BackupPath)
		require.NoError(t, err)
		// The manifest, the catalog, and two files for each quarter of the regions.
		require.Len(t, names, 10)
		target.First.Run(harness.RestoreBackup)
		target.First.RequireResult("SELECT count(*) FROM notes WHERE text = repeat(md5(id::text), 320)", "2000")
	})
}

func TestDamagedBackupIsRefusedAndLeavesNothing(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 3)
		f.First.Run(harness.WideAccounts)
		f.First.Run(harness.CreateBackup)
		f.First.Run("DROP TABLE accounts")
		names, err := volume.List(harness.BackupPath)
		require.NoError(t, err)
		dataNames := slices.DeleteFunc(names, func(name string) bool { return name == archive.ManifestName })
		remove := func([]byte) []byte { return nil }
		truncate := func(content []byte) []byte { return content[:len(content)-1] }
		flipBit := func(content []byte) []byte {
			content[len(content)/2] ^= 1
			return content
		}
		for _, name := range append(dataNames[:3:3], archive.ManifestName) {
			for _, damage := range []func([]byte) []byte{remove, truncate, flipBit} {
				undo := editFile(volume, t, name, damage)
				f.First.RequireError(harness.CheckBackup, sqlerror.DataCorrupted)
				f.First.RequireError(harness.RestoreBackup, sqlerror.DataCorrupted)
				f.Second.RequireResult(harness.CountTables, "0")
				undo()
			}
		}
		undo := editFile(volume, t, archive.ManifestName, func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"format_version":4`), []byte(`"format_version":5`), 1)
		})
		f.First.RequireError(harness.RestoreBackup, sqlerror.FeatureNotSupported)
		undo()
		f.WaitUntil("the rows of the failed restores are deleted", func() bool { return countStoredRows(f) == 0 })
		f.First.Run(harness.CheckBackup)
		f.First.Run(harness.RestoreBackup)
		f.Second.RequireResult("SELECT count(*) FROM accounts", "2000")
	})
}

func TestRowsOfRestoreWhoseGatewayCrashedAreDeleted(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 3), volume.StartCluster(t, 3)
		source.First.Run(harness.WideAccounts)
		source.First.Run(harness.CreateBackup)
		volume.AccessDelay.Store(int64(3 * time.Second))
		var restore sync.WaitGroup
		restore.Go(func() { _, _ = target.First.Exec(context.Background(), harness.RestoreBackup) })
		target.WaitUntil("some rows are restored", func() bool { return countStoredRows(target) > 0 })
		target.Second.RequireResult(harness.CountTables, "0")
		target.Crash("gateway-1")
		restore.Wait()
		time.Sleep(2 * time.Minute)
		target.WaitUntil("the rows are deleted", func() bool { return countStoredRows(target) == 0 })
		target.Second.RequireResult(harness.CountTables, "0")
	})
}

func TestJobsReportProgressAndEndWithTheirConnection(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 3), volume.StartCluster(t, 3)
		source.First.Run(harness.WideAccounts)
		volume.AccessDelay.Store(int64(3 * time.Second))
		require.Regexp(t, `(?s)backed up \d+ of about \d+ regions.*backed up 1 relations`, source.CollectNotices(harness.CreateBackup, sqlerror.SuccessfulCompletion))

		var restore sync.WaitGroup
		restore.Go(func() { _, _ = target.First.Exec(context.Background(), harness.RestoreBackup) })
		target.WaitUntil("some rows are restored", func() bool { return countStoredRows(target) > 0 })
		require.NoError(t, target.First.PgConn().Conn().Close())
		restore.Wait()
		time.Sleep(2 * time.Minute)
		target.Second.RequireResult(harness.CountTables, "0")
		require.Zero(t, countStoredRows(target))
		require.Regexp(t, `(?s)restored \d+ of \d+ files.*restored 1 relations`, target.CollectNotices(harness.RestoreBackup, sqlerror.SuccessfulCompletion))
	})
}

func TestBackupToDirectoriesThatAreNotSharedFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, WrapFS: func(_ string, fs vfs.FS) vfs.FS {
			require.NoError(t, fs.MkdirAll(harness.BackupPath, 0o700))
			return fs
		}})
		f.First.Run(harness.AccountsSchema)
		f.First.RequireError(harness.CreateBackup, sqlerror.DataCorrupted)
		f.First.RequireError(harness.CheckBackup, sqlerror.DataCorrupted)
	})
}
