package distributor_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

// runWithCoordinators runs test on a cluster whose scans go through the owners.
func runWithCoordinators(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{StoreCount: 4, GatewayCount: 3, MaxFanOut: 1, AllowsCommitFaults: true}, 12)
		f.exec("SET tessel.replica_read = 'leader'")
		test(t, f)
	})
}

// leaveLocks runs two transactions whose locks stay for 2.5 s. Only the first has committed.
func (f *fixture) leaveLocks(committedSQL, undecidedSQL string) {
	writer := f.Connect("gateway-2")
	_, err := writer.Exec(f.t.Context(), "SET tessel.commit_fault = abandon_after_primary;"+committedSQL)
	require.NoError(f.t, err)
	_, err = writer.Exec(f.t.Context(), "SET tessel.commit_fault = abandon_before_primary;"+undecidedSQL)
	require.ErrorContains(f.t, err, "40000")
}

func TestCoordinatorsRunEachKindOfFragmentOnDeferredRows(t *testing.T) {
	runWithCoordinators(t, func(t *testing.T, f *fixture) {
		f.exec("DELETE FROM items WHERE id % 10 IN (1, 6)")
		f.exec("SELECT count(*) FROM items")
		time.Sleep(2 * time.Second) // The stores build their column segments.
		const changes = "UPDATE items SET label = %[2]q WHERE id %% 10 = %[1]d; INSERT INTO items SELECT i, %[2]q FROM generate_series(%[1]d + 1, 599, 10) i;" +
			"DELETE FROM items WHERE id %% 10 = %[1]d + 2"
		f.leaveLocks(fmt.Sprintf(changes, 0, 'c'), fmt.Sprintf(changes, 5, 'u'))

		require.Regexp(t, "Deferred rows: [1-9]", f.explain("SELECT count(*) FROM items"))
		for sql, expected := range map[string][]int64{
			"SELECT count(*) FROM items GROUP BY label ORDER BY label":                        {120, 360},
			"SELECT id FROM items WHERE id > 0 ORDER BY label, id % 599 DESC LIMIT 3":         {591, 590, 581},
			"SELECT count(*) FROM (SELECT FROM items WHERE label = 'c' LIMIT 110) limited":    {110},
			"SELECT count(*) FROM items JOIN (VALUES ('c'), ('u')) b(label) USING (label)":    {120},
			"SELECT count(1 / (ascii(label) - ascii('u'))) FROM items":                        {480},
			"SELECT count(*) FROM (SELECT FROM items GROUP BY repeat(id || ',', 3000)) large": {480},
		} {
			require.Equal(t, expected, f.requireIntegers(sql), sql)
		}
		// The output of a store's deferred rows exceeds a page.
		require.Len(t, f.requireIntegers("SELECT id, repeat(label, 600000) FROM items WHERE label = 'c'"), 120)
		_, err := f.queryIntegers("SELECT count(1 / (id - 591)) FROM items")
		require.ErrorContains(t, err, "22012")
		require.Regexp(t, "Deferred rows: [1-9]", f.explain("SELECT count(*) FROM items"), "the locks must have lasted")
	})
}

func TestCoordinatorsRunTheDeferredRowsOfPartitions(t *testing.T) {
	runWithCoordinators(t, func(t *testing.T, f *fixture) {
		f.exec("CREATE TABLE events (id bigint PRIMARY KEY, amount bigint) PARTITION BY RANGE (id)")
		for start := 0; start < rowCount; start += 50 {
			f.exec(fmt.Sprintf("CREATE TABLE events_%[1]d PARTITION OF events FOR VALUES FROM (%[1]d) TO (%[1]d + 50)", start))
			f.exec(fmt.Sprintf("CALL tessel.split_at('events_%[1]d', %[1]d); CALL tessel.scatter('events_%[1]d')", start))
		}
		f.exec("INSERT INTO events SELECT id, 1 FROM items")
		f.leaveLocks("UPDATE events SET amount = 2 WHERE id % 2 = 0", "UPDATE events SET amount = 100 WHERE id % 2 = 1")
		const query = "SELECT DISTINCT sum(amount) FROM events GROUP BY tableoid"
		require.Regexp(t, "Deferred rows: [1-9]", f.explain(query))
		require.Equal(t, []int64{75}, f.requireIntegers(query))
	})
}

func TestDeferredRowsCountOnceBesideCommits(t *testing.T) {
	runWithCoordinators(t, func(t *testing.T, f *fixture) {
		f.exec("CREATE TABLE entries (item_id bigint, number bigint, amount bigint, PRIMARY KEY (item_id, number))")
		for id := 50; id < rowCount; id += 50 {
			f.exec(fmt.Sprintf("CALL tessel.split_at('entries', %d)", id))
		}
		f.exec("CALL tessel.scatter('entries')")
		f.exec("SELECT count(*) FROM entries")
		time.Sleep(2 * time.Second)
		var writers sync.WaitGroup
		defer writers.Wait()
		for index := range 6 {
			writer := f.Connect(fmt.Sprint("gateway-", index%3+1))
			writers.Go(func() {
				for number := index; number < 180; number += 6 {
					_, err := writer.Exec(t.Context(), "INSERT INTO entries VALUES ($1, $3::bigint, $3), ($2, -1 - $3, -$3)", number*37%rowCount, number*91%rowCount+1, number)
					assert.NoError(t, err)
				}
			})
		}
		for count := int64(0); count < 360 && !t.Failed(); {
			values := f.requireIntegers("SELECT unnest(ARRAY[coalesce(sum(amount), 0)::bigint, count(*)]) FROM entries")
			require.Zero(t, values[0])
			require.GreaterOrEqual(t, values[1], count)
			count = values[1]
		}
	})
}
