package meta_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

var modelMachineCount = flag.Int("machines", 36, "storage machines of the fleet model, a multiple of 3; the fleet profile has 972")

// fleetMachineCount and fleetGatewayCount are those of the fleet profile.
const fleetMachineCount, fleetGatewayCount = 972, 24

// latencySamples is safe for concurrent use.
type latencySamples struct {
	mutex     sync.Mutex
	latencies []time.Duration
}

func (s *latencySamples) add(latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latencies = append(s.latencies, latency)
}

// takeP99 returns that of the samples since its last call, or 0.
func (s *latencySamples) takeP99() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sorted := slices.Sorted(slices.Values(append(s.latencies, 0)))
	s.latencies = nil
	return sorted[len(sorted)*99/100].Round(100 * time.Microsecond)
}

// modelPhase is what has happened during one call of measurePhase.
type modelPhase struct {
	// segmentRate is that of the meta leader, per second.
	segmentRate               float64
	timestampP99, recoveryP99 time.Duration
	transferCount, moveCount  int
}

// measurePhase has each gateway ask for timestampRate timestamps a second. It then reads the status of the cluster.
func (f *fleetModel) measurePhase(name string, duration time.Duration, timestampRate float64) modelPhase {
	meter, requestCounts := f.meters[f.GetMetaLeaderName()], f.SumCountersByLabel("tessel_meta_requests_total")
	segmentCount, start := meter.getSegmentCount(), time.Now()
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	var callers sync.WaitGroup
	for index, gateway := range f.gateways {
		random := rand.New(rand.NewPCG(1, uint64(index)))
		callers.Go(func() {
			for timeutil.Sleep(ctx, time.Duration(random.ExpFloat64()/timestampRate*float64(time.Second))) {
				callers.Go(func() {
					requestTime := time.Now()
					_, err := gateway.meta.GetTimestamp(f.t.Context())
					assert.NoError(f.t, err)
					f.timestampLatencies.add(time.Since(requestTime))
				})
			}
		})
	}
	callers.Wait()
	measured := modelPhase{segmentRate: float64(meter.getSegmentCount()-segmentCount) / time.Since(start).Seconds()}
	measured.timestampP99, measured.recoveryP99 = f.timestampLatencies.takeP99(), f.recoveryLatencies.takeP99()
	f.mutex.Lock()
	measured.transferCount, measured.moveCount, f.transferCount, f.moveCount = f.transferCount, f.moveCount, 0, 0
	f.mutex.Unlock()
	requestRates := map[string]int{}
	for method, count := range f.SumCountersByLabel("tessel_meta_requests_total") {
		if rate := int((count - requestCounts[method]) / time.Since(start).Seconds()); rate > 0 {
			requestRates[method] = rate
		}
	}
	statusTime := time.Now()
	_, err := f.gateways[0].meta.GetClusterStatus(f.t.Context())
	assert.NoError(f.t, err)
	f.t.Logf("%s: %.0f segments/s; p99 of timestamps %s, of lock recoveries %s; status in %s; %d transfers, %d moves, %d leading stores\nrequests/s: %v",
		name, measured.segmentRate, measured.timestampP99, measured.recoveryP99, time.Since(statusTime), measured.transferCount, measured.moveCount, f.countLeadingStores(), requestRates)
	return measured
}

// startChurn forces as many changes of routes as 400 splits, merges and moves a minute do.
func (f *fleetModel) startChurn() {
	const moveInterval = time.Minute / 300
	gateway, regionCount := f.gateways[0], uint64(len(f.routes))
	gateway.tasks.Go(func() {
		for timeutil.Sleep(gateway.ctx, moveInterval*fleetMachineCount/time.Duration(*modelMachineCount)) {
			request := &protocol.ChangeRegionsRequest{Kind: protocol.RegionChangeKind_REGION_CHANGE_KIND_MOVE, RegionId: 1 + rand.Uint64N(regionCount)}
			gateway.tasks.Go(func() { _, _ = metaclient.Call(gateway.ctx, gateway.meta, protocol.ChangeRegions, request) })
		}
	})
}

// decisionRate is the number of timestamps a second for which the batches and queries of a gateway ask.
const decisionRate = 50

// getSegmentAllowance returns the segments a second that the meta leader may need for the stores, and for the churn among them.
func getSegmentAllowance() float64 { return 800 + 3.5*float64(*modelMachineCount) }

func TestMetaLeaderServesAFleetWithinItsBounds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFleetModel(t, *modelMachineCount, fleetGatewayCount)
		f.startChurn()
		f.measurePhase("start", 5*time.Second, 1)
		steady := f.measurePhase("steady", 4*time.Second, decisionRate)
		assert.Less(t, steady.segmentRate, 2.2*decisionRate*fleetGatewayCount+getSegmentAllowance())
		assert.Less(t, steady.timestampP99, 20*time.Millisecond)
		// That is so for seconds after a failover, while no gateway can estimate the oracle's time.
		busy := f.measurePhase("a timestamp for each transaction", time.Second/2, 20*decisionRate)
		assert.Less(t, busy.segmentRate, 2.2*4000+getSegmentAllowance())
		assert.Less(t, busy.timestampP99, 20*time.Millisecond)
	})
}

// K623.
func TestLossAndReturnOfAZoneCauseBoundedWork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		machineCount := *modelMachineCount
		f := startFleetModel(t, machineCount, max(machineCount*fleetGatewayCount/fleetMachineCount, 3))
		timestampRate := float64(decisionRate * machineCount / fleetMachineCount)
		f.measurePhase("start", 5*time.Second, 1)
		stopped, orphanedCount := f.stopZone("zone-1"), machineCount*regionsPerTriple/zoneCount
		loss := f.measurePhase("the first 5 s after the loss", 5*time.Second, timestampRate)
		assert.Less(t, loss.timestampP99, 400*time.Millisecond)
		settled := f.measurePhase("the next 5 s", 5*time.Second, timestampRate)
		assert.Less(t, settled.segmentRate, 2.2*timestampRate*float64(len(f.gateways))+getSegmentAllowance())
		require.Zero(t, loss.transferCount+settled.transferCount)

		// measureUntilConcentrated returns the transfers until one store leads each triple, and none has run for 20 s.
		measureUntilConcentrated := func(name string) (transferCount int) {
			for range 20 {
				measured := f.measurePhase(name, 20*time.Second, timestampRate/10)
				assert.Less(t, measured.timestampP99, 100*time.Millisecond)
				require.Zero(t, measured.moveCount)
				if transferCount += measured.transferCount; measured.transferCount == 0 && f.countLeadingStores() == machineCount {
					return transferCount
				}
			}
			require.FailNow(t, "the leaders have not settled", "%d transfers in the phases %q", transferCount, name)
			return 0
		}
		require.LessOrEqual(t, measureUntilConcentrated("outage"), orphanedCount/2)
		require.Empty(t, f.stoppedTargetIDs)
		f.restartStores(stopped)
		require.Zero(t, f.measurePhase("catching up", catchUpDuration/2, timestampRate).transferCount)
		require.Equal(t, orphanedCount, measureUntilConcentrated("return"))
	})
}
