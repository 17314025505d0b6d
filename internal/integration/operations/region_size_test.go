package operations_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
)

func TestGarbageCollectionCorrectsSizesOfSplit(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{Retention: 2 * time.Second}, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1000, '')")
		time.Sleep(3 * time.Second)
		f.First.Run("UPDATE notes SET body = 'x'")
		insertDuringSplit(f)
		f.First.Run("DELETE FROM notes WHERE id IN (1, 1000)")
		time.Sleep(8 * time.Second)
		f.First.RequireResult(listLargeRegions, "{t,f}")
	})
}

const listLargeRegions = "SELECT array_agg(size_bytes > 10000 ORDER BY region_id) FROM tessel.regions WHERE table_name = 'notes'"

// insertDuringSplit writes 50 kB to the first piece of a split of the table notes.
func insertDuringSplit(f harness.Fixture) {
	// A store waits for meta between the measurement of a split and its proposal.
	f.Network.SetDelay(func(from, to string) time.Duration {
		if strings.HasPrefix(from, "store") && strings.HasPrefix(to, "meta") {
			return 80 * time.Millisecond
		}
		return 0
	})
	var splitter sync.WaitGroup
	splitter.Go(func() { f.Second.Run("CALL tessel.split_at('notes', 500)") })
	time.Sleep(20 * time.Millisecond)
	f.First.Run("INSERT INTO notes SELECT id, repeat('x', 1000) FROM generate_series(1, 50) id")
	splitter.Wait()
}

func TestSizesOfSplitAreCorrectedWithoutGarbage(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{Retention: 2 * time.Second}, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1000, '')")
		time.Sleep(3 * time.Second)
		f.First.Run("INSERT INTO notes VALUES (1001, '')")
		insertDuringSplit(f)
		time.Sleep(8 * time.Second)
		require.Equal(t, "{t,f}", f.First.Run(listLargeRegions), "the sizes are wrong")
	})
}

// The 2,100 deletions take two commands, and the first frees more bytes than the region counts.
func TestEmptiedRegionWithTooSmallSizeEndsEmpty(t *testing.T) {
	harness.RunOperationsTest(t, testcluster.Options{Retention: 2 * time.Second}, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1000, '')")
		time.Sleep(3 * time.Second)
		f.First.Run("INSERT INTO notes VALUES (1001, '')")
		insertDuringSplit(f)
		f.Network.SetDelay(func(_, _ string) time.Duration { return 0 })
		f.First.Run("INSERT INTO notes SELECT generate_series(100, 499)")
		for range 3 {
			f.First.Run("UPDATE notes SET body = '' WHERE id BETWEEN 100 AND 499")
		}
		f.First.Run("DELETE FROM notes")
		time.Sleep(15 * time.Second)
		f.First.RequireResult(listLargeRegions, "{f,f}")
	})
}
