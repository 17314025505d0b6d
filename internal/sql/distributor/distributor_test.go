package distributor_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
)

const (
	rowCount    = 600
	regionCount = 6
	gatewayName = "gateway-1"
)

type fixture struct {
	*testcluster.Cluster
	t    *testing.T
	conn *pgx.Conn
}

// runWithTable runs test on the table items, which has the IDs 0 to rowCount-1 in regionCount regions.
func runWithTable(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, startFixture(t, testcluster.Options{StoreCount: 4, GatewayCount: 1}, regionCount))
	})
}

// startFixture starts a cluster with the table items in splitCount regions.
func startFixture(t *testing.T, options testcluster.Options, splitCount int) *fixture {
	cluster := testcluster.Start(t, options)
	cluster.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
	f := &fixture{Cluster: cluster, t: t, conn: cluster.Connect(gatewayName)}
	f.exec("CREATE TABLE items (id bigint PRIMARY KEY, label text NOT NULL)")
	f.exec(fmt.Sprintf("INSERT INTO items SELECT i, 'x' FROM generate_series(0, %d) i", rowCount-1))
	for id := 0; id < rowCount; id += rowCount / splitCount {
		f.exec(fmt.Sprintf("CALL tessel.split_at('items', %d)", id))
	}
	f.exec("CALL tessel.scatter('items')")
	time.Sleep(2 * time.Second) // The scheduler finishes its own moves.
	require.Len(t, f.listRegions(), splitCount)
	return f
}

func (f *fixture) exec(sql string) {
	_, err := f.conn.Exec(f.t.Context(), sql)
	require.NoError(f.t, err, sql)
}

func (f *fixture) queryIntegers(sql string) ([]int64, error) {
	rows, _ := f.conn.Query(f.t.Context(), sql, pgx.QueryExecModeSimpleProtocol) // CollectRows reports the error.
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (value int64, err error) {
		destinations := make([]any, len(row.RawValues()))
		destinations[0] = &value
		return value, row.Scan(destinations...)
	})
}

func (f *fixture) requireIntegers(sql string) []int64 {
	values, err := f.queryIntegers(sql)
	require.NoError(f.t, err, sql)
	return values
}

// listRegions returns the regions that hold rows of items.
func (f *fixture) listRegions() []*routing.Region {
	return slices.DeleteFunc(f.ListRegions(), func(region *routing.Region) bool { return len(region.Span.Start) <= keys.TablePrefixLength })
}

func listIDs() (ids []int64) {
	for id := range int64(rowCount) {
		ids = append(ids, id)
	}
	return ids
}

// Each result row has 100 kB, so a region takes several pages, and the scan is under way when the regions change.
func TestPagedScanDeliversEachRowOnceAcrossChanges(t *testing.T) {
	changes := map[string]func(*fixture){
		"merge": func(f *fixture) {
			for range regionCount - 1 {
				require.NoError(f.t, f.Meta.MergeRegion(f.t.Context(), f.listRegions()[0].ID))
			}
		},
		"split and move": func(f *fixture) {
			for _, region := range f.listRegions() {
				require.NoError(f.t, f.Meta.SplitRegion(f.t.Context(), region.ID))
				for range 3 {
					require.NoError(f.t, f.Meta.MoveRegion(f.t.Context(), region.ID))
				}
			}
		},
		"crash": func(f *fixture) { f.Crash(f.GetStoreName(f.listRegions()[regionCount/2].Leader)) },
	}
	for name, change := range changes {
		for _, order := range []string{"", "ORDER BY id", "ORDER BY id DESC"} {
			t.Run(name+" "+order, func(t *testing.T) {
				runWithTable(t, func(t *testing.T, f *fixture) {
					f.exec("BEGIN; DECLARE c CURSOR FOR SELECT id, repeat(label, 100000) FROM items " + order)
					ids := f.requireIntegers("FETCH 150 FROM c")
					synctest.Wait()
					change(f)
					ids = append(ids, f.requireIntegers("FETCH ALL FROM c")...)
					switch order {
					case "":
						slices.Sort(ids)
					case "ORDER BY id DESC":
						slices.Reverse(ids)
					}
					require.Equal(t, listIDs(), ids)
				})
			})
		}
	}
}

// One store leads all regions, so it fails after it has delivered a page and before its last one.
func TestRetryOmitsPagesOfFailedStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{GatewayCount: 1}, regionCount)
		for _, region := range f.listRegions() {
			f.exec(fmt.Sprintf("CALL tessel.transfer_leader(%d, 'store-1')", region.ID))
		}
		time.Sleep(time.Second) // The gateway learns the new leaders.
		f.exec("BEGIN; DECLARE c CURSOR FOR SELECT id, repeat(label, 100000) FROM items")
		ids := f.requireIntegers("FETCH 1 FROM c")
		synctest.Wait()
		f.Crash("store-1")
		require.ElementsMatch(t, listIDs(), append(ids, f.requireIntegers("FETCH ALL FROM c")...))
	})
}

func TestPartialSumWithLostResponseCountsOnce(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.Network.Block(f.GetStoreName(f.listRegions()[0].Leader), gatewayName)
		// The held-back response arrives after the gateway has turned to another replica.
		time.AfterFunc(2*time.Second, f.Network.Heal)
		require.Equal(t, []int64{rowCount * (rowCount - 1) / 2}, f.requireIntegers("SELECT sum(id) FROM items"))
	})
}

func TestOrderedLimitWithStaleRoutes(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.exec("BEGIN; SELECT count(*) FROM items")
		f.Network.Partition(f.ListNames("meta"), []string{gatewayName})
		defer f.Network.Heal()
		// The gateway's route now leads to the lower child only.
		last := f.listRegions()[regionCount-1]
		require.NoError(t, f.Meta.SplitRegion(t.Context(), last.ID))
		f.WaitUntil("the upper child has left the parent's leader", func() bool {
			upper := f.listRegions()[regionCount]
			require.NoError(t, f.Meta.MoveRegion(t.Context(), upper.ID))
			return !slices.Contains(f.listRegions()[regionCount].Voters, last.Leader)
		})
		time.AfterFunc(time.Second, f.Network.Heal)
		require.Equal(t, []int64{rowCount - 2, rowCount - 3}, f.requireIntegers("SELECT id FROM items ORDER BY id DESC LIMIT 2 OFFSET 1"))
	})
}

func TestTimeoutIsAnErrorAndNotAShortResult(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		// Otherwise a hedge would complete the answer from the followers.
		f.exec("SET tessel.replica_read = 'leader'; SET statement_timeout = '200ms'; BEGIN; SELECT count(*) FROM items")
		f.Network.Block(gatewayName, f.GetStoreName(f.listRegions()[regionCount-1].Leader))
		defer f.Network.Heal()
		_, err := f.queryIntegers("SELECT count(*) FROM items")
		require.ErrorContains(t, err, "57014")
	})
}

func TestStoreErrorKeepsItsSQLState(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		_, err := f.queryIntegers("SELECT sum(1 / (id - 450)) FROM items")
		require.ErrorContains(t, err, "22012")
	})
}

func TestFragmentsSeeOwnWrites(t *testing.T) {
	runWithTable(t, func(t *testing.T, f *fixture) {
		f.exec("BEGIN; DELETE FROM items WHERE id % 100 <> 0; INSERT INTO items VALUES (-1, 'y'), (250, 'y')")
		require.Equal(t, []int64{500, 400, 300, 250, 200, 100, 0, -1}, f.requireIntegers("SELECT id FROM items ORDER BY id DESC"))
	})
}
