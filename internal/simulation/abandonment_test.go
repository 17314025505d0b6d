package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/membership/abandon"
	"tessel/internal/testcluster"
)

// A node loses its disk while others lose power, amid splits, merges and moves. Their disks are current, so the
// history has no loss after the operator has abandoned that node.
func TestAbandonment(t *testing.T) {
	runSeeds(t, *firstSeed, max(*seedCount/4, 1), func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := startSimulation(t, seed, random, testcluster.Options{StoreCount: drawItem(random, 3, 4, 5), StoreDownTime: drawItem(random, 2*time.Second, time.Minute)})
		s.setMeanDelay(drawItem(random, 500*time.Microsecond, 2*time.Millisecond, 5*time.Millisecond))
		s.runUnderLoad(nil, func() {
			for range 2 {
				time.Sleep(time.Second + drawDuration(random, 3*time.Second))
				s.abandonLostDisk()
			}
		})
	})
}

func (s *simulation) abandonLostDisk() {
	s.waitForFullReplication()
	lost := s.drawServer()
	if s.random.IntN(2) == 0 {
		// The replicas of this node lag, by splits and merges too.
		s.Isolate(s.drawServer())
		s.waitDuringFault()
	}
	others := slices.DeleteFunc(drawItem(s.random, s.drawSubset(), s.listNodes()), func(name string) bool { return name == lost })
	s.logf("%s loses its disk, and %v the power", lost, others)
	for _, name := range append(others, lost) {
		s.Crash(name)
	}
	s.Network.Heal()
	s.ReplaceDisk(lost, nil)
	isReplacedAtOnce := s.random.IntN(2) == 0
	if isReplacedAtOnce {
		others = append(others, lost)
	}
	for _, name := range others {
		s.Restart(name)
	}
	time.Sleep(7 * time.Second)
	_, err := s.AbandonWithOptions(s.t.Context(), abandon.Options{Targets: []string{lost + ":7000"}, AreDisksCurrent: true, Print: func(line string) { s.logf("%s", line) }})
	if isReplacedAtOnce && err != nil {
		require.ErrorContains(s.t, err, "cannot be abandoned", "no region has waited, so only the new node is left")
	} else {
		require.NoError(s.t, err)
	}
	if !isReplacedAtOnce {
		s.Restart(lost)
	}
	s.waitForRepair()
}
