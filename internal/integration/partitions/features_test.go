package partitions_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// createDays creates the table days with dayCount partitions of rowsPerDay rows.
func createDays(f harness.Fixture, dayCount, rowsPerDay int) {
	statements := []string{"CREATE TABLE days (account int, day int, id int, PRIMARY KEY (account, day, id)) PARTITION BY RANGE (day)"}
	for day := range dayCount {
		statements = append(statements, fmt.Sprintf("CREATE TABLE day_%d PARTITION OF days FOR VALUES FROM (%[1]d) TO (%d)", day, day+1))
	}
	f.First.Run(strings.Join(statements, "; "))
	f.First.Run(fmt.Sprintf("INSERT INTO days SELECT i %% 4, i / %d, i FROM generate_series(0, %d) i", rowsPerDay, dayCount*rowsPerDay-1))
}

func TestScanReadsOnlyNeededPartitionsWithOneRequestForEachStore(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createDays(f, 30, 40)
		f.First.Run("SET tessel.use_segments = off; ANALYZE days, accounts")
		for query, patterns := range map[string][]string{
			"SELECT account, sum(id) FROM days GROUP BY 1":                                    {"Partial Aggregate", "Partitions read: 30\n", "Requests: [123] "},
			"SELECT count(*) FROM days JOIN accounts ON accounts.id = account":                {`(?s)Partial Aggregate.*Join.*Scan on days`},
			"SELECT count(*) FROM days WHERE day >= (SELECT 28)":                              {"Partitions read: 2\n"},
			"SELECT count(*) FROM days WHERE day = 3 OR day > length(now()::date::text) + 17": {"Partitions read: 3\n"},
			"SELECT * FROM days WHERE account = 1 AND day IN (4, 5, 99) AND id = 161":         {"Get on days"},
			"SELECT * FROM days WHERE account = 1 ORDER BY day DESC, id DESC LIMIT 3":         {"Partitions read: 8\n", `row store: [3-9]\b`},
			"SELECT * FROM days WHERE account = 1 ORDER BY day DESC, id DESC LIMIT 20":        {"Partitions read: 24\n"},
			"SELECT * FROM days ORDER BY account LIMIT 2":                                     {"Partitions read: 30\n", `row store: 60\b`},
		} {
			explained := f.First.Run("EXPLAIN ANALYZE " + query)
			for _, pattern := range patterns {
				require.Regexp(t, pattern, explained, query)
			}
		}
	})
}

func TestAnalyzeSamplesAllPartitions(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		createDays(f, 5, 40)
		f.First.Run("ANALYZE days")
		f.First.RequireResult("SELECT tablename, n_distinct FROM pg_stats WHERE attname = 'day' AND tablename IN ('days', 'day_0') ORDER BY 1", "day_0|1\ndays|5")
	})
}

func TestImportRoutesItsRows(t *testing.T) {
	runWithEvents(t, func(t *testing.T, f harness.Fixture) {
		var data strings.Builder
		for id := 10; id < 5000; id++ {
			fmt.Fprintf(&data, "%d\t%d\t1\n", id, id%20)
		}
		f.First.Run("SET tessel.staging_threshold = '64kB'")
		for _, lastLine := range []string{"1\t1\t0\n", "5000\t20\t0\n"} {
			responses := f.First.ListResponses(harness.NewQuery("COPY events FROM STDIN"), &pgproto3.CopyData{Data: []byte(data.String() + lastLine)}, &pgproto3.CopyDone{})
			require.Regexp(t, "23505|23514", responses[len(responses)-1])
		}
		f.First.CopyInto("COPY events FROM STDIN", []byte(data.String()))
		f.First.Run("INSERT INTO events SELECT id + 10000, 19 - day FROM events")
		f.First.RequireResult("SELECT tableoid::regclass::text, count(*), min(day), max(day) FROM events GROUP BY 1 ORDER BY 1", "old|4992|0|9\ntoday|4992|10|19")
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}

func TestPrivilegesOfTheNamedTableApply(t *testing.T) {
	runWithEvents(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE ROLE clerk LOGIN; GRANT ALL ON events TO clerk; GRANT CREATE ON SCHEMA public TO clerk")
		clerk := f.ConnectAs("clerk")
		clerk.Run("INSERT INTO events VALUES (3, 3); UPDATE events SET day = 12 WHERE id = 3; SELECT FROM events FOR UPDATE")
		clerk.Run("CREATE TABLE own (id int, day int, amount bigint NOT NULL, PRIMARY KEY (id, day)); CREATE TABLE own_parent (id int, day int) PARTITION BY RANGE (day)")
		clerk.RequireDenied("TABLE old", "DELETE FROM today", "DROP TABLE old", "ALTER TABLE events DETACH PARTITION old",
			"CREATE TABLE more PARTITION OF events DEFAULT", "ALTER TABLE events ATTACH PARTITION own DEFAULT", "ALTER TABLE own_parent ATTACH PARTITION accounts DEFAULT")
		clerk.RequireError("INSERT INTO events VALUES (4, 99)", sqlerror.CheckViolation)
		clerk.Run("TRUNCATE events")
	})
}

func TestSnapshotsAndBackupsKeepTheirPartitions(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		const expected = "old|1|1|1\ntoday|2|11|2"
		f := volume.StartCluster(t, 3)
		f.First.Run(eventsSchema)
		f.First.Run("CALL tessel.create_snapshot('close')")
		f.First.Run(harness.CreateBackup)
		f.First.Run("DROP TABLE old; ALTER TABLE events DETACH PARTITION today")
		time.Sleep(harness.CollectionTime)
		f.Second.Run(harness.UseClose)
		f.Second.RequireResult(listEvents, expected)
		f.First.Run("CREATE TABLE copied WITH (snapshot = 'close') AS SELECT * FROM events WHERE day < 10")
		f.First.RequireResult("TABLE copied", "1|1|1")

		f.First.Run("DROP TABLE events, today")
		f.First.Run(harness.RestoreBackup)
		f.First.RequireResult(listEvents, expected)
		f.First.Run("UPDATE events SET day = 12 WHERE id = 1")
		f.First.RequireResult("SELECT id FROM today WHERE day = 12", "1")
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}
