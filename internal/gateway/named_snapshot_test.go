package gateway_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

const (
	useClose       = "SET tessel.read_timestamp = 'snapshot:close'; "
	usePresent     = "RESET tessel.read_timestamp; "
	listAccounts   = "SELECT id, balance FROM accounts ORDER BY id"
	initialRows    = "1|100\n2|100\n3|100"
	shortRetention = 2 * time.Second
	// collectionTime suffices for several rounds of garbage collection after shortRetention.
	collectionTime = 15 * time.Second
)

func runWithShortRetention(t *testing.T, test func(*testing.T, fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 4, Retention: shortRetention, AllowsCommitFaults: true})
		f.first.run(accountsSchema)
		test(t, f)
	})
}

func TestNamedSnapshotsSurviveCollectionAndChurn(t *testing.T) {
	runWithShortRetention(t, func(t *testing.T, f fixture) {
		const digest = "SELECT count(*), sum(balance), md5(string_agg(id || ':' || balance, ',' ORDER BY id)), (SELECT balance FROM accounts WHERE id = 2) FROM accounts"
		f.first.run("INSERT INTO accounts SELECT id, id FROM generate_series(4, 2000) id; CREATE INDEX ON accounts (balance)")
		var expected []string
		for day := range 6 {
			f.first.run(fmt.Sprintf("UPDATE accounts SET balance = balance * 2 WHERE id %% 3 = %d; DELETE FROM accounts WHERE id > 3 AND id %% 7 = %d", day%3, day%2))
			f.first.run(fmt.Sprintf("INSERT INTO accounts SELECT id, %d FROM generate_series(4, 2000) id WHERE id %% 7 = %d ON CONFLICT DO NOTHING", day, (day+1)%2))
			f.first.run("CALL tessel.split_at('accounts', '" + strconv.Itoa(100+300*day) + "')")
			// The snapshot is taken while a committed and an undecided transaction have locks.
			f.first.run("SET tessel.commit_fault = abandon_after_primary; UPDATE accounts SET balance = balance + 1 WHERE id % 100 = 2")
			f.first.requireError("SET tessel.commit_fault = abandon_before_primary; UPDATE accounts SET balance = 0 WHERE id % 100 = 3", sqlerror.TransactionRollback)
			f.first.run("RESET tessel.commit_fault")
			expected = append(expected, f.first.run(digest))
			f.first.run(fmt.Sprintf("CALL tessel.create_snapshot('day %d')", day))
			f.first.run("UPDATE accounts SET balance = balance + 5 WHERE id = 2")
			time.Sleep(collectionTime)

			regionID := f.first.run("SELECT region_id FROM tessel.regions WHERE table_name = 'accounts' LIMIT 1")
			f.first.run("CALL tessel.move_region(" + regionID + ")")
			if day%2 == 1 {
				f.first.run("CALL tessel.merge_region(" + regionID + ")")
			}
			for _, name := range [][]string{f.ListNames("store"), f.ListNames("meta"), {"gateway-2"}}[day%3] {
				f.Stop(name)
				f.Restart(name)
			}
			reader := client{f.Connect("gateway-2"), t}
			for day, digestRow := range expected {
				for _, options := range []string{"tessel.use_segments = on", "tessel.replica_read = follower", "tessel.use_segments = off"} {
					reader.requireResult(fmt.Sprintf("SET tessel.read_timestamp = 'snapshot:day %d'; SET %s; %s", day, options, digest), digestRow)
				}
			}
		}
		require.Greater(t, f.SumCounters()["tessel_store_collected_records_total"], 0.0)
		f.first.run("CALL tessel.verify_replicas(false)")
	})
}

func TestNamedSnapshotKeepsOnlyItsVersions(t *testing.T) {
	runWithShortRetention(t, func(t *testing.T, f fixture) {
		const rowBytes, rowCount = 1000, 1000
		// A split only estimates the sizes of its parts, so a table gets its region while it is empty.
		createTable := func(name string) {
			f.first.run("CREATE TABLE " + name + " (id int PRIMARY KEY, body text)")
			f.first.run("CALL tessel.split_at_keys('" + name + "', ARRAY['0', '9999'])")
		}
		createTable("notes")
		f.first.run(fmt.Sprintf("INSERT INTO notes SELECT id, repeat('a', %d) FROM generate_series(1, %d) id", rowBytes, rowCount))
		requireCopyCount := func(expected float64) {
			t.Helper()
			time.Sleep(2 * time.Minute)
			sizeBytes, err := strconv.ParseFloat(f.first.run("SELECT sum(size_bytes) FROM tessel.regions"), 64)
			require.NoError(t, err)
			require.InDelta(t, expected, sizeBytes/(rowBytes*rowCount), 0.5)
		}
		f.first.run("CALL tessel.create_snapshot('close')")
		createTable("staging")
		f.first.run("INSERT INTO staging SELECT * FROM notes")
		for _, letter := range "bcdef" {
			f.first.run(fmt.Sprintf("UPDATE notes SET body = repeat('%c', %d)", letter, rowBytes))
		}
		betweenTS := f.first.run("SHOW tessel.last_read_timestamp")
		f.first.run("DROP TABLE staging")
		requireCopyCount(2)
		f.second.requireError("SET tessel.read_timestamp = "+betweenTS, sqlerror.SnapshotTooOld)
		f.second.requireResult(useClose+"SELECT count(*) FROM notes WHERE body LIKE 'a%'", strconv.Itoa(rowCount))

		f.first.run("CALL tessel.drop_snapshot('close')")
		requireCopyCount(1)
		f.second.requireError("SELECT count(*) FROM notes", sqlerror.SnapshotTooOld)

		f.first.run("CALL tessel.create_snapshot('close'); TRUNCATE notes")
		requireCopyCount(1)
		f.first.run("CALL tessel.drop_snapshot('close')")
		requireCopyCount(0)
	})
}

func TestNamedSnapshotHasTheSchemaOfItsTime(t *testing.T) {
	runWithVolume(t, func(t *testing.T, volume *backupVolume) {
		f, target := volume.startCluster(t, 3), volume.startCluster(t, 1)
		f.first.run(accountsSchema + "; CREATE TABLE dropped AS SELECT 7 AS id; CREATE TABLE truncated AS SELECT 8 AS id; CREATE VIEW total AS SELECT sum(balance) FROM accounts")
		f.first.run("CALL tessel.create_snapshot('close')")
		f.first.run("DROP VIEW total; DROP TABLE dropped; TRUNCATE truncated; UPDATE accounts SET balance = 0; DELETE FROM accounts WHERE id = 3")
		f.first.run("ALTER TABLE accounts DROP COLUMN balance; CREATE TABLE later (id int)")
		time.Sleep(collectionTime)

		f.second.requireResult(useClose+listAccounts, initialRows)
		f.second.requireResult("SELECT * FROM dropped, truncated, total", "7|8|300")
		f.second.requireError("SELECT * FROM later", sqlerror.UndefinedTable)
		f.second.run(createBackup)
		target.first.run(restoreBackup)
		target.first.requireResult("SELECT * FROM dropped, truncated, total", "7|8|300")

		config := f.NewConnConfig("gateway-2")
		config.RuntimeParams["tessel.read_timestamp"] = "snapshot:close"
		connection, err := pgx.ConnectConfig(t.Context(), config)
		require.NoError(t, err)
		client{connection, t}.requireResult(listAccounts, initialRows)
		require.NoError(t, connection.Close(t.Context()))
	})
}

func TestNamedSnapshotProcedures(t *testing.T) {
	runWithShortRetention(t, func(_ *testing.T, f fixture) {
		commitTS := f.first.run("SHOW tessel.last_commit_timestamp")
		f.first.run(addToBalance)
		f.second.run("SET tessel.read_timestamp = " + commitTS + "; CALL tessel.create_snapshot('close')")
		f.first.requireResult("SELECT name, read_timestamp, now() - read_time BETWEEN '0s' AND '2s' FROM tessel.snapshots", "close|"+commitTS+"|t")
		time.Sleep(collectionTime)
		f.second.requireResult(listAccounts, initialRows)
		f.second.requireError("CALL tessel.create_snapshot('late')", sqlerror.SnapshotTooOld)
		f.second.run(usePresent)

		f.first.requireError("CALL tessel.create_snapshot('close')", sqlerror.DuplicateObject)
		f.first.requireError("CALL tessel.create_snapshot('')", sqlerror.InvalidParameterValue)
		f.first.requireError("CALL tessel.create_snapshot('"+strings.Repeat("x", 64)+"')", sqlerror.InvalidParameterValue)
		f.first.requireError("CALL tessel.drop_snapshot('missing')", sqlerror.UndefinedObject)
		f.first.requireError("SET tessel.read_timestamp = 'snapshot:missing'", sqlerror.UndefinedObject)
		for i := range protocol.MaxSnapshotCount - 1 {
			f.first.run(fmt.Sprintf("CALL tessel.create_snapshot('%d')", i))
		}
		f.first.requireError("CALL tessel.create_snapshot('excess')", sqlerror.ProgramLimitExceeded)
		f.first.run("CALL tessel.drop_snapshot('0'); CALL tessel.create_snapshot('excess')")
	})
}

func TestNamedSnapshotPrivileges(t *testing.T) {
	runWithShortRetention(t, func(t *testing.T, f fixture) {
		f.first.run(`CREATE ROLE ann LOGIN; CREATE TABLE salaries AS SELECT 1 AS id; CREATE TABLE dropped AS SELECT 2 AS id;
			CREATE VIEW first_salary AS SELECT id FROM salaries WHERE id = 1; GRANT SELECT ON accounts, dropped, first_salary TO ann`)
		f.first.run("CALL tessel.create_snapshot('close')")
		f.first.run(addToBalance)
		time.Sleep(collectionTime)
		ann := f.connectAs("ann")
		ann.requireError("CALL tessel.create_snapshot('mine')", sqlerror.InsufficientPrivilege)
		ann.requireError("CALL tessel.drop_snapshot('close')", sqlerror.InsufficientPrivilege)
		ann.requireResult(useClose+listAccounts, initialRows)
		ann.requireResult("SELECT * FROM first_salary, dropped", "1|2")
		// A grant after the snapshot exposes nothing in it, and a revocation or a drop applies at once.
		f.first.run("GRANT SELECT ON salaries TO ann; REVOKE SELECT ON accounts FROM ann; DROP TABLE dropped")
		for _, table := range []string{"salaries", "accounts", "dropped"} {
			ann.requireError("SELECT * FROM "+table, sqlerror.InsufficientPrivilege)
		}
	})
}

func TestVerifyRepairsReplicaWithoutVersionOfNamedSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 3, Retention: shortRetention})
		f.first.run("CREATE TABLE notes (id int PRIMARY KEY, note text)")
		f.first.run("INSERT INTO notes VALUES (1, 'original')")
		f.first.run("CALL tessel.create_snapshot('close')")
		f.first.run("UPDATE notes SET note = 'updated'")
		time.Sleep(collectionTime)
		f.damageRows("store-2", "")
		f.repairDisputedRegion("store-1")
		f.transferTableLeader("notes", "store-2")
		f.first.requireResult(useClose+"SET tessel.replica_read = leader; SELECT note FROM notes WHERE id = 1", "original")
	})
}

func TestReadOfOldNamedSnapshotWaitsForNoHeartbeat(t *testing.T) {
	runWithShortRetention(t, func(t *testing.T, f fixture) {
		f.first.run("CALL tessel.create_snapshot('close')")
		time.Sleep(collectionTime)
		f.second.run(useClose)
		start := time.Now()
		for range 10 {
			f.second.requireResult(listAccounts, initialRows)
		}
		require.Less(t, time.Since(start), timeouts.MinNodeHeartbeatInterval)
	})
}
