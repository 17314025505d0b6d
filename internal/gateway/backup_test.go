package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/keys"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const (
	backupPath    = "/backups/first"
	createBackup  = "CALL tessel.create_backup('" + backupPath + "', '', '', '')"
	checkBackup   = "CALL tessel.check_backup('" + backupPath + "', '', '', '')"
	restoreBackup = "CALL tessel.restore_backup('" + backupPath + "', '', '', '')"
	countTables   = "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'public'"
	wideAccounts  = `CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, note text); CREATE INDEX ON accounts (balance);
		INSERT INTO accounts SELECT i, 100, repeat('x', 50) FROM generate_series(1, 2000) i;
		CALL tessel.presplit('accounts', 20, '1', '2000')`
)

// backupVolume is a file system that all nodes mount at /backups.
type backupVolume struct {
	*vfs.MemFS
	// accessDelay, in nanoseconds, is the least delay before the creation and the opening of each file.
	accessDelay, accessCount atomic.Int64
}

// delayAccess lengthens the delays by different amounts, so that concurrent accesses end at different times.
func (v *backupVolume) delayAccess() {
	time.Sleep(time.Duration(v.accessDelay.Load() * (4 + v.accessCount.Add(1)%4) / 4))
}

func (v *backupVolume) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	v.delayAccess()
	return v.MemFS.Create(path, category)
}

func (v *backupVolume) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	v.delayAccess()
	return v.MemFS.Open(path, options...)
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func writeFile(t *testing.T, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

// editFile replaces the content of a file of the backup, and returns the function that undoes that.
func (v *backupVolume) editFile(t *testing.T, name string, edit func([]byte) []byte) (undo func()) {
	path := backupPath + "/" + name
	original := readFile(t, v, path)
	if edited := edit(bytes.Clone(original)); edited != nil {
		writeFile(t, v, path, edited)
	} else {
		require.NoError(t, v.Remove(path))
	}
	return func() { writeFile(t, v, path, original) }
}

// startCluster returns a cluster with two gateways that has the volume mounted.
func (v *backupVolume) startCluster(t *testing.T, storeCount int) fixture {
	return startFixture(t, testcluster.Options{
		MetaCount: 1, StoreCount: storeCount, Retention: 2 * time.Second, AllowsCommitFaults: true, BackupVolume: v,
	})
}

func runWithVolume(t *testing.T, test func(*testing.T, *backupVolume)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, &backupVolume{MemFS: vfs.NewMem()}) })
}

// countStoredRows counts the rows of all user tables, whether the catalog refers to them or not.
func (f fixture) countStoredRows() int {
	reader, err := f.Transactions.Begin(context.Background())
	require.NoError(f.first.t, err)
	defer reader.Close()
	rows, err := reader.Scan(context.Background(), keys.Span{Start: keys.TablePrefix(keys.FirstUserTableID), End: keys.Max})
	require.NoError(f.first.t, err)
	return len(rows)
}

func TestRestoreBringsBackEveryKindOfObject(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 3), volume.startCluster(t, 1)
		source.first.run(`CREATE TABLE dropped (id int); INSERT INTO dropped VALUES (1); DROP TABLE dropped;
			CREATE TABLE payments (id serial PRIMARY KEY, reference text UNIQUE, amount numeric CHECK (amount > 0));
			CREATE TABLE events (text text); CREATE TABLE empty (id int PRIMARY KEY);
			CREATE VIEW totals AS SELECT sum(amount) FROM payments; CREATE SEQUENCE tickets START 500;
			CREATE ROLE auditors; CREATE USER ann PASSWORD 'secret' IN ROLE auditors; CREATE ROLE staff ROLE auditors;
			GRANT SELECT ON totals TO staff; GRANT SELECT ON events TO PUBLIC`)
		source.first.run(`TRUNCATE payments`)
		source.first.run(`INSERT INTO payments (reference, amount) VALUES ('a', 1.50), (NULL, 2), (NULL, 3);
			INSERT INTO events SELECT 'old' FROM generate_series(1, 30); SELECT nextval('tickets')`)
		source.first.run("ANALYZE payments")
		const listStatistics = "SELECT attname, null_frac, n_distinct FROM pg_stats WHERE tablename = 'payments' ORDER BY 1"
		statistics := source.first.run(listStatistics)
		require.Contains(t, statistics, "reference|0.66")
		source.first.run(createBackup)
		source.first.requireError(createBackup, sqlerror.ObjectInUse)
		source.first.requireError(restoreBackup, sqlerror.DuplicateTable)

		// The target has used the backup's table IDs, and its second gateway holds a block of the backup's hidden keys.
		target.second.run(`CREATE TABLE kept (text text); CREATE TABLE gone (id int); DROP TABLE gone; CREATE ROLE ann`)
		target.second.run(`INSERT INTO kept VALUES ('kept')`)
		target.first.requireError(restoreBackup, sqlerror.DuplicateObject)
		target.first.run("DROP ROLE ann")
		target.first.run(restoreBackup)
		time.Sleep(2 * time.Minute)

		restored := target.second
		restored.requireResult(listStatistics, statistics)
		restored.requireResult("SELECT * FROM kept", "kept")
		restored.requireResult("SELECT * FROM payments ORDER BY id", "1|a|1.50\n2|NULL|2\n3|NULL|3")
		restored.requireResult("SELECT id FROM payments WHERE reference = 'a'", "1")
		restored.requireError("INSERT INTO payments (reference, amount) VALUES ('a', 1)", sqlerror.UniqueViolation)
		restored.requireError("INSERT INTO payments (amount) VALUES (0)", sqlerror.CheckViolation)
		restored.requireResult("INSERT INTO payments (amount) VALUES (4) RETURNING id > 3, nextval('tickets') > 500", "t|t")
		// A rerun would hide a collision of hidden keys, so the client sees a result before the commit.
		restored.requireResult("BEGIN; INSERT INTO events SELECT 'new' FROM generate_series(1, 10); SELECT count(*) FROM events", "40")
		restored.run("COMMIT")
		restored.requireResult("DELETE FROM payments WHERE id = 2; SELECT count(*) FROM payments WHERE reference IS NULL", "2")
		restored.requireResult("SELECT count(*) FROM empty", "0")

		ann := target.connectAs("ann")
		ann.requireResult("SELECT sum, (SELECT count(*) FROM events) FROM totals", "8.50|40")
		for _, sql := range []string{"SELECT * FROM payments", "SELECT * FROM kept", createBackup, checkBackup, restoreBackup,
			"CALL tessel.verify_replicas(false)", "CALL tessel.start_drain('store-1')", "CALL tessel.start_decommission('store-1')",
			"CALL tessel.resume_store('store-1')"} {
			ann.requireError(sql, sqlerror.InsufficientPrivilege)
		}
		restored.run("DROP TABLE payments CASCADE")
		restored.requireError("SELECT nextval('payments_id_seq')", sqlerror.UndefinedTable)
	})
}

// keepRunning repeats the statements that next returns, on a connection of its own and whatever their results, until stop.
func (f fixture) keepRunning(next func(i int) string) (stop func()) {
	connection := f.Connect("gateway-2")
	var isStopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; !isStopped.Load(); i++ {
			_, _ = connection.PgConn().Exec(context.Background(), next(i)).ReadAll()
			time.Sleep(50 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		running.Wait()
	}
}

func formatTransfer(i int) string {
	return fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d; UPDATE accounts SET balance = balance + 1 WHERE id = %d",
		1+i*37%2000, 1+i*911%2000)
}

func (f fixture) formatRegionChange(i int) string {
	regions := f.ListRegions()
	return fmt.Sprintf("CALL tessel.%s_region(%d)", []string{"split", "merge", "move"}[i%3], regions[i*7%len(regions)].ID)
}

func TestBackupIsConsistentUnderLoadChurnAndCrashes(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 4), volume.startCluster(t, 5)
		source.first.run(wideAccounts)
		stopTransfers, stopChurn := source.keepRunning(formatTransfer), source.keepRunning(source.formatRegionChange)
		time.Sleep(time.Second)
		// The backup takes several times the retention.
		volume.accessDelay.Store(int64(3 * time.Second))
		var crash sync.WaitGroup
		crash.Go(func() {
			time.Sleep(4 * time.Second)
			source.Crash("store-2")
		})
		source.first.run(createBackup)
		crash.Wait()
		stopTransfers()
		stopChurn()

		crash.Go(func() {
			target.WaitUntil("some rows are restored", func() bool { return target.countStoredRows() > 0 })
			target.Crash("store-1")
		})
		target.first.run(restoreBackup)
		crash.Wait()
		target.second.requireResult("SELECT count(*), sum(balance), min(balance) < 100 FROM accounts WHERE note <> ''", "2000|200000|t")
		require.Equal(t, 4000, target.countStoredRows())
		// Each row's deletion removes its index entry only if that has the row's balance.
		target.second.run("DELETE FROM accounts")
		require.Zero(t, target.countStoredRows())
	})
}

func TestBackupHasCommittedIncrementsThatAreStillLocks(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 3), volume.startCluster(t, 1)
		source.first.run(wideAccounts + "; DROP INDEX accounts_balance_idx")
		source.WaitUntil("the locks of the setup are resolved", func() bool { return source.first.run("SELECT count(*) FROM tessel.locks") == "0" })
		const transfer = "UPDATE accounts SET balance = balance - %[1]d WHERE id = 1; UPDATE accounts SET balance = balance + %[1]d WHERE id = 2000"
		source.second.run("SET tessel.commit_fault = abandon_after_primary")
		source.second.run(fmt.Sprintf(transfer, 7))
		source.second.run("SET tessel.commit_fault = abandon_before_primary")
		source.second.requireError(fmt.Sprintf(transfer, 50), sqlerror.TransactionRollback)
		// A store may resolve the committed lock once the backup has looked up its outcome.
		source.first.requireResult("SELECT count(*) FROM tessel.locks WHERE table_name = 'accounts'", "3")
		source.first.run(createBackup)
		target.first.run(restoreBackup)
		target.first.requireResult("SELECT id, balance FROM accounts WHERE balance <> 100 ORDER BY id", "1|93\n2000|107")
	})
}

func TestFilesOfABackupSpanRegionsAndEndWithinThem(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 1), volume.startCluster(t, 1)
		source.first.run(`CREATE TABLE notes (id int PRIMARY KEY, text text); CALL tessel.presplit('notes', 60, '0', '2000')`)
		source.first.run(`INSERT INTO notes SELECT i, repeat(md5(i::text), 320) FROM generate_series(0, 1999) i`)
		source.first.run(createBackup)
		names, err := volume.List(backupPath)
		require.NoError(t, err)
		// The manifest, the catalog, and two files for each quarter of the regions.
		require.Len(t, names, 10)
		target.first.run(restoreBackup)
		target.first.requireResult("SELECT count(*) FROM notes WHERE text = repeat(md5(id::text), 320)", "2000")
	})
}

func TestDamagedBackupIsRefusedAndLeavesNothing(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f := volume.startCluster(t, 3)
		f.first.run(wideAccounts)
		f.first.run(createBackup)
		f.first.run("DROP TABLE accounts")
		names, err := volume.List(backupPath)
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
				undo := volume.editFile(t, name, damage)
				f.first.requireError(checkBackup, sqlerror.DataCorrupted)
				f.first.requireError(restoreBackup, sqlerror.DataCorrupted)
				f.second.requireResult(countTables, "0")
				undo()
			}
		}
		undo := volume.editFile(t, archive.ManifestName, func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"format_version":3`), []byte(`"format_version":4`), 1)
		})
		f.first.requireError(restoreBackup, sqlerror.FeatureNotSupported)
		undo()
		f.WaitUntil("the rows of the failed restores are deleted", func() bool { return f.countStoredRows() == 0 })
		f.first.run(checkBackup)
		f.first.run(restoreBackup)
		f.second.requireResult("SELECT count(*) FROM accounts", "2000")
	})
}

func TestRowsOfRestoreWhoseGatewayCrashedAreDeleted(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 3), volume.startCluster(t, 3)
		source.first.run(wideAccounts)
		source.first.run(createBackup)
		volume.accessDelay.Store(int64(3 * time.Second))
		var restore sync.WaitGroup
		restore.Go(func() { _, _ = target.first.Exec(context.Background(), restoreBackup) })
		target.WaitUntil("some rows are restored", func() bool { return target.countStoredRows() > 0 })
		target.second.requireResult(countTables, "0")
		target.Crash("gateway-1")
		restore.Wait()
		time.Sleep(2 * time.Minute)
		target.WaitUntil("the rows are deleted", func() bool { return target.countStoredRows() == 0 })
		target.second.requireResult(countTables, "0")
	})
}

func TestJobsReportProgressAndEndWithTheirConnection(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		source, target := volume.startCluster(t, 3), volume.startCluster(t, 3)
		source.first.run(wideAccounts)
		volume.accessDelay.Store(int64(3 * time.Second))
		require.Regexp(t, `(?s)backed up \d+ of about \d+ regions.*backed up 1 relations`, source.collectNotices(createBackup, sqlerror.SuccessfulCompletion))

		var restore sync.WaitGroup
		restore.Go(func() { _, _ = target.first.Exec(context.Background(), restoreBackup) })
		target.WaitUntil("some rows are restored", func() bool { return target.countStoredRows() > 0 })
		require.NoError(t, target.first.PgConn().Conn().Close())
		restore.Wait()
		time.Sleep(2 * time.Minute)
		target.second.requireResult(countTables, "0")
		require.Zero(t, target.countStoredRows())
		require.Regexp(t, `(?s)restored \d+ of \d+ files.*restored 1 relations`, target.collectNotices(restoreBackup, sqlerror.SuccessfulCompletion))
	})
}

func TestBackupToDirectoriesThatAreNotSharedFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, WrapFS: func(_ string, fs vfs.FS) vfs.FS {
			require.NoError(t, fs.MkdirAll(backupPath, 0o700))
			return fs
		}})
		f.first.run(accountsSchema)
		f.first.requireError(createBackup, sqlerror.DataCorrupted)
		f.first.requireError(checkBackup, sqlerror.DataCorrupted)
	})
}
