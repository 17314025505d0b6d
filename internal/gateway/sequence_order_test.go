package gateway_test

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

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestSequenceValuesAscendAcrossGateways(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE payments (id bigserial PRIMARY KEY, amount int)")
		usedCount := 0
		// Repeated and changing row counts make statements take values ahead, and return them.
		for i, rowCount := range []int{1, 1, 1, 1, 3, 3, 3, 3, 3, 3, 1, 100, 7, 5000, 5000, 5000, 5000, 1, 1} {
			usedCount += rowCount
			[]client{f.first, f.second}[i%2].run("INSERT INTO payments (amount) SELECT generate_series(1, " + strconv.Itoa(rowCount) + ")")
			f.first.requireResult("SELECT max(id) FROM payments", strconv.Itoa(usedCount))
		}
	})
}

func TestFetchedCursorLeavesNoGapInASequence(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE numbers")
		f.first.run("BEGIN; DECLARE all_numbers CURSOR FOR SELECT nextval('numbers') FROM generate_series(1, 100); FETCH ALL all_numbers; COMMIT")
		f.second.requireResult("SELECT nextval('numbers')", "101")
	})
}

func TestEachSessionCachesTheValuesThatItsSequenceDeclares(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const next = "SELECT nextval('numbers')"
		f.first.requireError("CREATE SEQUENCE numbers CACHE 0", sqlerror.InvalidParameterValue)
		f.first.run("CREATE SEQUENCE numbers CACHE 20; CREATE SEQUENCE plain")
		f.first.requireResult("SELECT seqcache FROM pg_sequence ORDER BY 1", "1\n20")
		third := client{f.Connect("gateway-1"), t}
		f.first.requireResult(next, "1")
		f.second.requireResult(next, "21")
		third.requireResult(next, "41")
		f.first.requireResult(next, "2")
		f.first.run("DISCARD SEQUENCES")
		f.first.requireResult(next, "61")
		third.run("SELECT setval('numbers', 1000)")
		f.second.requireResult(next, "1001")
		third.run("SELECT setval('numbers', 1005)")
		f.second.requireResult(next, "1006")
	})
}

func TestSequenceValuesAscendAcrossFailoversOfMeta(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 3})
		f.first.run("CREATE SEQUENCE numbers")
		var mutex sync.Mutex
		var returned []int
		var highest int
		var clients sync.WaitGroup
		const faultCount, faultInterval = 6, 3 * time.Second
		deadline := time.Now().Add(faultCount * faultInterval)
		for i := range 6 {
			connection := client{f.Connect("gateway-" + strconv.Itoa(1+i%2)), t}
			clients.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(time.Duration(40+7*i) * time.Millisecond) {
					mutex.Lock()
					lowerBound := highest
					mutex.Unlock()
					for _, text := range strings.Fields(connection.run("SELECT nextval('numbers') FROM generate_series(0, " + strconv.Itoa(2*i) + ")")) {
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
