package timetravel_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

func TestNamedSnapshotsSurviveCollectionAndChurn(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		const digest = "SELECT count(*), sum(balance), md5(string_agg(id || ':' || balance, ',' ORDER BY id)), (SELECT balance FROM accounts WHERE id = 2) FROM accounts"
		f.First.Run("INSERT INTO accounts SELECT id, id FROM generate_series(4, 2000) id; CREATE INDEX ON accounts (balance)")
		var expected []string
		for day := range 6 {
			f.First.Run(fmt.Sprintf("UPDATE accounts SET balance = balance * 2 WHERE id %% 3 = %d; DELETE FROM accounts WHERE id > 3 AND id %% 7 = %d", day%3, day%2))
			f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT id, %d FROM generate_series(4, 2000) id WHERE id %% 7 = %d ON CONFLICT DO NOTHING", day, (day+1)%2))
			f.First.Run("CALL tessel.split_at('accounts', '" + strconv.Itoa(100+300*day) + "')")
			// The snapshot is taken while a committed and an undecided transaction have locks.
			f.First.Run("SET tessel.commit_fault = abandon_after_primary; UPDATE accounts SET balance = balance + 1 WHERE id % 100 = 2")
			f.First.RequireError("SET tessel.commit_fault = abandon_before_primary; UPDATE accounts SET balance = 0 WHERE id % 100 = 3", sqlerror.TransactionRollback)
			f.First.Run("RESET tessel.commit_fault")
			expected = append(expected, f.First.Run(digest))
			f.First.Run(fmt.Sprintf("CALL tessel.create_snapshot('day %d')", day))
			f.First.Run("UPDATE accounts SET balance = balance + 5 WHERE id = 2")
			time.Sleep(harness.CollectionTime)

			regionID := f.First.Run("SELECT region_id FROM tessel.regions WHERE table_name = 'accounts' LIMIT 1")
			f.First.Run("CALL tessel.move_region(" + regionID + ")")
			if day%2 == 1 {
				f.First.Run("CALL tessel.merge_region(" + regionID + ")")
			}
			for _, name := range [][]string{f.ListNames("store"), f.ListNames("meta"), {"gateway-2"}}[day%3] {
				f.Stop(name)
				f.Restart(name)
			}
			reader := harness.Client{Conn: f.Connect("gateway-2"), T: t}
			for day, digestRow := range expected {
				for _, options := range []string{"tessel.use_segments = on", "tessel.replica_read = follower", "tessel.use_segments = off"} {
					reader.RequireResult(fmt.Sprintf("SET tessel.read_timestamp = 'snapshot:day %d'; SET %s; %s", day, options, digest), digestRow)
				}
			}
		}
		require.Greater(t, f.SumCounters()["tessel_store_collected_records_total"], 0.0)
		f.First.Run("CALL tessel.verify_replicas(false)")
	})
}

func TestNamedSnapshotKeepsOnlyItsVersions(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		const rowBytes, rowCount = 1000, 1000
		// A split only estimates the sizes of its parts, so a table gets its region while it is empty.
		createTable := func(name string) {
			f.First.Run("CREATE TABLE " + name + " (id int PRIMARY KEY, body text)")
			f.First.Run("CALL tessel.split_at_keys('" + name + "', ARRAY['0', '9999'])")
		}
		createTable("notes")
		f.First.Run(fmt.Sprintf("INSERT INTO notes SELECT id, repeat('a', %d) FROM generate_series(1, %d) id", rowBytes, rowCount))
		requireCopyCount := func(expected float64) {
			t.Helper()
			time.Sleep(2 * time.Minute)
			sizeBytes, err := strconv.ParseFloat(f.First.Run("SELECT sum(size_bytes) FROM tessel.regions"), 64)
			require.NoError(t, err)
			require.InDelta(t, expected, sizeBytes/(rowBytes*rowCount), 0.5)
		}
		f.First.Run("CALL tessel.create_snapshot('close')")
		createTable("staging")
		f.First.Run("INSERT INTO staging SELECT * FROM notes")
		for _, letter := range "bcdef" {
			f.First.Run(fmt.Sprintf("UPDATE notes SET body = repeat('%c', %d)", letter, rowBytes))
		}
		betweenTS := f.First.Run("SHOW tessel.last_read_timestamp")
		f.First.Run("DROP TABLE staging")
		requireCopyCount(2)
		f.Second.RequireError("SET tessel.read_timestamp = "+betweenTS, sqlerror.SnapshotTooOld)
		f.Second.RequireResult(harness.UseClose+"SELECT count(*) FROM notes WHERE body LIKE 'a%'", strconv.Itoa(rowCount))

		f.First.Run("CALL tessel.drop_snapshot('close')")
		requireCopyCount(1)
		f.Second.RequireError("SELECT count(*) FROM notes", sqlerror.SnapshotTooOld)

		f.First.Run("CALL tessel.create_snapshot('close'); TRUNCATE notes")
		requireCopyCount(1)
		f.First.Run("CALL tessel.drop_snapshot('close')")
		requireCopyCount(0)
	})
}

func TestNamedSnapshotHasTheSchemaOfItsTime(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f, target := volume.StartCluster(t, 3), volume.StartCluster(t, 1)
		f.First.Run(harness.AccountsSchema + "; CREATE TABLE dropped AS SELECT 7 AS id; CREATE TABLE truncated AS SELECT 8 AS id; CREATE VIEW total AS SELECT sum(balance) FROM accounts")
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run("DROP VIEW total; DROP TABLE dropped; TRUNCATE truncated; UPDATE accounts SET balance = 0; DELETE FROM accounts WHERE id = 3")
		f.First.Run("ALTER TABLE accounts DROP COLUMN balance; CREATE TABLE later (id int)")
		time.Sleep(harness.CollectionTime)

		f.Second.RequireResult(harness.UseClose+harness.ListAccounts, harness.InitialRows)
		f.Second.RequireResult("SELECT * FROM dropped, truncated, total", "7|8|300")
		f.Second.RequireError("SELECT * FROM later", sqlerror.UndefinedTable)
		f.Second.Run(harness.CreateBackup)
		target.First.Run(harness.RestoreBackup)
		target.First.RequireResult("SELECT * FROM dropped, truncated, total", "7|8|300")

		config := f.NewConnConfig("gateway-2")
		config.RuntimeParams["tessel.read_timestamp"] = "snapshot:close"
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		harness.Client{Conn: connection, T: t}.RequireResult(harness.ListAccounts, harness.InitialRows)
		require.NoError(t, connection.Close(t.Context()))
	})
}

func TestNamedSnapshotProcedures(t *testing.T) {
	harness.RunWithShortRetention(t, func(_ *testing.T, f harness.Fixture) {
		commitTS := f.First.Run("SHOW tessel.last_commit_timestamp")
		f.First.Run(harness.AddToBalance)
		f.Second.Run("SET tessel.read_timestamp = " + commitTS + "; CALL tessel.create_snapshot('close')")
		f.First.RequireResult("SELECT name, read_timestamp, now() - read_time BETWEEN '0s' AND '2s' FROM tessel.snapshots", "close|"+commitTS+"|t")
		time.Sleep(harness.CollectionTime)
		f.Second.RequireResult(harness.ListAccounts, harness.InitialRows)
		f.Second.RequireError("CALL tessel.create_snapshot('late')", sqlerror.SnapshotTooOld)
		f.Second.Run(harness.UsePresent)

		f.First.RequireError("CALL tessel.create_snapshot('close')", sqlerror.DuplicateObject)
		f.First.RequireError("CALL tessel.create_snapshot('')", sqlerror.InvalidParameterValue)
		f.First.RequireError("CALL tessel.create_snapshot('"+strings.Repeat("x", 64)+"')", sqlerror.InvalidParameterValue)
		f.First.RequireError("CALL tessel.drop_snapshot('missing')", sqlerror.UndefinedObject)
		f.First.RequireError("SET tessel.read_timestamp = 'snapshot:missing'", sqlerror.UndefinedObject)
		for i := range protocol.MaxSnapshotCount - 1 {
			f.First.Run(fmt.Sprintf("CALL tessel.create_snapshot('%d')", i))
		}
		f.First.RequireError("CALL tessel.create_snapshot('excess')", sqlerror.ProgramLimitExceeded)
		f.First.Run("CALL tessel.drop_snapshot('0'); CALL tessel.create_snapshot('excess')")
	})
}

func TestNamedSnapshotPrivileges(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE ROLE ann LOGIN; CREATE TABLE salaries AS SELECT 1 AS id; CREATE TABLE dropped AS SELECT 2 AS id;
			CREATE VIEW first_salary AS SELECT id FROM salaries WHERE id = 1; GRANT SELECT ON accounts, dropped, first_salary TO ann`)
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run(harness.AddToBalance)
		time.Sleep(harness.CollectionTime)
		ann := f.ConnectAs("ann")
		ann.RequireError("CALL tessel.create_snapshot('mine')", sqlerror.InsufficientPrivilege)
		ann.RequireError("CALL tessel.drop_snapshot('close')", sqlerror.InsufficientPrivilege)
		ann.RequireResult(harness.UseClose+harness.ListAccounts, harness.InitialRows)
		ann.RequireResult("SELECT * FROM first_salary, dropped", "1|2")
		// A grant after the snapshot exposes nothing in it, and a revocation or a drop applies at once.
		f.First.Run("GRANT SELECT ON salaries TO ann; REVOKE SELECT ON accounts FROM ann; DROP TABLE dropped")
		for _, table := range []string{"salaries", "accounts", "dropped"} {
			ann.RequireError("SELECT * FROM "+table, sqlerror.InsufficientPrivilege)
		}
	})
}

func TestVerifyRepairsReplicaWithoutVersionOfNamedSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, Retention: harness.ShortRetention})
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, note text)")
		f.First.Run("INSERT INTO notes VALUES (1, 'original')")
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run("UPDATE notes SET note = 'updated'")
		time.Sleep(harness.CollectionTime)
		f.DamageRows("store-2", "")
		f.RepairDisputedRegion("store-1")
		f.TransferTableLeader("notes", "store-2")
		f.First.RequireResult(harness.UseClose+"SET tessel.replica_read = leader; SELECT note FROM notes WHERE id = 1", "original")
	})
}

func TestReadOfOldNamedSnapshotWaitsForNoHeartbeat(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CALL tessel.create_snapshot('close')")
		time.Sleep(harness.CollectionTime)
		f.Second.Run(harness.UseClose)
		start := time.Now()
		for range 10 {
			f.Second.RequireResult(harness.ListAccounts, harness.InitialRows)
		}
		require.Less(t, time.Since(start), timeouts.MinNodeHeartbeatInterval)
	})
}
