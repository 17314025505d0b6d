package gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// Each of the keyCount keys has rows in every region, and a sum that depends on the key.
	exchangeKeyCount = 6000
	exchangeQuery    = `SELECT count(*), sum(total), min(row_count), max(row_count), min(tag_count) FROM (
		SELECT sum(id) AS total, count(*) AS row_count, count(DISTINCT id % 7) AS tag_count
		FROM events GROUP BY label HAVING count(*) > 1) groups`
)

// loadEvents returns the expected result of exchangeQuery. The labels are long, so
// that the partial results are large enough for an exchange.
func loadEvents(f fixture) (expected string) {
	const rowCount = 4 * exchangeKeyCount
	f.first.run("CREATE TABLE events (id bigint PRIMARY KEY, label text)")
	for region := 1; region < 12; region++ {
		f.first.run(fmt.Sprintf("CALL tessel.split_at('events', %d)", region*rowCount/12))
	}
	f.first.run("CALL tessel.scatter('events')")
	f.first.run(fmt.Sprintf("INSERT INTO events SELECT id, lpad((id %% %d)::text, 100) FROM generate_series(1, %d) id", exchangeKeyCount, rowCount))
	return fmt.Sprintf("%d|%d|4|4|4", exchangeKeyCount, rowCount*(rowCount+1)/2)
}

func TestStoresFinishALargeAggregate(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.requireResult(exchangeQuery, loadEvents(f))
		const topQuery = "SELECT sum(id) FROM events GROUP BY label HAVING min(id) > 2 ORDER BY 1 LIMIT 2 OFFSET 1"
		f.first.requireResult(topQuery, fmt.Sprintf("%d\n%d", 6*exchangeKeyCount+16, 6*exchangeKeyCount+20))
		explained := f.first.run("EXPLAIN ANALYZE " + topQuery)
		require.Contains(t, explained, "Exchange:")
		require.Contains(t, explained, fmt.Sprintf("rows=%d", exchangeKeyCount-2))
	})
}

// The time of a fault sweeps over the round trips of the query, which take 10 ms each. A group
// passes HAVING only if each of its rows was counted once.
func TestH38ExchangeSurvivesTheLossOfAStore(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		loadEvents(f)
		query := fmt.Sprintf(`EXPLAIN ANALYZE SELECT count(*) FROM events GROUP BY label
			HAVING count(*) = 4 AND sum(id) = 4 * min(id) + 6 * %d`, exchangeKeyCount)
		f.Network.SetDelay(func(string, string) time.Duration { return 5 * time.Millisecond })
		stores, recoveryCount := f.ListNames("store"), 0
		for step := range 20 {
			faultTarget, isRepaired := stores[step%len(stores)], make(chan struct{})
			time.AfterFunc(time.Duration(step/2)*8*time.Millisecond, func() {
				defer close(isRepaired)
				if step%2 == 0 {
					f.Crash(faultTarget)
					f.Restart(faultTarget)
					return
				}
				f.Isolate(faultTarget)
				time.Sleep(8 * time.Second)
				f.Network.Heal()
			})
			explained := f.first.run(query)
			_, rootStatistics, _ := strings.Cut(explained, "Actual: ")
			require.True(t, strings.HasPrefix(rootStatistics, fmt.Sprintf("rows=%d ", exchangeKeyCount)), "step %d:\n%s", step, explained)
			recoveryCount += strings.Count(explained, "Exchange recovery")
			<-isRepaired
			time.Sleep(5 * time.Second)
		}
		require.Positive(t, recoveryCount)
	})
}
