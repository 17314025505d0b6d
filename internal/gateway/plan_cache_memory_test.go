package gateway_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"tessel/internal/testcluster"
)

// readHeapStatistics is for tests that do not run in parallel with others.
func readHeapStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.GC() // This empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return statistics
}

func TestCachedPlansDoNotRetainOutdatedDefinitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, defaultBytes = 200, 500_000
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run("CREATE TABLE narrow (id int PRIMARY KEY); CREATE TABLE wide (id int PRIMARY KEY, body text DEFAULT '" + strings.Repeat("x", defaultBytes) + "')")
		// A plan reaches the definition of wide through its snapshot, or directly.
		for _, table := range []string{"narrow", "wide"} {
			initialBytes := readHeapStatistics().HeapAlloc
			for i := range roundCount {
				f.first.run(fmt.Sprintf("BEGIN; ALTER TABLE wide ADD COLUMN added int; SELECT id FROM %s WHERE id = %d; ROLLBACK", table, i))
			}
			require.Less(t, readHeapStatistics().HeapAlloc, initialBytes+roundCount*defaultBytes/2, table)
		}
	})
}
