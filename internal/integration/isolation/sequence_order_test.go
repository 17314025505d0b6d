package isolation_test

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestSequenceValuesAscendAcrossGateways(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
		usedCount := 0
		// Repeated and changing row counts make statements take values ahead, and return them.
		for i, rowCount := range []int{1, 1, 1, 1, 3, 3, 3, 3, 3, 3, 1, 100, 7, 5000, 5000, 5000, 5000, 1, 1} {
			usedCount += rowCount
			[]harness.Client{f.First, f.Second}[i%2].Run("INSERT INTO payments (amount) SELECT generate_series(1, " + strconv.Itoa(rowCount) + ")")
			f.First.RequireResult("SELECT max(id) FROM payments", strconv.Itoa(usedCount))
		}
	})
}

func TestFetchedCursorLeavesNoGapInASequence(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE numbers")
		f.First.Run("BEGIN; DECLARE all_numbers CURSOR FOR SELECT nextval('numbers') FROM generate_series(1, 100); FETCH ALL all_numbers; COMMIT")
		f.Second.RequireResult("SELECT nextval('numbers')", "101")
	})
}

func TestEachSessionCachesTheValuesThatItsSequenceDeclares(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const next = "SELECT nextval('numbers')"
		f.First.RequireError("CREATE SEQUENCE numbers CACHE 0", sqlerror.InvalidParameterValue)
		f.First.Run("CREATE SEQUENCE numbers CACHE 20; CREATE SEQUENCE plain")
		f.First.RequireResult("SELECT seqcache FROM pg_sequence ORDER BY 1", "1\n20")
		third := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.RequireResult(next, "1")
		f.Second.RequireResult(next, "21")
		third.RequireResult(next, "41")
		f.First.RequireResult(next, "2")
		f.First.Run("DISCARD SEQUENCES")
		f.First.RequireResult(next, "61")
		third.Run("SELECT setval('numbers', 1000)")
		f.Second.RequireResult(next, "1001")
		third.Run("SELECT setval('numbers', 1005)")
		f.Second.RequireResult(next, "1006")
	})
}

func TestSequenceValuesAscendAcrossFailoversOfMeta(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 3})
		f.First.Run("CREATE SEQUENCE numbers")
		var mutex sync.Mutex
		var returned []int
		var highest int
		var clients sync.WaitGroup
		const faultCount, faultInterval = 6, 3 * time.Second
		deadline := time.Now().Add(faultCount * faultInterval)
		for i := range 6 {
			connection := harness.Client{Conn: f.Connect("gateway-" + strconv.Itoa(1+i%2)), T: t}
			clients.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(time.Duration(40+7*i) * time.Millisecond) {
					mutex.Lock()
					lowerBound := highest
					mutex.Unlock()
					for _, text := range strings.Fields(connection.Run("SELECT nextval('numbers') FROM generate_series(0, " + strconv.Itoa(2*i) + ")")) {
						value, err := strconv.Atoi(text)
						assert.NoError(t, err)
						assert.Greater(t, value, lowerBound)
						mutex.Lock()
						returned, highest, lowerBound = append(returned, value), max(highest, value), value
						mutex.Unlock()
					}
				}
			})
		}
		// Each meta node is cut off from the others in turn. A deposed leader still hears the gateways.
		names := f.ListNames("meta")
		for i := range faultCount {
			isolated := names[i%len(names)]
			f.Network.Partition([]string{isolated}, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == isolated }))
			time.Sleep(faultInterval * 2 / 3)
			f.Network.Heal()
			time.Sleep(faultInterval / 3)
		}
		clients.Wait()
		slices.Sort(returned)
		require.Greater(t, len(returned), 1000)
		require.Len(t, slices.Compact(slices.Clone(returned)), len(returned), "values are repeated")
	})
}
