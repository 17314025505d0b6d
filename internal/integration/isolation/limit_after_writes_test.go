package isolation_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

const createEntries = "CREATE TABLE entries (id int PRIMARY KEY, amount int); INSERT INTO entries SELECT 2 * i, 0 FROM generate_series(1, 10000) i"

// measureAllocation returns the fewest bytes that the process allocates during a run of query, which excludes background work.
func measureAllocation(c harness.Client, query, expected string) uint64 {
	minBytes := ^uint64(0)
	for range 3 {
		initialBytes := harness.ReadHeapStatistics().TotalAlloc
		c.RequireResult(query, expected)
		minBytes = min(minBytes, harness.ReadHeapStatistics().TotalAlloc-initialBytes)
	}
	return minBytes
}

func TestMaximumOfAKeyDoesNotListAllWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(createEntries)
		f.First.Run("BEGIN; INSERT INTO entries SELECT generate_series(20001, 50000)")
		assert.Less(t, measureAllocation(f.First, "SELECT max(id) FROM entries", "50000"), uint64(2<<20))
	})
}

func TestLimitAfterManyWritesSelectsTheRowsOfASort(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(createEntries)
		f.First.Run("CALL tessel.split_at('entries', 500)")
		f.First.Run(`BEGIN; INSERT INTO entries SELECT 2 * i + 1, 1 FROM generate_series(1, 600) i;
			UPDATE entries SET amount = amount + 2 WHERE id % 10 = 0; DELETE FROM entries WHERE id % 7 = 0`)
		for _, condition := range []string{"true", "id < 1001", "id >= 301", "amount = 1", "id % 97 = 0", "id < 100 OR id BETWEEN 900 AND 1100"} {
			for _, suffix := range []string{"LIMIT 1", "DESC LIMIT 1", "LIMIT 50 OFFSET 100", "DESC LIMIT 300"} {
				formatQuery := func(key string) string {
					return fmt.Sprintf("SELECT * FROM entries WHERE %s ORDER BY %s %s", condition, key, suffix)
				}
				f.First.RequireResult(formatQuery("id"), f.First.Run(formatQuery("id::float8")))
			}
		}
		f.First.RequireResult("INSERT INTO entries SELECT id + 30000, 1 FROM entries WHERE amount = 1 ORDER BY id LIMIT 600", "INSERT 0 514")
	})
}

func TestMinimumOfAKeyDoesNotCheckDistantWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(createEntries)
		f.First.Run("BEGIN; INSERT INTO entries SELECT generate_series(20001, 50000)")
		assert.Less(t, measureAllocation(f.First, "SELECT min(id) FROM entries", "2"), uint64(2<<20), "the query has checked all writes")
	})
}
