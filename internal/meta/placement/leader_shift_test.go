package placement

import (
	"cmp"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// countLeadingStores is keyed by the machine's number.
func (m *model) countLeadingStores() map[int]int {
	counts := map[int]int{}
	for _, store := range m.stores {
		if number, _ := strconv.Atoi(store.Machine); store.countRegions(leaderLoad, allTables) > 0 {
			counts[number]++
		}
	}
	return counts
}

// runBusy reports busy shares with a noise of 10%, in which leading costs more than the scheduler assumes. getBusyShare gives
// that of a machine which leads one triple. It returns the number of changed choices.
func (m *model) runBusy(duration time.Duration, getBusyShare func(machineNumber int) float64) (changeCount int) {
	return m.runBusyWithLeadingShare(duration, 0.55, getBusyShare)
}

func (m *model) runBusyWithLeadingShare(duration time.Duration, leadingShare float64, getBusyShare func(machineNumber int) float64) (changeCount int) {
	for endTime := m.now.Add(duration); m.now.Before(endTime); m.now = m.now.Add(shiftInterval) {
		counts := m.countLeadingStores()
		for id, store := range m.stores {
			number, _ := strconv.Atoi(store.Machine)
			m.RecordBusyShare(id, min(getBusyShare(number)*(1-leadingShare+leadingShare*float64(counts[number]))*(0.9+rand.Float64()/5), 1), m.now)
		}
		for id, isChosen := range m.PlanLeaderShifts(m.now) {
			info := m.stores[protocol.NodeID(id)].StoreInfo
			info.IsChosenLeader = isChosen
			m.SetStore(info)
			changeCount++
		}
		// The real scheduler runs after each operator.
		for range 20 {
			for _, operator := range m.Schedule(m.now) {
				m.execute(operator)
			}
		}
	}
	return changeCount
}

func newLoadedModel(t *testing.T) *model {
	m := newModel(t, 180, 3)
	m.addTable(100, 3000, largeSize, m.SelectInitialStores())
	m.settle()
	return m
}

func TestSlowMachinesLeadNothingUntilTheyRecover(t *testing.T) {
	m := newLoadedModel(t)
	isSlow := map[int]bool{}
	for i, group := range m.machineGroups {
		for _, store := range group.triples[0][:i%3] {
			number, _ := strconv.Atoi(store.Machine)
			isSlow[number] = true
		}
	}
	getBusyShare := func(number int) float64 {
		if isSlow[number] {
			return 0.95
		}
		return 0.3
	}
	m.runBusy(6*time.Second, getBusyShare)
	for number := range isSlow {
		require.Zero(t, m.countLeadingStores()[number])
	}
	require.Zero(t, m.runBusy(2*time.Minute, getBusyShare))
	require.Zero(t, m.runBusy(time.Minute, func(int) float64 { return 0.02 }), "an idle cluster keeps its choice")
	m.runBusy(time.Minute, func(int) float64 { return 0.3 })
	require.Len(t, m.countLeadingStores(), 60)
}

func TestMachineThatLeadsAllTriplesGivesOneBack(t *testing.T) {
	m := newLoadedModel(t)
	fastNumber, _ := strconv.Atoi(m.machineGroups[0].triples[0][0].Machine)
	setBusyShares := func(own, other float64) func(int) float64 {
		return func(number int) float64 { return map[bool]float64{true: own, false: other}[number == fastNumber] }
	}
	m.runBusy(15*time.Second, setBusyShares(0.3, 0.95))
	require.Equal(t, 3, m.countLeadingStores()[fastNumber])
	m.runBusy(15*time.Second, setBusyShares(0.45, 0.7))
	require.Less(t, m.countLeadingStores()[fastNumber], 3)
}

func TestEqualMachinesAndBurstsShiftNoLeaders(t *testing.T) {
	m := newLoadedModel(t)
	require.Zero(t, m.runBusy(time.Minute, func(int) float64 { return 0.8 }))
	require.Zero(t, m.runBusy(2*time.Second, func(number int) float64 { return 0.3 + float64(number%2) }))
	require.Zero(t, m.runBusy(time.Minute, func(int) float64 { return 0.3 }))
}

func TestHotRegionsAvoidSlowMachines(t *testing.T) {
	m := newLoadedModel(t)
	initialStores := m.SelectInitialStores()
	m.addTable(1, 1, 1, initialStores)
	initialMachine := m.stores[initialStores[0]].machine
	isSlow := func(number int) bool {
		return number%7 == 0 || m.stores[initialStores[0]].Machine == strconv.Itoa(number)
	}
	m.runBusy(30*time.Second, func(number int) float64 {
		if isSlow(number) {
			return 0.9
		}
		return 0.3
	})
	m.runLoad(time.Minute, hotRange{start: 1 << 20, end: 1 << 21, load: 30_000, isSplittable: true})
	require.Greater(t, len(m.hotRegions), 3)
	for hot := range m.hotRegions {
		for _, store := range hot.stores {
			// A part of the range may stay where it was, if it does not overload that machine.
			if number, _ := strconv.Atoi(store.Machine); isSlow(number) {
				require.Contains(t, initialStores, store.ID)
				require.Less(t, store.machine.getUtilization(0), minOverload)
			}
		}
	}
	require.Greater(t, initialMachine.slowness, 1.0)
}

func TestBusiestMachineReturnsItsSecondTriple(t *testing.T) {
	m := newLoadedModel(t)
	var numbers [ReplicaCount]int
	for i, store := range m.machineGroups[0].triples[0] {
		numbers[i], _ = strconv.Atoi(store.Machine)
	}
	busyShares := map[int]float64{numbers[0]: 0.9, numbers[1]: 0.3, numbers[2]: 0.45}
	getBusyShare := func(number int) float64 { return cmp.Or(busyShares[number], 0.5) }
	m.runBusyWithLeadingShare(30*time.Second, 0.1, getBusyShare)
	require.Equal(t, 2, m.countLeadingStores()[numbers[1]])
	busyShares[numbers[0]], busyShares[numbers[1]] = 0.45, 0.62
	m.runBusyWithLeadingShare(30*time.Second, 0.1, getBusyShare)
	require.Len(t, m.countLeadingStores(), 60)
	require.Zero(t, m.runBusyWithLeadingShare(time.Minute, 0.1, getBusyShare))
}
