package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

// contendedSeed has bursts of writers on a few rows.
const contendedSeed = 467

func TestRecoveryUnderContention(t *testing.T) {
	if knownbug.AllowFailure(t, "K34", "stalled a client") {
		return
	}
	collectSeedResults(t, contendedSeed, 1, runFailovers)
}

func TestConsecutiveLossesOfMetaLeader(t *testing.T) {
	if knownbug.AllowFailure(t, "K35", "stalled a client") {
		return
	}
	runSeeds(t, contendedSeed, 1, func(t *testing.T, seed uint64) {
		const lossCount = 2
		s := startSimulation(t, seed, rand.New(rand.NewPCG(seed, 0)), testcluster.Options{StoreCount: 3, GatewayCount: 2})
		s.setMeanDelay(time.Millisecond)
		var longest longestStall
		s.runUnderLoad(longest.add, func() {
			s.waitForFullReplication()
			for range lossCount {
				name := s.GetMetaLeaderName()
				s.Isolate(name)
				time.Sleep(time.Second)
				s.Network.Heal()
			}
			time.Sleep(2 * failoverHoldTime)
			stall := longest.take()
			assert.LessOrEqual(t, stall.Duration, lossCount*nodeFailoverBound, "the losses stalled a client: %+v", stall)
		})
	})
}
