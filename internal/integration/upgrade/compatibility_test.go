package upgrade_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/membership"
	"tessel/internal/membership/abandon"
	"tessel/internal/sqlerror"
	"tessel/internal/storage"
	"tessel/internal/testcluster"
)

// A release's archive has a directory for the disk of each node, one for the backup volume, and the results of some queries.
const (
	releaseDirectory = "testdata/releases"
	volumeEntry      = "volume"
	resultsEntry     = "results.json"
)

var writtenRelease = flag.String("release", "", "version whose archive TestWriteReleaseArchive writes into "+releaseDirectory)

// releaseStatements each run in a transaction of their own.
var releaseStatements = []string{
	`CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, fees numeric(18, 2) NOT NULL, note text);
		INSERT INTO accounts SELECT i, 100, i / 4.0, 'note ' || i % 7 FROM generate_series(1, 600) i`,
	`CALL tessel.presplit('accounts', 3, '1', '601')`,
	`CREATE TABLE payments (id serial, day date, reference varchar(20) UNIQUE, amount numeric CHECK (amount > 0), token uuid, is_paid bool,
			score real, ratio float8, code char(3), raw bytea, paid_at timestamptz, due time, term interval, details jsonb, tags text[], dropped int,
			PRIMARY KEY (day, id));
		INSERT INTO payments (day, reference, amount, token, is_paid, score, ratio, code, raw, paid_at, due, term, details, tags, dropped)
			SELECT '2024-02-27'::date + i % 3, 'ref-' || i, i * 1.25, md5(i::text)::uuid, nullif(i % 3, 0) = 1, i / 8.0, -i / 16.0, 'EU', 'ab',
				'2024-02-29 12:00:00+00'::timestamptz + i * interval '1 minute', '09:30', '1 month 2 days', '{"a": [1, null]}', ARRAY['x', NULL], i
			FROM generate_series(1, 20) i`,
	`ALTER TABLE payments DROP dropped, ADD channel smallint DEFAULT 3`,
	`CREATE INDEX ON payments (paid_at)`,
	`CREATE TABLE events (text text); INSERT INTO events VALUES ('first'), (NULL); CREATE TABLE gone (id int); INSERT INTO gone VALUES (1);
		CREATE VIEW totals AS SELECT sum(balance) AS balance, sum(fees) AS fees FROM accounts;
		CREATE ROLE auditors; CREATE USER ann PASSWORD 'secret' IN ROLE auditors; GRANT SELECT ON totals TO auditors`,
	`CREATE SCHEMA archive AUTHORIZATION ann; CREATE SEQUENCE archive.numbers CACHE 10; ALTER ROLE ann SET statement_timeout = '1min';
		CREATE TABLE archive.lines (id int PRIMARY KEY, name text, doubled int GENERATED ALWAYS AS (id * 2) STORED);
		CREATE UNIQUE INDEX ON archive.lines (lower(name)) WHERE id > 10; COMMENT ON TABLE archive.lines IS 'imported'`,
	`SET LOCAL tessel.staging_threshold = '16kB'; INSERT INTO archive.lines SELECT i, 'Line ' || i FROM generate_series(1, 1000) i`,
	`CALL tessel.create_snapshot('closing')`,
	`DROP TABLE gone`,
	`ANALYZE accounts`,
}

var releaseQueries = []string{
	"SELECT * FROM totals",
	"SELECT * FROM accounts WHERE balance <> 100 OR note IS NULL ORDER BY id",
	"SELECT note, count(*), sum(fees) FROM accounts GROUP BY 1 ORDER BY 1",
	"SELECT * FROM payments ORDER BY id",
	"SELECT id FROM payments WHERE reference = 'ref-7'",
	"SELECT id FROM payments WHERE paid_at = '2024-02-29 12:05:00+00'",
	"SELECT * FROM events ORDER BY 1",
	"SELECT attname, null_frac, n_distinct FROM pg_stats WHERE tablename = 'accounts' ORDER BY 1",
	"SELECT count(*), sum(doubled), obj_description('archive.lines'::regclass, 'pg_class') FROM archive.lines",
	"SELECT id FROM archive.lines WHERE lower(name) = 'line 20' AND id > 10",
	"SELECT seqcache, rolconfig FROM pg_sequence, pg_roles WHERE seqrelid = 'archive.numbers'::regclass AND rolname = 'ann'",
}

// TestWriteReleaseArchive records a cluster that stops with segments, their overlays, and the locks of a committed
// and of an undecided transaction, each with increments.
func TestWriteReleaseArchive(t *testing.T) {
	if *writtenRelease == "" {
		t.Skip("needs -release VERSION")
	}
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := harness.StartFixture(t, testcluster.Options{AllowsCommitFaults: true, BackupVolume: volume})
		for _, sql := range releaseStatements {
			f.First.Run(sql)
		}
		// The restart moves the records so far from Pebble's log into its tables.
		for _, name := range append(f.ListNames("meta"), f.ListNames("store")...) {
			f.Restart(name)
			time.Sleep(harness.LeaderBalancingTime)
		}
		f.First.Run("SELECT * FROM accounts; SELECT * FROM payments")
		time.Sleep(harness.LeaderBalancingTime)
		f.First.Run("UPDATE accounts SET note = NULL WHERE id = 2; DELETE FROM accounts WHERE id = 3")
		time.Sleep(harness.LeaderBalancingTime)
		f.First.Run("UPDATE accounts SET balance = balance + 1, fees = fees + 0.01 WHERE id = 300")

		f.Second.Run("SET tessel.commit_fault = abandon_after_primary")
		f.Second.Run(`INSERT INTO events VALUES ('committed');
			UPDATE accounts SET balance = balance - 7 WHERE id = 1; UPDATE accounts SET balance = balance + 7 WHERE id = 600`)
		f.Second.Run("SET tessel.commit_fault = abandon_before_primary")
		f.Second.RequireError(`INSERT INTO events VALUES ('undecided');
			UPDATE accounts SET balance = balance - 50 WHERE id = 1; UPDATE accounts SET balance = balance + 50 WHERE id = 600`, sqlerror.TransactionRollback)
		f.First.Run(harness.CreateBackup)
		results := map[string]string{}
		for _, query := range releaseQueries {
			results[query] = f.First.Run(query)
		}
		require.Equal(t, "1|93|0.25|note 1\n2|100|0.50|NULL\n300|101|75.01|note 6\n600|107|150.00|note 5", results[releaseQueries[1]])
		f.First.RequireResult("SELECT count(*) FROM tessel.locks WHERE table_name = 'accounts'", "4")

		var content bytes.Buffer
		writer := zip.NewWriter(&content)
		for _, name := range append(f.ListNames("store"), f.ListNames("meta")...) {
			f.Stop(name)
			addFiles(t, writer, name, f.GetDisk(name), "/")
		}
		addFiles(t, writer, volumeEntry, volume, "/")
		entry, err := writer.Create(resultsEntry)
		require.NoError(t, err)
		require.NoError(t, json.NewEncoder(entry).Encode(results))
		require.NoError(t, writer.Close())
		require.NoError(t, os.WriteFile(filepath.Join(releaseDirectory, *writtenRelease+".zip"), content.Bytes(), 0o644))
	})
}

// addFiles adds the files below sourceDirectory to the archive's directory entryName.
func addFiles(t *testing.T, writer *zip.Writer, entryName string, source vfs.FS, sourceDirectory string) {
	names, err := source.List(sourceDirectory)
	require.NoError(t, err)
	for _, name := range names {
		sourcePath := path.Join(sourceDirectory, name)
		info, err := source.Stat(sourcePath)
		if require.NoError(t, err); info.IsDir() {
			addFiles(t, writer, entryName, source, sourcePath)
			continue
		}
		entry, err := writer.Create(entryName + sourcePath)
		require.NoError(t, err)
		_, err = entry.Write(harness.ReadFile(t, source, sourcePath))
		require.NoError(t, err)
	}
}

// extractFiles is the inverse of addFiles. It does nothing if the archive lacks entryName.
func extractFiles(t *testing.T, release *zip.ReadCloser, entryName string, target vfs.FS) {
	for _, file := range release.File {
		if targetPath, err := filepath.Rel(entryName, file.Name); err == nil && filepath.IsLocal(targetPath) {
			content, err := fs.ReadFile(release, file.Name)
			require.NoError(t, err)
			require.NoError(t, target.MkdirAll(path.Dir("/"+targetPath), 0o700))
			harness.WriteFile(t, target, "/"+targetPath, content)
		}
	}
}

// runForEachRelease calls StartCluster for each archive, and checks that cluster's results.
func runForEachRelease(t *testing.T, startCluster func(*testing.T, *zip.ReadCloser, *harness.BackupVolume) harness.Fixture) {
	paths, err := filepath.Glob(filepath.Join(releaseDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, archivePath := range paths {
		t.Run(filepath.Base(archivePath), func(t *testing.T) {
			harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
				release, err := zip.OpenReader(archivePath)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, release.Close()) })
				var results map[string]string
				encoded, err := fs.ReadFile(release, resultsEntry)
				require.NoError(t, err)
				require.NoError(t, json.Unmarshal(encoded, &results))
				require.NotEmpty(t, results)
				// Virtual time starts earlier than the archive was written.
				time.Sleep(time.Hour)
				checkRelease(startCluster(t, release, volume), results)
			})
		})
	}
}

func checkRelease(f harness.Fixture, results map[string]string) {
	for _, setting := range []string{"RESET ALL", "SET tessel.replica_read = 'follower'", "SET tessel.use_segments = off"} {
		f.First.Run(setting)
		for query, expected := range results {
			f.First.RequireResult(query, expected)
		}
	}
	f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	ann := f.ConnectAs("ann")
	ann.RequireResult(releaseQueries[0], results[releaseQueries[0]])
	ann.RequireError("SELECT * FROM accounts", sqlerror.InsufficientPrivilege)
	f.First.RequireError("INSERT INTO payments (day, reference) VALUES ('2025-01-01', 'ref-1')", sqlerror.UniqueViolation)
	f.First.RequireResult("INSERT INTO payments (day) VALUES ('2025-01-01') RETURNING id > 20", "t")
	f.First.RequireResult("INSERT INTO events VALUES ('new'); SELECT count(*) FROM events", "4")
	f.First.RequireResult("UPDATE accounts SET balance = balance + 1 WHERE id = 600 RETURNING balance", "108")
	f.First.RequireError("ALTER TABLE accounts DROP fees", sqlerror.DependentObjectsStillExist)
	f.First.RequireResult("ALTER TABLE accounts ADD added int; SELECT balance FROM totals", "59902")
}

// newReleaseExtractor returns a testcluster.Options.WrapFS that fills each new disk from release.
func newReleaseExtractor(t *testing.T, release *zip.ReadCloser) func(string, vfs.FS) vfs.FS {
	return func(name string, disk vfs.FS) vfs.FS {
		if _, err := disk.Stat("/data"); err != nil {
			extractFiles(t, release, name, disk)
		}
		return disk
	}
}

func startOnReleaseDisks(t *testing.T, release *zip.ReadCloser) harness.Fixture {
	return harness.StartFixture(t, testcluster.Options{WrapFS: newReleaseExtractor(t, release)})
}

func TestDataDirectoriesOfEachReleaseOpen(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release *zip.ReadCloser, _ *harness.BackupVolume) harness.Fixture {
		f := startOnReleaseDisks(t, release)
		f.First.RequireResult("SELECT sum(balance) FROM accounts", "59901")
		f.WaitUntil("the stored locks are resolved", func() bool { return f.First.Run("SELECT count(*) FROM tessel.locks") == "0" })
		counters := f.SumCounters()
		for _, name := range []string{"store_swept_commits", "store_swept_rollbacks"} {
			require.Positive(t, counters["tessel_"+name+"_total"], name)
		}
		if hasOldSegmentFormat := path.Base(t.Name()) < "0.3.0"; hasOldSegmentFormat {
			require.Zero(t, counters["tessel_segment_restored_rows_total"])
			f.WaitUntil("the segments are built again", func() bool { return f.SumCounters()["tessel_segment_built_rows_total"] > 0 })
		} else {
			require.Positive(t, counters["tessel_segment_restored_rows_total"])
			require.Positive(t, counters["tessel_segment_loaded_bytes_total"])
		}
		require.Zero(t, counters["tessel_segment_failures_total"])
		for name := range strings.FieldsSeq(f.First.Run("SELECT coalesce(string_agg(name, ' '), '') FROM tessel.snapshots")) {
			f.Second.Run("SET tessel.read_timestamp = 'snapshot:" + name + "'")
			f.Second.RequireResult("SELECT id FROM gone", "1")
		}
		return f
	})
}

func TestBackupOfEachReleaseRestores(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, release *zip.ReadCloser, volume *harness.BackupVolume) harness.Fixture {
		extractFiles(t, release, volumeEntry, volume)
		f := volume.StartCluster(t, 3)
		f.First.Run(harness.RestoreBackup)
		return f
	})
}

func TestUpgradedDataDirectoryHasVersionThatFirstReleaseRefuses(t *testing.T) {
	const firstReleaseVersion = 1
	runForEachRelease(t, func(t *testing.T, release *zip.ReadCloser, _ *harness.BackupVolume) harness.Fixture {
		f := startOnReleaseDisks(t, release)
		f.Stop("store-1")
		testcluster.EditEngine(t, f.GetDisk("store-1"), "/data", func(engine *storage.Engine) {
			identity, err := membership.ReadIdentity(engine)
			require.NoError(t, err)
			assert.Greater(t, int(identity.FormatVersion), firstReleaseVersion)
		})
		f.Restart("store-1")
		time.Sleep(5 * time.Second)
		return f
	})
}

func TestUpgradeWithOneStoreDownServes(t *testing.T) {
	if knownbug.ExpectFailure(t, "K128", "tessel node abandon store-3:7000") {
		return
	}
	upgradeWithoutThirdStore(t, func(*testing.T, harness.Fixture) {})
}

func TestUpgradeWithOneStoreDownServesAfterAbandon(t *testing.T) {
	t.Parallel()
	upgradeWithoutThirdStore(t, func(t *testing.T, f harness.Fixture) {
		_, err := f.AbandonWithOptions(t.Context(), abandon.Options{Targets: []string{"store-3"}, AreDisksCurrent: true, Print: func(string) {}})
		require.NoError(t, err)
	})
}

// upgradeWithoutThirdStore starts the other nodes on the disks of 0.1.0, and calls prepare before a query.
func upgradeWithoutThirdStore(t *testing.T, prepare func(*testing.T, harness.Fixture)) {
	release, err := zip.OpenReader(path.Join(releaseDirectory, "0.1.0.zip"))
	require.NoError(t, err)
	defer func() { require.NoError(t, release.Close()) }()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Hour)
		f := harness.StartFixture(t, testcluster.Options{})
		names := slices.Concat(f.ListNames("meta"), f.ListNames("store"), f.ListNames("gateway"))
		for _, name := range names {
			f.Crash(name)
			disk := vfs.NewCrashableMem()
			extractFiles(t, release, name, disk)
			f.ReplaceDisk(name, disk)
		}
		for _, name := range names {
			if name != "store-3" {
				f.Restart(name)
			}
		}
		time.Sleep(10 * time.Second)
		prepare(t, f)
		connection, err := pgx.ConnectConfig(t.Context(), f.NewConnConfig("gateway-1"))
		require.NoError(t, err)
		var sum int
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT sum(balance) FROM accounts").Scan(&sum))
		require.Equal(t, 59901, sum)
	})
}
