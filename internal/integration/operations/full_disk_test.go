package operations_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

// fixedSpaceFS reports a disk whose minimum free space is fixedSpaceReserveBytes.
type fixedSpaceFS struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

const fixedSpaceReserveBytes = 1 << 30

func (f fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 10 * fixedSpaceReserveBytes, AvailBytes: f.freeBytes.Load()}, nil
}

func TestEachRemedyForFullDiskLeavesSpaceForTheNext(t *testing.T) {
	var freeBytes atomic.Uint64
	freeBytes.Store(5 * fixedSpaceReserveBytes)
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, WrapFS: func(name string, fs vfs.FS) vfs.FS {
		if name == "store-3" {
			return fixedSpaceFS{fs, &freeBytes}
		}
		return fs
	}}, func(t *testing.T, f harness.Fixture) {
		setFreePercent := func(percent uint64) {
			freeBytes.Store(fixedSpaceReserveBytes / 100 * percent)
			f.WaitForState("store-3", "disk full")
			time.Sleep(2 * time.Second)
		}
		f.First.Run("CREATE TABLE requests (id int, request_key text, PRIMARY KEY (id, request_key))")
		f.First.Run("INSERT INTO requests SELECT id, repeat(md5(id::text), 10) FROM generate_series(1, 4000) id")
		f.First.Run("SET tessel.staging_threshold = '64kB'")
		setFreePercent(90)
		f.First.RequireResult("DELETE FROM requests WHERE id <= 1500", "DELETE 1500")

		setFreePercent(40)
		f.First.RequireError("DELETE FROM requests", sqlerror.DiskFull)
		f.Second.RequireResult("DELETE FROM requests WHERE id <= 2000", "DELETE 500")

		setFreePercent(20)
		f.First.RequireError("DELETE FROM requests", sqlerror.DiskFull)
		f.Second.RequireResult("DELETE FROM requests WHERE id > 3800", "DELETE 200")
		f.Second.RequireError("INSERT INTO requests VALUES (0, '')", sqlerror.DiskFull)

		setFreePercent(5)
		f.Second.RequireError("DELETE FROM requests", sqlerror.DiskFull)
		f.Second.RequireResult("DELETE FROM requests WHERE id = 3800", "DELETE 1")

		freeBytes.Store(3 << 20)
		time.Sleep(2 * time.Second)
		f.Second.RequireError("DELETE FROM requests WHERE id = 3000", sqlerror.DiskFull)
		f.Second.RequireResult("SELECT count(*) FROM requests", "1799")
		f.Second.Run("TRUNCATE requests")
		f.Second.Run("DROP TABLE requests")
	})
}

func TestExhaustedDiskStopsWritesOnlyWithoutAHealthyMajority(t *testing.T) {
	freeBytes := map[string]*atomic.Uint64{"store-1": {}, "store-2": {}, "store-3": {}}
	for _, value := range freeBytes {
		value.Store(5 * fixedSpaceReserveBytes)
	}
	harness.RunOperationsTest(t, testcluster.Options{MetaCount: 1, WrapFS: func(name string, fs vfs.FS) vfs.FS {
		if value := freeBytes[name]; value != nil {
			return fixedSpaceFS{fs, value}
		}
		return fs
	}}, func(t *testing.T, f harness.Fixture) {
		setFreeBytes := func(name string, sizeBytes uint64) {
			freeBytes[name].Store(sizeBytes)
			f.WaitForState(name, "disk full")
			time.Sleep(2 * time.Second)
		}
		f.First.Run("CREATE TABLE requests (id int PRIMARY KEY, body text)")
		setFreeBytes("store-3", 0)
		f.First.RequireResult("INSERT INTO requests SELECT id, repeat(md5(id::text), 10) FROM generate_series(1, 1000) id", "INSERT 0 1000")
		f.First.RequireResult("DELETE FROM requests WHERE id = 1", "DELETE 1")

		setFreeBytes("store-2", fixedSpaceReserveBytes/2)
		f.First.RequireError("INSERT INTO requests VALUES (1, '')", sqlerror.DiskFull)
		f.First.RequireError("DELETE FROM requests WHERE id = 2", sqlerror.DiskFull)
	})
}
