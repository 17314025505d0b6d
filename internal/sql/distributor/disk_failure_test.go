package distributor_test

import (
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

// spillFaults holds the error with which each node's temporary files fail.
type spillFaults struct {
	errorsByName sync.Map
	failureCount atomic.Int64
}

type failingSpillFS struct {
	vfs.FS
	nodeName string
	faults   *spillFaults
}

func (f failingSpillFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if err, isFailing := f.faults.errorsByName.Load(f.nodeName); isFailing && strings.HasPrefix(path.Base(name), "spill-") {
		f.faults.failureCount.Add(1)
		return nil, err.(error)
	}
	return f.FS.OpenReadWrite(name, category, options...)
}

func TestOtherStoresTakeOverWhenTemporaryFilesFail(t *testing.T) {
	const eventCount = 40000
	queries := map[string]string{
		"aggregate": "SELECT count(*) FROM (SELECT count(DISTINCT id % 7) FROM events GROUP BY label HAVING count(*) = 1) groups",
		"window":    "SELECT count(position) FROM (SELECT row_number() OVER (PARTITION BY id % 16 ORDER BY label) AS position FROM events) ranked",
	}
	for name, query := range queries {
		for _, maxFanOut := range []int{1, 64} {
			t.Run(fmt.Sprintf("%s with fan-out %d", name, maxFanOut), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					var faults spillFaults
					f := startFixture(t, testcluster.Options{
						StoreCount: 4, GatewayCount: 1, MaxFanOut: maxFanOut, RegionSize: 64 << 20,
						WrapFS: func(name string, fs vfs.FS) vfs.FS { return failingSpillFS{fs, name, &faults} },
					}, regionCount)
					f.exec("CREATE TABLE events (id bigint PRIMARY KEY, label text)")
					f.exec(fmt.Sprintf("INSERT INTO events SELECT id, lpad(id::text, 100) FROM generate_series(1, %d) id", eventCount))
					if maxFanOut == 1 {
						for id := eventCount / 8; id < eventCount; id += eventCount / 8 {
							f.exec(fmt.Sprintf("CALL tessel.split_at('events', %d)", id))
						}
						f.exec("CALL tessel.scatter('events')")
					}
					f.exec("ANALYZE events; SET tessel.query_memory_limit = '2MB'; SET tessel.exchange_threshold = 1")
					require.Equal(t, []int64{eventCount}, f.requireIntegers(query))

					stores := f.ListNames("store")
					for _, store := range stores {
						// The later faults begin after the scan, and so hit the tasks of the exchange.
						for delay := time.Duration(0); delay < 16*time.Millisecond; delay += 3 * time.Millisecond {
							time.Sleep(5 * time.Second) // The gateway stops avoiding the store.
							fault := time.AfterFunc(delay, func() { faults.errorsByName.Store(store, syscall.EIO) })
							require.Equal(t, []int64{eventCount}, f.requireIntegers(query), "%s after %s", store, delay)
							fault.Stop()
							synctest.Wait()
							faults.errorsByName.Clear()
						}
					}
					require.Positive(t, faults.failureCount.Load())

					for _, store := range stores {
						faults.errorsByName.Store(store, syscall.ENOSPC)
					}
					// Without their coordinator, the parts of a divided table may each fit in memory.
					if counts, err := f.queryIntegers(query); err == nil && maxFanOut == 1 {
						require.Equal(t, []int64{eventCount}, counts)
					} else {
						require.ErrorContains(t, err, "53100")
					}
				})
			})
		}
	}
}
