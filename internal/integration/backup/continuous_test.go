package backup_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"tessel/internal/backup/archive"
	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

const sumAccounts = "SELECT count(*), sum(balance), sum(balance * id) FROM %saccounts"

// formatCall returns the call of a procedure on harness.BackupPath.
func formatCall(procedure string, options ...string) string {
	return fmt.Sprintf("CALL tessel.%s(%s)", procedure, strings.Join(append([]string{"'" + harness.BackupPath + "', '', '', ''"}, options...), ", "))
}

func formatTime(text string) string { return "to_time => '" + text + "'" }

// listFiles returns the files in a directory of the volume and below it, in the order of their names.
func listFiles(t *testing.T, volume *harness.BackupVolume, directory string) (paths []string) {
	names, err := volume.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if info, err := volume.Stat(directory + "/" + name); err == nil && info.IsDir() {
			paths = append(paths, listFiles(t, volume, directory+"/"+name)...)
		} else if err == nil {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func selectPaths(paths []string, part string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !strings.Contains(path, part) })
}

// dumpSchema returns the columns, indexes and rows of all tables in schemaName, without that name.
func dumpSchema(c harness.Client, schemaName string) string {
	dump := c.Run(fmt.Sprintf("SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_schema = '%s' ORDER BY 1, 2", schemaName))
	dump += c.Run(fmt.Sprintf("SELECT indexname FROM pg_indexes WHERE schemaname = '%s' ORDER BY 1", schemaName))
	for _, table := range strings.Fields(c.Run(fmt.Sprintf("SELECT tablename FROM pg_tables WHERE schemaname = '%s' ORDER BY 1", schemaName))) {
		dump += "\n" + table + ":\n" + c.Run(fmt.Sprintf("SELECT * FROM %s.%s ORDER BY 1", schemaName, table))
	}
	return dump
}

func TestRestoreToEachTimeAcrossSchemaChanges(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		source, target := volume.StartCluster(t, 3), volume.StartCluster(t, 1)
		c := source.First
		c.Run(`CREATE TABLE accounts (id serial PRIMARY KEY, balance int NOT NULL); INSERT INTO accounts (balance) SELECT generate_series(1, 20);
			CREATE TABLE audit (id int PRIMARY KEY, origin regclass UNIQUE); INSERT INTO audit VALUES (1, 'accounts'), (2, 'audit');
			CREATE TABLE early (id int PRIMARY KEY); INSERT INTO early SELECT generate_series(1, 9)`)
		c.Run(formatCall("start_continuous_backup", "full_interval => '20s'"))
		// The second full backup is taken after the entries of an index, the rows of a rewrite and a counter are written, and before their commit.
		source.Second.Run("BEGIN; CREATE SEQUENCE tickets; SELECT nextval('tickets'); CREATE INDEX early_id ON early ((id + 1)); ALTER TABLE accounts ALTER balance TYPE bigint")
		source.WaitUntil("there is a second full backup", func() bool { return c.Run("SELECT last_full_time > covered_from FROM tessel.continuous_backup") == "t" })
		source.Second.Run("COMMIT")

		type state struct{ time, dump string }
		var states []state
		for i, statement := range []string{
			"CREATE TEMPORARY TABLE scratch AS SELECT 1",
			"UPDATE accounts SET balance = balance + 5 WHERE id = 3; DELETE FROM accounts WHERE id > 15",
			"ALTER TABLE accounts ADD note text DEFAULT 'none'; INSERT INTO accounts (balance, note) VALUES (7, 'new')",
			"CREATE INDEX CONCURRENTLY by_balance ON accounts (balance)",
			"UPDATE audit SET origin = NULL WHERE id = 1; UPDATE audit SET origin = 'accounts' WHERE id = 2",
			"DELETE FROM audit WHERE id = 1",
			"TRUNCATE accounts; INSERT INTO accounts (balance) VALUES (1), (2)",
			`CREATE TABLE events (day int PRIMARY KEY, note text) PARTITION BY RANGE (day);
				CREATE TABLE first_days PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE other_days PARTITION OF events DEFAULT;
				INSERT INTO events VALUES (1), (2), (11)`,
			"UPDATE events SET day = 12 WHERE day = 2",
			"DROP TABLE first_days",
			"SET LOCAL tessel.staging_threshold = '64kB'; INSERT INTO other_days SELECT i, repeat('x', 2000) FROM generate_series(100, 1100) i",
			"SET LOCAL tessel.staging_threshold = '64kB'; UPDATE other_days SET note = note || day WHERE day % 9 > 0; DELETE FROM other_days WHERE day % 7 = 0",
			"DROP TABLE events; ALTER TABLE accounts RENAME TO balances; ALTER TABLE balances DROP note",
			"CREATE ROLE auditors; GRANT SELECT ON balances TO auditors; CREATE VIEW totals AS SELECT sum(balance) FROM balances; ANALYZE balances",
		} {
			c.Run(statement)
			states = append(states, state{c.Run("SELECT now()"), dumpSchema(c, "public")})
			time.Sleep(time.Duration(i%3) * time.Second)
		}
		lastID := c.Run("SELECT max(id) FROM balances")
		c.Run("CALL tessel.stop_continuous_backup()")
		c.RequireResult("SELECT state, lag, covered_until > '"+states[len(states)-1].time+"' FROM tessel.continuous_backup", "stopped|NULL|t")

		for i, expected := range states[:len(states)-1] {
			target.First.Run(formatCall("restore_backup", formatTime(expected.time)))
			require.Equal(t, expected.dump, dumpSchema(target.First, "public"), "after statement %d", i)
			target.First.Run("CALL tessel.verify_replicas(false)")
			target.First.RequireResult("SELECT nextval('tickets') > 1", "t")
			target.First.Run("DROP TABLE IF EXISTS accounts, balances, audit, early, events; DROP SEQUENCE tickets")
		}
		target.First.Run(harness.RestoreBackup)
		require.Equal(t, states[len(states)-1].dump, dumpSchema(target.First, "public"))
		target.First.RequireResult("INSERT INTO balances (balance) VALUES (0) RETURNING id > "+lastID, "t")
		target.First.RequireResult("SELECT has_table_privilege('auditors', 'balances', 'SELECT'), count(*) FROM pg_stats WHERE tablename = 'balances'", "t|2")
		target.First.RequireResult("SELECT count(*) FROM tessel.continuous_backup", "0")
		target.First.Run("DROP TABLE balances, audit, early CASCADE")
		target.WaitUntil("no rows remain", func() bool { return countStoredRows(target) == 0 })
	})
}

func TestContinuousBackupSurvivesTheLossOfAnyNode(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		// With a MaxFanOut of 2, two stores write for all.
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 3, StoreCount: 4, Retention: 2 * time.Second, MaxFanOut: 2, BackupVolume: volume})
		f.First.Run(harness.WideAccounts)
		// The backup starts on the first gateway.
		f.Stop("gateway-2")
		f.First.Run(formatCall("start_continuous_backup", "full_interval => '15s'"))
		f.Restart("gateway-2")
		f.Second.Conn = f.Connect("gateway-2")
		stopTransfers, stopChurn := f.KeepRunning(harness.FormatTransfer), f.KeepRunning(func(i int) string {
			time.Sleep(200 * time.Millisecond)
			return f.FormatRegionChange(i)
		})
		c, expected := f.Second, map[string]string{}
		for _, name := range []string{"store-1", "gateway-1", f.GetMetaLeaderName()} {
			f.Crash(name)
			for range 6 {
				time.Sleep(time.Second)
				require.Equal(t, "t", c.Run(fmt.Sprintf("SELECT lag < '%s' FROM tessel.continuous_backup", timeouts.BackupLagLimit)), "after the crash of %s", name)
			}
			sums := c.Run(fmt.Sprintf(sumAccounts, ""))
			expected[c.Run("SHOW tessel.last_read_timestamp")] = sums
			f.Restart(name)
		}
		stopTransfers()
		stopChurn()
		for timestamp, sums := range expected {
			c.Run(formatCall("restore_backup", formatTime(timestamp), "into_schema => 'past'"))
			c.RequireResult(fmt.Sprintf(sumAccounts, "past."), sums)
			c.Run("DROP SCHEMA past CASCADE")
		}
	})
}

func TestStoresWriteLargePiecesAndRestoreReplaysThemInWindows(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4, MaxFanOut: 2, BackupVolume: volume})
		c := f.First
		c.Run(harness.WideAccounts + "; CALL tessel.scatter('accounts')")
		c.Run(formatCall("start_continuous_backup"))
		const roundCount = 3
		for round := range roundCount {
			c.Run(fmt.Sprintf("UPDATE accounts SET balance = balance + id %% 7, note = repeat('%d', 1500); DELETE FROM accounts WHERE id %% 10 = %[1]d", round))
			time.Sleep(2 * timeouts.BackupPieceInterval)
		}
		fileCount := len(selectPaths(listFiles(t, volume, harness.BackupPath), "/changes-"))
		require.GreaterOrEqual(t, fileCount, 2*roundCount)
		require.LessOrEqual(t, fileCount, 3*roundCount)
		c.Run("SET tessel.query_memory_limit = '1MB'")
		c.Run(formatCall("restore_backup", "into_schema => 'past'"))
		c.Run("RESET tessel.query_memory_limit; CALL tessel.verify_replicas(false)")
		require.Equal(t, dumpSchema(c, "public"), dumpSchema(c, "past"))
	})
}

func TestRestoreRefusesEachMissingOrDamagedFile(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		c := volume.StartCluster(t, 1).First
		c.Run(harness.AccountsSchema)
		beforeStart := c.Run("SELECT now()")
		c.Run(formatCall("start_continuous_backup"))
		for range 3 {
			c.Run("UPDATE accounts SET balance = balance + 1")
			time.Sleep(timeouts.BackupPieceInterval)
		}
		c.Run("CALL tessel.stop_continuous_backup()")
		restore, paths := formatCall("restore_backup", "into_schema => 'past'"), listFiles(t, volume, harness.BackupPath)
		// The first piece ends at the full backup.
		unneeded := []string{selectPaths(paths, "/owner-")[0], selectPaths(paths, "/epochs/")[0], selectPaths(paths, "/piece-")[0]}
		require.Len(t, selectPaths(paths, "/changes-"), 3)
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(unneeded, path) }) {
			for _, edit := range []func([]byte) []byte{
				func([]byte) []byte { return nil },
				func(content []byte) []byte { return content[:len(content)/2] },
				func(content []byte) []byte { content[len(content)-5] ^= 1; return content },
			} {
				undo := editFile(volume, t, strings.TrimPrefix(path, harness.BackupPath+"/"), edit)
				c.RequireError(harness.CheckBackup, sqlerror.DataCorrupted)
				c.RequireError(restore, sqlerror.DataCorrupted)
				undo()
			}
		}
		for _, text := range []string{beforeStart, c.Run("SELECT now()"), "2999-01-01", "no time"} {
			c.RequireError(formatCall("check_backup", formatTime(text)), sqlerror.InvalidParameterValue)
		}
		for _, column := range []string{"covered_from", "covered_until"} {
			c.Run(formatCall("check_backup", formatTime(c.Run("SELECT "+column+" FROM tessel.continuous_backup"))))
		}
		c.Run(restore)
		c.RequireResult("SELECT sum(balance) FROM past.accounts", "309")
	})
}

func TestContinuousBackupCatchesUpOrFailsBeyondItsLimit(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := volume.StartCluster(t, 1)
		c, start := f.First, formatCall("start_continuous_backup", "max_lag => '40s'")
		c.Run(harness.AccountsSchema)
		c.Run(start)
		// runOutage returns a time at which the location is absent, and all balances are one higher than before.
		runOutage := func(duration time.Duration) string {
			require.NoError(t, volume.Rename(harness.BackupPath, "/backups/moved"))
			c.Run("UPDATE accounts SET balance = balance + 1")
			outageTime := c.Run("SELECT now()")
			c.Run("UPDATE accounts SET balance = balance + 1")
			time.Sleep(duration)
			c.RequireResult("SELECT error LIKE '%is missing%' FROM tessel.continuous_backup", "t")
			require.NoError(t, volume.Rename("/backups/moved", harness.BackupPath))
			time.Sleep(3 * time.Second)
			return outageTime
		}
		coveredTime := runOutage(30 * time.Second)
		c.RequireResult("SELECT state, lag < '5s', error FROM tessel.continuous_backup", "running|t|NULL")
		lostTime := runOutage(time.Minute)
		c.RequireResult("SELECT state, error LIKE 'the changes after % are lost%' FROM tessel.continuous_backup", "failed|t")
		f.WaitUntil("both gateways report the failure", func() bool { return f.SumGauge("tessel_backup_failed") == 2 })

		c.Run(start)
		c.RequireError(formatCall("check_backup", formatTime(lostTime)), sqlerror.DataCorrupted)
		c.Run(formatCall("restore_backup", formatTime(coveredTime), "into_schema => 'covered'"))
		c.Run(formatCall("restore_backup", "into_schema => 'latest'"))
		c.RequireResult("SELECT (SELECT sum(balance) FROM covered.accounts), (SELECT sum(balance) FROM latest.accounts)", "303|312")
		f.WaitUntil("no gateway reports a failure", func() bool { return f.SumGauge("tessel_backup_failed") == 0 })
	})
}

func TestExpiryKeepsWhatLaterTimesNeed(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		c := volume.StartCluster(t, 1).First
		c.Run(harness.AccountsSchema)
		c.Run(formatCall("start_continuous_backup", "full_interval => '10s'", "keep => '30s'"))
		var times []string
		for range 12 {
			c.Run("UPDATE accounts SET balance = balance + 1")
			times = append(times, c.Run("SELECT now()"))
			time.Sleep(5 * time.Second)
		}
		c.RequireResult("SELECT now() - covered_from BETWEEN '30s' AND '55s' FROM tessel.continuous_backup", "t")
		c.RequireError(formatCall("check_backup", formatTime(times[0])), sqlerror.InvalidParameterValue)
		c.Run(formatCall("check_backup", formatTime(times[6])))

		c.RequireError(formatCall("expire_backup"), sqlerror.InvalidParameterValue)
		c.Run(formatCall("expire_backup", "before => '"+times[10]+"'"))
		c.RequireError(formatCall("check_backup", formatTime(times[6])), sqlerror.InvalidParameterValue)
		c.Run(formatCall("restore_backup", formatTime(times[10]), "into_schema => 'past'"))
		c.RequireResult("SELECT sum(balance) FROM past.accounts", "333")
		require.LessOrEqual(t, len(selectPaths(listFiles(t, volume, harness.BackupPath), "/piece-")), 12)
		c.Run(formatCall("check_backup", formatTime(c.Run("SELECT covered_from FROM tessel.continuous_backup"))))
	})
}

func TestContinuousBackupRefusesBadLocationsAndKeepsSecrets(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f, other := volume.StartCluster(t, 1), volume.StartCluster(t, 1)
		c := f.First
		c.Run(harness.AccountsSchema + "; CREATE USER ann PASSWORD 'secret'")
		c.RequireError("CALL tessel.stop_continuous_backup()", sqlerror.UndefinedObject)
		for _, option := range []string{"keep => '1s'", "keep => '14'", "keep => '1 day 14'", "max_lag => '24'", "full_interval => '12'"} {
			c.RequireError(formatCall("start_continuous_backup", option), sqlerror.InvalidParameterValue)
		}
		// Only /backups is shared.
		c.RequireError("CALL tessel.start_continuous_backup('/local', '', '', '')", sqlerror.IOError)
		c.RequireResult("SELECT state FROM tessel.continuous_backup", "stopped")

		c.Run("CALL tessel.start_continuous_backup('" + harness.BackupPath + "', 'hidden-id', 'hidden-key', 'hidden-token')")
		c.Run("CREATE SUBSCRIPTION ledger CONNECTION 'host=publisher password=hidden' PUBLICATION ledger WITH (connect = false)")
		c.RequireError("CALL tessel.start_continuous_backup('/backups/second', '', '', '')", sqlerror.ObjectInUse)
		other.First.RequireError(formatCall("start_continuous_backup"), sqlerror.ObjectInUse)
		ann := f.ConnectAs("ann")
		ann.RequireResult("SELECT state, location FROM tessel.continuous_backup", "running|NULL")
		ann.RequireError("CALL tessel.stop_continuous_backup()", sqlerror.InsufficientPrivilege)
		require.NotContains(t, c.Run("TABLE tessel.continuous_backup"), "hidden")
		c.Run("CALL tessel.stop_continuous_backup()")
		for _, path := range listFiles(t, volume, harness.BackupPath) {
			require.NotContains(t, decodeFile(t, volume, path), "hidden", path)
		}
	})
}

// decodeFile returns the uncompressed content of a data file, or that of a piece with its changes of the catalog.
func decodeFile(t *testing.T, volume *harness.BackupVolume, path string) string {
	content := harness.ReadFile(t, volume, path)
	if strings.Contains(path, "/piece-") {
		var envelope struct{ Content archive.Piece }
		require.NoError(t, json.Unmarshal(content, &envelope))
		return string(content) + string(envelope.Content.Catalog)
	} else if !strings.HasSuffix(path, ".zst") {
		return string(content)
	}
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	decoded, err := decoder.DecodeAll(content, nil)
	require.NoError(t, err)
	return string(decoded)
}
