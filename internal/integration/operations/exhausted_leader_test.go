package operations_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

// exhaustibleFS loses all free space at its first entry file after isArmed is set. Its logs go on, as in preallocated blocks.
type exhaustibleFS struct {
	fixedSpaceFS
	isArmed *atomic.Bool
}

func (f exhaustibleFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isArmed.Load() && (strings.Contains(path, "/entries/") || strings.Contains(path, "/ingestion/")) {
		f.freeBytes.Store(0)
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(path, category)
}

func TestImportCommitsPastALeaderWithAnExhaustedDisk(t *testing.T) {
	for name, initialFreeBytes := range map[string]uint64{"before the import": 0, "during the import": 5 * fixedSpaceReserveBytes} {
		t.Run(name, func(t *testing.T) {
			disks := map[string]*atomic.Uint64{"store-1": {}, "store-2": {}, "store-3": {}}
			for _, freeBytes := range disks {
				freeBytes.Store(5 * fixedSpaceReserveBytes)
			}
			var isArmed atomic.Bool
			harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, WrapFS: func(name string, fs vfs.FS) vfs.FS {
				if name == "store-3" {
					return exhaustibleFS{fixedSpaceFS{fs, disks[name]}, &isArmed}
				} else if disks[name] != nil {
					return fixedSpaceFS{fs, disks[name]}
				}
				return fs
			}}, func(t *testing.T, f harness.Fixture) {
				f.First.Run("CREATE TABLE requests (id int PRIMARY KEY, body text); INSERT INTO requests VALUES (0, '')")
				f.First.Run("SET tessel.staging_threshold = '2MB'; SET statement_timeout = '30s'")
				f.TransferTableLeader("requests", "store-3")
				disks["store-3"].Store(initialFreeBytes)
				isArmed.Store(true)
				time.Sleep(time.Second)
				f.First.Run("UPDATE requests SET body = 'a'")
				time.Sleep(time.Second)
				leaderName := f.First.Run("SELECT leader_node FROM tessel.regions WHERE table_name = 'requests' ORDER BY region_id DESC LIMIT 1")
				require.False(t, initialFreeBytes == 0 && leaderName == "store-3", "the exhausted store still leads")
				f.First.RequireResult("INSERT INTO requests SELECT id, repeat(md5(id::text), 32) FROM generate_series(1, 6000) id", "INSERT 0 6000")
				require.Zero(t, disks["store-3"].Load(), "the import has written no entry file")

				isArmed.Store(false)
				disks["store-3"].Store(5 * fixedSpaceReserveBytes)
				time.Sleep(5 * time.Second)
				f.Crash("store-1")
				f.First.RequireResult("SELECT count(*) FROM requests", "6001")
			})
		})
	}
}
