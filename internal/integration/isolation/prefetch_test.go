package isolation_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/timeutil"
)

var syncMessage = &pgproto3.Sync{}

func createItems(f harness.Fixture, layout harness.Layout, rowCount int) {
	f.First.Run(layout.FormatCreateTable("items", "id int PRIMARY KEY, code int NOT NULL, batch int, amount int NOT NULL DEFAULT 0, UNIQUE (code, id)", "id") +
		fmt.Sprintf("; CREATE INDEX ON items (batch); INSERT INTO items SELECT i, i, i FROM generate_series(1, %d) i", rowCount))
	if layout == harness.PlainTable {
		f.First.Run("CREATE UNIQUE INDEX ON items (code)")
	}
}

// repeatPrepared returns a pipeline that runs sql with each number from first to last as its parameter.
func repeatPrepared(c harness.Client, sql string, first, last int) (messages harness.MessageList) {
	c.ListResponses(harness.NewExecution(sql, "0"), syncMessage) // The first execution of a text ends its queue.
	for i := first; i <= last; i++ {
		messages = append(messages, harness.NewExecution(sql, fmt.Sprint(i))...)
	}
	return messages
}

// sendPipeline runs messages and a Sync on another goroutine. The result has their responses.
func sendPipeline(c harness.Client, messages ...any) harness.PendingQuery {
	pending := make(harness.PendingQuery, 1)
	go func() { pending <- strings.Join(c.ListResponses(append(messages, syncMessage)...), ",") }()
	return pending
}

func repeatTag(tag string, count int) string {
	return strings.TrimSuffix(strings.Repeat(tag+",", count), ",")
}

func TestPipelinedAndBulkWritesShareRoundTrips(t *testing.T) {
	const rowCount, delay, maxRoundTripCount = 300, time.Millisecond, 120
	harness.RunInEachLayout(t, func(t *testing.T, f harness.Fixture, layout harness.Layout) {
		createItems(f, layout, rowCount)
		arbiter := map[bool]string{true: "(code)", false: "(code, id)"}[layout == harness.PlainTable]
		f.Network.SetDelay(func(string, string) time.Duration { return delay })
		requireFewRoundTrips := func(description string, run func()) {
			f.First.Run("BEGIN")
			start := time.Now()
			run()
			require.Less(t, int(time.Since(start)/(2*delay)), maxRoundTripCount, description)
			f.First.Run("ROLLBACK")
		}
		tags := map[string]string{
			"UPDATE items SET amount = 1 WHERE code = $1":        "UPDATE 1",
			"UPDATE items SET code = -code WHERE code = $1":      "UPDATE 1",
			"UPDATE items SET amount = 1 WHERE batch = $1":       "UPDATE 1",
			"UPDATE items SET code = -code WHERE id = $1":        "UPDATE 1",
			"UPDATE items SET amount = amount + 1 WHERE id = $1": "UPDATE 1",
			"DELETE FROM items WHERE code = $1":                  "DELETE 1",
			"INSERT INTO items SELECT $1::int, $1 WHERE $1 > 0 ON CONFLICT " + arbiter + " DO UPDATE SET code = -items.code": "INSERT 0 1",
		}
		if layout == harness.PlainTable {
			f.First.Run("CREATE SEQUENCE ids START 1000 CACHE 1000; SELECT nextval('ids')")
			tags["INSERT INTO items VALUES (nextval('ids'), $1) ON CONFLICT (code) DO UPDATE SET amount = 1"] = "INSERT 0 1"
		}
		for sql, tag := range tags {
			messages := repeatPrepared(f.First, sql, 1, rowCount)
			requireFewRoundTrips(sql, func() {
				require.Equal(t, repeatTag(tag, rowCount), strings.Join(f.First.ListResponses(messages, syncMessage), ","))
			})
		}
		for _, assignment := range []string{"amount = 1", "code = -items.code"} {
			sql := fmt.Sprintf("INSERT INTO items SELECT i, i FROM generate_series(1, %d) i ON CONFLICT %s DO UPDATE SET %s", rowCount, arbiter, assignment)
			requireFewRoundTrips(sql, func() { f.First.RequireResult(sql, fmt.Sprint("INSERT 0 ", rowCount)) })
		}
	})
}

func TestWaitingPipelineHoldsNoLaterRow(t *testing.T) {
	for name, sql := range map[string]string{
		"index":  "UPDATE items SET amount = amount * 2 WHERE code = $1",
		"key":    "UPDATE items SET amount = amount * 2 WHERE id = $1",
		"upsert": "INSERT INTO items SELECT -$1::int, $1 WHERE $1 > 0 ON CONFLICT (code) DO UPDATE SET amount = items.amount * 2",
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				createItems(f, harness.PlainTable, 40)
				messages := repeatPrepared(f.First, sql, 1, 41)
				f.Second.Run("BEGIN; UPDATE items SET amount = 1 WHERE id = 12")
				f.First.Run("BEGIN")
				pipeline := sendPipeline(f.First, messages)
				time.Sleep(100 * time.Millisecond) // Less than the time after which a prefetched lock ends by itself.
				f.Second.Run("SELECT FROM items WHERE id > 12 FOR UPDATE NOWAIT; UPDATE items SET amount = 1 WHERE id > 12; INSERT INTO items VALUES (41, 41, 41, 1); COMMIT")
				require.NotContains(t, pipeline.GetResult(), "error")
				f.First.Run("COMMIT")
				f.First.RequireResult("SELECT min(id), count(*), sum(amount) FROM items WHERE amount > 0", "12|30|60")
			})
		})
	}
}

func TestWaitingUpsertHoldsNoLaterRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createItems(f, harness.PlainTable, 40)
		f.Second.Run("BEGIN; UPDATE items SET amount = 1 WHERE id = 12")
		upsert := f.First.Send("INSERT INTO items SELECT -i, i FROM generate_series(1, 40) i ON CONFLICT (code) DO UPDATE SET amount = items.amount * 2")
		time.Sleep(100 * time.Millisecond)
		f.Second.Run("SELECT FROM items WHERE id > 12 FOR UPDATE NOWAIT; UPDATE items SET amount = 1 WHERE id > 12; DELETE FROM items WHERE id = 20; COMMIT")
		require.Equal(t, "INSERT 0 40", upsert.GetResult())
		f.First.RequireResult("SELECT min(id), count(*), sum(amount) FROM items", "-20|40|56")
	})
}

func TestPipelineKeepsOnlyTheLocksOfItsWrites(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createItems(f, harness.PlainTable, 40)
		const listFree = "SELECT count(*) FROM (SELECT FROM items FOR UPDATE SKIP LOCKED) s"
		even := repeatPrepared(f.First, "UPDATE items SET amount = 1 WHERE id = $1 AND batch % 2 = 0", 1, 20)
		failing := repeatPrepared(f.First, "UPDATE items SET amount = 1 / (code - 25) WHERE id = $1", 21, 40)
		f.First.Run("BEGIN")
		f.First.ListResponses(even, syncMessage)
		time.Sleep(50 * time.Millisecond) // A release is not awaited.
		f.Second.RequireResult(listFree, "30")
		f.First.Run("SAVEPOINT before_failure")
		require.Equal(t, repeatTag("UPDATE 1", 4)+",error 22012", strings.Join(f.First.ListResponses(failing, syncMessage), ","))
		f.First.Run("ROLLBACK TO before_failure")
		time.Sleep(50 * time.Millisecond)
		f.Second.RequireResult(listFree, "30")
	})
}

func TestPipelinedWriteAfterAWaitSeesTheHolder(t *testing.T) {
	for name, test := range map[string]struct{ lock, waitingStatement string }{
		"advisory lock": {"SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_xact_lock($1::int / 2)"},
		"partition":     {"LOCK TABLE items_high", "UPDATE items SET amount = 1 WHERE code = $1"},
	} {
		t.Run(name, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				createItems(f, harness.ParentTable, 10)
				waiting := repeatPrepared(f.First, test.waitingStatement, 2, 2)
				const update = "UPDATE items SET amount = 1 WHERE code = $1"
				earlier, later := repeatPrepared(f.First, update, -9, 1), repeatPrepared(f.First, update, 11, 20)
				f.Second.Run("BEGIN; " + test.lock + "; INSERT INTO items_high SELECT i, i FROM generate_series(11, 20) i")
				f.First.Run("BEGIN")
				pipeline := sendPipeline(f.First, earlier, waiting, later)
				require.Equal(t, harness.WaitingResult, pipeline.GetResult())
				f.Second.Run("COMMIT")
				require.Regexp(t, ","+repeatTag("UPDATE 1", 10)+"$", pipeline.GetResult())
			})
		})
	}
}

func TestConcurrentPipelinesLoseNoUpdate(t *testing.T) {
	const rowCount, clientCount, pipelineCount, pipelineLength = 120, 4, 12, 40
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		createItems(f, harness.PlainTable, rowCount)
		f.First.Run("CALL tessel.split_at('items', '60')")
		f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		writes := []string{
			"UPDATE items SET amount = 1 * amount + 1 WHERE code = $1", "UPDATE items SET amount = 1 * amount + 1 WHERE id = $1", "UPDATE items SET amount = amount + 1 WHERE batch = $1",
			"INSERT INTO items SELECT -$1::int, $1 WHERE $1 > 0 ON CONFLICT (code) DO UPDATE SET amount = items.amount + 1",
		}
		ctx, cancel := context.WithCancel(t.Context())
		var clients, disturber sync.WaitGroup
		disturber.Go(func() {
			for i := 0; timeutil.Sleep(ctx, 40*time.Millisecond); i++ {
				_, _ = f.Second.Exec(t.Context(), fmt.Sprintf("CALL tessel.transfer_leader(%d, 'store-%d')", f.ListRegions()[len(f.ListRegions())-1-i%4].ID, 1+i%3))
			}
		})
		commitCounts := make([]int, clientCount)
		for index := range clientCount {
			client, random := harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", 1+index%2)), T: t}, rand.New(rand.NewPCG(1, uint64(index)))
			for _, sql := range writes {
				repeatPrepared(client, sql, 1, 0)
			}
			clients.Go(func() {
				for range pipelineCount {
					var messages harness.MessageList
					// The rows ascend, so no two pipelines can deadlock.
					for i := range pipelineLength {
						messages = append(messages, harness.NewExecution(writes[random.IntN(len(writes))], fmt.Sprint(1+3*i+random.IntN(3)))...)
					}
					client.ListResponses(harness.NewQuery("BEGIN"))
					responses := strings.Join(client.ListResponses(messages, syncMessage), ",")
					assert.NotContains(t, responses, "error")
					if client.ListResponses(harness.NewQuery("COMMIT"))[0] == "COMMIT" {
						commitCounts[index]++
					}
				}
			})
		}
		clients.Wait()
		cancel()
		disturber.Wait()
		require.Equal(t, []int{pipelineCount, pipelineCount, pipelineCount, pipelineCount}, commitCounts)
		f.First.RequireResult("SELECT count(*), sum(amount) FROM items", fmt.Sprint(rowCount, "|", clientCount*pipelineCount*pipelineLength))
	})
}

func TestPrefetchOfLargeRowsLeavesNoLock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, note text); CALL tessel.split_at('items', '3'); CALL tessel.split_at('items', '5')")
		for id := 1; id <= 12; id++ {
			f.First.Run(fmt.Sprintf("INSERT INTO items VALUES (%[1]d, %[1]d, repeat('x', CASE WHEN %[1]d IN (2, 3) THEN 5000000 ELSE 1 END))", id))
		}
		// Only the region of the small rows is led by the slow store.
		const slowStore = "store-2"
		for _, regionID := range strings.Fields(f.First.Run("SELECT region_id FROM tessel.regions")) {
			f.First.Run(fmt.Sprintf("CALL tessel.transfer_leader(%s, 'store-1')", regionID))
		}
		for i, store := range []string{"store-3", slowStore} {
			regionID := f.First.Run(fmt.Sprintf("SELECT region_id FROM tessel.regions WHERE table_name = 'items' AND start_key = '(%d)'", 3+2*i))
			f.First.Run(fmt.Sprintf("CALL tessel.transfer_leader(%s, '%s')", regionID, store))
		}
		time.Sleep(time.Second)
		f.Second.Run("BEGIN; SELECT FROM items WHERE id = 1 FOR UPDATE")
		// The large rows exceed the memory of a prefetch while the grants of the small ones are on their way.
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if source == slowStore && destination == "gateway-1" {
				return 200 * time.Millisecond
			}
			return time.Millisecond
		})
		upsert := f.First.Send("INSERT INTO items SELECT -i, i FROM generate_series(1, 12) i ON CONFLICT (code) DO UPDATE SET note = ''")
		require.Equal(t, harness.WaitingResult, upsert.GetResult())
		f.Second.Run("SELECT FROM items FOR UPDATE NOWAIT; COMMIT")
		time.Sleep(10 * time.Second)
		require.Equal(t, "INSERT 0 12", upsert.GetResult())
	})
}
