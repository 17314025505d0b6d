package distributor_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

const idSum = rowCount * (rowCount - 1) / 2

// runWithStores runs test on 9 stores in 3 zones, with the table items in 60 regions.
func runWithStores(t *testing.T, maxFanOut int, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, startFixture(t, testcluster.Options{StoreCount: 9, ZoneCount: 3, GatewayCount: 3, MaxFanOut: maxFanOut, RegionSize: 1 << 20}, 60))
	})
}

func (f *fixture) explain(sql string) string {
	rows, _ := f.conn.Query(f.t.Context(), "EXPLAIN ANALYZE "+sql) // CollectRows reports the error.
	lines, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(f.t, err)
	return strings.Join(lines, "\n")
}

func TestCoordinatorsCombineEachKindOfFragment(t *testing.T) {
	runWithStores(t, 1, func(t *testing.T, f *fixture) {
		f.exec("SET tessel.replica_read = 'leader'")
		require.Contains(t, f.explain("SELECT sum(id) FROM items"), "Requests to coordinators")
		for sql, expected := range map[string][]int64{
			"SELECT sum(id) FROM items":                                                               {idSum},
			"SELECT count(DISTINCT id % 7) FROM items":                                                {7},
			"SELECT avg(id)::bigint FROM items GROUP BY id % 2 ORDER BY 1":                            {299, 300},
			"SELECT id FROM items ORDER BY id % 100 DESC, id LIMIT 3 OFFSET 2":                        {299, 399, 499},
			"SELECT count(*) FROM (SELECT id FROM items LIMIT 25) limited":                            {25},
			"SELECT count(*) FROM items a JOIN (VALUES (1), (599)) b(id) USING (id)":                  {2},
			"SELECT count(*) FROM (SELECT 1 FROM items GROUP BY repeat(id::text || ',', 3000)) large": {rowCount},
		} {
			require.Equal(t, expected, f.requireIntegers(sql), sql)
		}
		// These rows take several pages of each coordinator.
		require.ElementsMatch(t, listIDs(), f.requireIntegers("SELECT id, repeat(label, 100000) FROM items"))
		_, err := f.queryIntegers("SELECT sum(1 / (id - 450)) FROM items")
		require.ErrorContains(t, err, "22012")
	})
}

func TestSmallScanOfLargeClusterUsesOneZone(t *testing.T) {
	runWithStores(t, 8, func(t *testing.T, f *fixture) {
		require.Contains(t, f.explain("SELECT sum(id) FROM items"), "Stores: 3 ")
		f.exec("SET tessel.replica_read = 'leader'")
		require.Contains(t, f.explain("SELECT sum(id) FROM items"), "Stores: 9 ")
	})
}

func TestScanSurvivesTheLossOfEachCoordinator(t *testing.T) {
	runWithStores(t, 1, func(t *testing.T, f *fixture) {
		for _, name := range f.ListNames("store") {
			f.Network.Block(name, gatewayName)
			for range 4 {
				require.Equal(t, []int64{idSum}, f.requireIntegers("SELECT sum(id) FROM items"))
			}
			f.Network.Heal()
			time.Sleep(time.Second)
		}
	})
}

// The times are virtual, so they count only messages and timeouts.
func TestScanDoesNotWaitForSlowStore(t *testing.T) {
	const slowDelay = 400 * time.Millisecond
	for name, maxFanOut := range map[string]int{"direct": 0, "tree": 1} {
		t.Run(name, func(t *testing.T) {
			runWithStores(t, maxFanOut, func(t *testing.T, f *fixture) {
				f.exec("SELECT count(*) FROM items")
				slow := f.GetStoreName(f.listRegions()[30].Leader)
				f.Network.SetDelay(func(from, to string) time.Duration {
					if from == slow && to == gatewayName {
						return slowDelay
					}
					return time.Millisecond
				})
				for range 20 {
					start := time.Now()
					require.Equal(t, []int64{idSum}, f.requireIntegers("SELECT sum(id) FROM items"))
					require.Less(t, time.Since(start), slowDelay)
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}

func TestStoresOfALargeExchangeRetainTheirOwnRows(t *testing.T) {
	runWithStores(t, 1, func(t *testing.T, f *fixture) {
		f.exec("SET tessel.replica_read = 'leader'") // One zone has too few stores.
		// The rows take several pages of each coordinator.
		const query = `SELECT sum(a.id + b.id) FROM (SELECT id, repeat(id::text || ',', 30000) AS payload FROM items) a
			FULL JOIN items b ON b.id = a.id + 0 WHERE a.payload IS DISTINCT FROM b.label`
		require.Equal(t, []int64{2 * idSum}, f.requireIntegers(query))
		require.Regexp(t, "by hash in ([4-9]|1[0-2]) tasks", f.explain(query), "more stores than the 3 coordinators must take part")
	})
}

func TestCoordinatorsDivideABroadcastOnTheFirstKeyColumn(t *testing.T) {
	runWithStores(t, 1, func(t *testing.T, f *fixture) {
		f.exec("UPDATE items SET label = md5(id::text)")
		f.exec("CREATE TABLE parts (item_id bigint, number bigint, PRIMARY KEY (item_id, number))")
		f.exec("INSERT INTO parts SELECT id, number FROM items, generate_series(1, 20) number")
		for id := 50; id < rowCount; id += 50 {
			f.exec(fmt.Sprintf("CALL tessel.split_at('parts', %d, 10)", id))
		}
		f.exec("CALL tessel.scatter('parts')")
		f.exec("ANALYZE")
		const query = "SELECT sum(id) FROM parts JOIN items ON id = item_id AND label <> number::text"
		require.Regexp(t, "(?s)Requests to coordinators.*Scan on parts.*Broadcast", f.explain(query))
		require.Equal(t, []int64{20 * idSum}, f.requireIntegers(query))
	})
}

// In a large cluster, a store connects only to its copyset and its owners.
func TestSmallExchangeOfALargeClusterConnectsNoStores(t *testing.T) {
	runWithStores(t, 1, func(t *testing.T, f *fixture) {
		f.exec("SET tessel.exchange_threshold = 1")
		const query = "SELECT count(*) FROM (SELECT FROM items GROUP BY id % 300) groups"
		require.Regexp(t, "by hash in [1-3] tasks", f.explain(query), "only the 3 gateways may run tasks")
		// The transaction's own write rules out coordinators.
		f.exec("BEGIN; UPDATE items SET label = 'y' WHERE id = 1")
		require.NotContains(t, f.explain(query), "Exchange: ")
		require.Equal(t, []int64{300}, f.requireIntegers(query))
	})
}
