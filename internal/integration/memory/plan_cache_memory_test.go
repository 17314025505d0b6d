package memory_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestCachedPlansDoNotRetainOutdatedDefinitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, defaultBytes = 200, 500_000
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run("CREATE TABLE narrow (id int PRIMARY KEY); CREATE TABLE wide (id int PRIMARY KEY, body text DEFAULT '" + strings.Repeat("x", defaultBytes) + "')")
		measureRetainedBytes := func() uint64 {
			time.Sleep(2 * time.Second) // The writes of a transaction that has rolled back stay reachable for up to 0.5 s.
			return harness.ReadHeapStatistics().HeapAlloc
		}
		// A plan reaches the definition of wide through its snapshot, or directly.
		for _, table := range []string{"narrow", "wide"} {
			initialBytes := measureRetainedBytes()
			for i := range roundCount {
				f.First.Run(fmt.Sprintf("BEGIN; ALTER TABLE wide ADD COLUMN added int; SELECT id FROM %s WHERE id = %d; ROLLBACK", table, i))
			}
			require.Less(t, measureRetainedBytes(), initialBytes+roundCount*defaultBytes/3, table)
		}
	})
}
