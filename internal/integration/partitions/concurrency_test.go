package partitions_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const eventsSchema = `
	CREATE TABLE events (id int, day int, amount bigint NOT NULL DEFAULT 0, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
	CREATE INDEX ON events (day);
	CREATE TABLE old PARTITION OF events FOR VALUES FROM (0) TO (10);
	CREATE TABLE today PARTITION OF events FOR VALUES FROM (10) TO (20);
	INSERT INTO events VALUES (1, 1, 1), (2, 11, 2)`

const listEvents = "SELECT tableoid::regclass, id, day, amount FROM events ORDER BY id"

func runWithEvents(t *testing.T, test func(*testing.T, harness.Fixture)) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(eventsSchema)
		test(t, f)
	})
}

func connect(f harness.Fixture) harness.Client {
	return harness.Client{Conn: f.Connect("gateway-2"), T: f.First.T}
}

func TestChangeOfAPartitionStopsOnlyItsWriters(t *testing.T) {
	runWithEvents(t, func(t *testing.T, f harness.Fixture) {
		// This transaction could not be rerun.
		open := connect(f)
		open.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(amount) FROM events; INSERT INTO events VALUES (3, 12)")
		f.First.Run("BEGIN; DROP TABLE old; CREATE TABLE tomorrow PARTITION OF events FOR VALUES FROM (20) TO (30)")
		require.Equal(t, "INSERT 0 1", f.Second.Send("INSERT INTO events VALUES (4, 13)").GetResult())
		require.Equal(t, "UPDATE 1", f.Second.Send("UPDATE events SET amount = amount + 1 WHERE id = 2").GetResult())
		require.Equal(t, "error 23514", f.RunBesideLockHolder("INSERT INTO events VALUES (5, 5)"))
		open.RequireResult("SELECT count(*) FROM events", "3")
		open.RequireResult("COMMIT", "COMMIT")
		f.Second.Run("INSERT INTO events VALUES (6, 20)")
		f.Second.RequireResult(listEvents, "today|2|11|3\ntoday|3|12|0\ntoday|4|13|0\ntomorrow|6|20|0")
	})
}

func TestOpenWriterCannotCommitIntoADetachedPartition(t *testing.T) {
	for _, write := range []string{
		"INSERT INTO events VALUES (3, 3)", "UPDATE events SET amount = amount + 1 WHERE id = 1 AND day = 1",
		"UPDATE events SET day = 2 WHERE id = 2", "DELETE FROM events WHERE amount = 1", "SELECT FROM events WHERE id = 1 FOR UPDATE",
	} {
		t.Run(write, func(t *testing.T) {
			runWithEvents(t, func(_ *testing.T, f harness.Fixture) {
				f.Second.Run("BEGIN ISOLATION LEVEL REPEATABLE READ")
				f.Second.Run(write)
				f.First.Run("ALTER TABLE events DETACH PARTITION old")
				f.Second.RequireError("COMMIT", sqlerror.SerializationFailure)
				f.First.RequireResult("TABLE old; "+listEvents, "1|1|1\ntoday|2|11|2")
			})
		})
	}
}

func TestNewPartitionGetsTheRowOfAnOpenWriterOfTheDefault(t *testing.T) {
	runWithEvents(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE rest PARTITION OF events DEFAULT")
		f.Second.Run("BEGIN; INSERT INTO events VALUES (3, 25)")
		f.First.Run("CREATE TABLE tomorrow PARTITION OF events FOR VALUES FROM (20) TO (30)")
		f.Second.Run("COMMIT")
		f.First.RequireResult("SELECT tableoid::regclass FROM events WHERE id = 3", "tomorrow")

		// The validation follows the lock, also if the snapshot precedes it.
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts")
		f.Second.Run("INSERT INTO events VALUES (4, 35)")
		f.First.RequireError("CREATE TABLE later PARTITION OF events FOR VALUES FROM (30) TO (40)", sqlerror.CheckViolation)
		f.First.Run("ROLLBACK; ALTER TABLE events DETACH PARTITION old")
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts")
		f.Second.Run("INSERT INTO old VALUES (5, 99)")
		f.First.RequireError("ALTER TABLE events ATTACH PARTITION old FOR VALUES FROM (0) TO (10)", sqlerror.CheckViolation)
		f.First.Run("ROLLBACK; DELETE FROM old WHERE day = 99")
		f.First.Run("BEGIN; ALTER TABLE events ATTACH PARTITION old FOR VALUES FROM (0) TO (10)")
		require.Equal(t, "error 23514", f.RunBesideLockHolder("INSERT INTO old VALUES (5, 99)"))
	})
}

func TestConcurrentPartitionsNeverOverlapOrMissAChangeOfTheParent(t *testing.T) {
	for concurrent, expected := range map[string]string{
		"CREATE TABLE other PARTITION OF events FOR VALUES FROM (25) TO (35)":               "error 40001",
		"CREATE TABLE other PARTITION OF events DEFAULT; INSERT INTO events VALUES (3, 25)": "error 40001",
		"ALTER TABLE events ADD COLUMN note text":                                           "error 40001",
		"DROP TABLE events": "error 40001",
		"CREATE TABLE other PARTITION OF events FOR VALUES FROM (30) TO (40)": "COMMIT",
	} {
		t.Run(concurrent, func(t *testing.T) {
			runWithEvents(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE tomorrow PARTITION OF events FOR VALUES FROM (20) TO (30)")
				f.Second.Run(concurrent)
				require.Equal(t, expected, f.First.Send("COMMIT").GetResult())
			})
		})
	}
}

func TestCopyThroughTheParentBeforeADropLosesNoWrite(t *testing.T) {
	runWithEvents(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE archive (id int, day int, amount bigint)")
		f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO archive SELECT * FROM events WHERE day < 10")
		f.Second.Run("INSERT INTO events VALUES (3, 3)")
		f.First.Run("DROP TABLE old")
		f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
	})
}

func TestLockOnTheParentCoversItsPartitions(t *testing.T) {
	runWithEvents(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; LOCK TABLE events")
		require.Equal(t, "INSERT 0 1", f.RunBesideLockHolder("INSERT INTO today VALUES (3, 13)"))
		// A holder takes no row locks, so it locks each partition that it may write.
		f.First.Run("BEGIN; LOCK TABLE accounts; UPDATE events SET amount = amount * 10")
		require.Equal(t, "UPDATE 1", f.RunBesideLockHolder("UPDATE today SET amount = amount + 1 WHERE id = 2 AND day = 11"))
		f.First.RequireResult("SELECT amount FROM events WHERE id = 2", "21")
	})
}

func TestRowLocksAndRechecksThroughTheParent(t *testing.T) {
	for _, definition := range []string{"", "CREATE TABLE events (id int, day int, amount bigint) PARTITION BY RANGE (day); CREATE INDEX ON events (id);" +
		"CREATE TABLE old PARTITION OF events FOR VALUES FROM (0) TO (10); CREATE TABLE today (amount bigint, day int, id int);" +
		"ALTER TABLE events ATTACH PARTITION today FOR VALUES FROM (10) TO (20); INSERT INTO events VALUES (1, 1, 1), (2, 11, 2)"} {
		t.Run(fmt.Sprint("hidden key ", definition != ""), func(t *testing.T) {
			runWithEvents(t, func(t *testing.T, f harness.Fixture) {
				if definition != "" {
					f.First.Run("DROP TABLE events; " + definition)
				}
				f.First.Run("BEGIN; UPDATE today SET amount = 20")
				require.Equal(t, "UPDATE 2", f.RunBesideLockHolder("UPDATE events SET amount = amount + 1"))
				f.First.Run("BEGIN; UPDATE events SET amount = 30 WHERE id = 2")
				require.Equal(t, "SELECT 1\ntoday|30", f.RunBesideLockHolder("SELECT tableoid::regclass, amount FROM events WHERE day > 5 FOR UPDATE"))
				f.First.Run("BEGIN; SELECT FROM events WHERE id = 1 FOR UPDATE")
				f.Second.RequireResult("SELECT id FROM events FOR UPDATE SKIP LOCKED", "2")
				// The waiting statement is rerun, and finds the row in its new partition.
				f.First.Run("UPDATE events SET day = 15 WHERE id = 1")
				require.Equal(t, "UPDATE 1", f.RunBesideLockHolder("UPDATE events SET amount = amount + 1 WHERE id = 1"))
				f.First.RequireResult(listEvents, "today|1|15|3\ntoday|2|11|30")
			})
		})
	}
}

// Each change keeps the rows of events, so every snapshot has a sum of 0 and each row once, whatever partitions it has.
func TestReadersAndWritersBesideChangingPartitions(t *testing.T) {
	runWithEvents(t, func(t *testing.T, f harness.Fixture) {
		const rowCount, workerCount, roundCount = 40, 3, 4
		f.First.Run(fmt.Sprintf("CREATE TABLE rest PARTITION OF events DEFAULT; TRUNCATE events; INSERT INTO events SELECT i, i FROM generate_series(0, %d) i", rowCount-1))
		var isStopped atomic.Bool
		var workers sync.WaitGroup
		var transferCount atomic.Int64
		repeat := func(step func(client harness.Client, i int)) {
			client := connect(f)
			workers.Go(func() {
				for i := 0; !isStopped.Load(); i++ {
					step(client, i)
					time.Sleep(20 * time.Millisecond)
				}
			})
		}
		for worker := range workerCount {
			repeat(func(client harness.Client, i int) {
				const update = "UPDATE events SET amount = amount + %d WHERE id = %d AND day = %[2]d"
				source := (i*7 + worker) % (rowCount / 2)
				results, err := client.RunPipeline(fmt.Sprintf(update, -1, source), fmt.Sprintf(update, 1, rowCount-1-source))
				if assert.NoError(t, err) && assert.Equal(t, "UPDATE 1UPDATE 1", results[0].CommandTag.String()+results[1].CommandTag.String()) {
					transferCount.Add(1)
				}
			})
		}
		repeat(func(client harness.Client, _ int) {
			assert.Equal(t, fmt.Sprintf("SELECT 1\n%d|%[1]d|0|%[1]d", rowCount), <-client.Send(
				"SELECT count(*), count(DISTINCT id), sum(amount), (SELECT count(*) FROM (SELECT day FROM events ORDER BY day DESC LIMIT 100) d) FROM events"))
		})
		for range roundCount {
			for _, change := range []string{
				"ALTER TABLE events DETACH PARTITION old; INSERT INTO events SELECT id, day, amount FROM old; DROP TABLE old",
				`CREATE TABLE old (amount bigint NOT NULL, day int, id int, PRIMARY KEY (id, day)); LOCK TABLE rest;
				INSERT INTO old SELECT amount, day, id FROM rest WHERE day < 10; DELETE FROM rest WHERE day < 10;
				ALTER TABLE events ATTACH PARTITION old FOR VALUES FROM (0) TO (10)`,
				"CREATE TABLE future PARTITION OF events FOR VALUES FROM (100) TO (110)", "DROP TABLE future",
			} {
				f.First.Run(change)
				previousCount := transferCount.Load()
				f.WaitUntil("further transfers", func() bool { return transferCount.Load() > previousCount+workerCount || t.Failed() })
			}
		}
		isStopped.Store(true)
		workers.Wait()
		f.First.RequireResult("SELECT sum(amount) FROM events WHERE amount > 0", fmt.Sprint(transferCount.Load()))
		f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
	})
}
