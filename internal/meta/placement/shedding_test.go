package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// The busy share of the median one-core machine in runs on 90 real ones: 0.47 at 23,000 payments a second, and 0.56 at 35,000.
const (
	fixedBusyShare, leadingBusyShare, busySharePerLoad = 0.2, 0.05, 3.2e-6
	// leadingLoadFactor is what a leader's load costs beyond that of a follower.
	leadingLoadFactor = 0.5
)

// reportBusyShares sends the heartbeats of one second, with the noise, the delays and the rate of samples of real stores.
func (m *skewedModel) reportBusyShares(regionLoads map[*region]float64) {
	const sampleLoad, activityRate, clusterSampledRegionCount = 40, 300, 1 << 16
	m.busyShares = map[*machine]float64{}
	for _, id := range slices.Sorted(maps.Keys(m.stores)) {
		member, ledLoad := m.stores[id], 0.0
		led := slices.SortedFunc(member.iterateRegions(leaderLoad, allTables), func(a, b *region) int { return cmp.Compare(a.Region.ID, b.Region.ID) })
		sampled := map[*region]float64{}
		for _, written := range led {
			load := regionLoads[written]
			ledLoad, sampled[written] = ledLoad+load, max(load+m.random.NormFloat64()*math.Sqrt(sampleLoad*load), 0)
		}
		if m.busyShares[member.machine] += leadingLoadFactor * busySharePerLoad * ledLoad; len(led) > 0 {
			m.busyShares[member.machine] += leadingBusyShare
		}
		if (m.now.Unix()+int64(id))%int64(len(m.stores)/activityRate+1) != 0 {
			continue
		}
		slices.SortStableFunc(led, func(a, b *region) int { return cmp.Compare(sampled[b], sampled[a]) })
		activity := &protocol.StoreActivity{TotalLoad: uint64(ledLoad)}
		for _, written := range led[:min(len(led), clusterSampledRegionCount/len(m.stores))] {
			activity.RegionIds = append(activity.RegionIds, uint64(written.Region.ID))
			activity.WriteLoads, activity.ReadLoads = append(activity.WriteLoads, uint32(sampled[written])), append(activity.ReadLoads, 0)
		}
		m.RecordActivity(id, activity, m.now)
	}
	for _, known := range m.listMachines() {
		m.busyShares[known] = m.getSlowdown(known) * (fixedBusyShare + m.busyShares[known] + busySharePerLoad*float64(m.machineLoads[known]))
		m.reportedShares[known] += (min(m.busyShares[known]*(1+0.12*m.random.NormFloat64()), 1) - m.reportedShares[known]) / 3
	}
	for id, member := range m.stores {
		m.RecordHeartbeat(id, m.reportedShares[member.machine], m.now)
	}
}

// listMachines is in the order of the stores' IDs.
func (m *model) listMachines() (machines []*machine) {
	for _, id := range slices.Sorted(maps.Keys(m.stores)) {
		machines = append(machines, m.stores[id].machine)
	}
	return slices.Compact(machines)
}

// newUnevenModel returns the slowdowns too. They are from 0.7 to 1.2, and to 1.8 for an eighth of the machines.
func newUnevenModel(t *testing.T, machineCount, regionCount int, paymentRate float64) (*skewedModel, map[*machine]float64) {
	m, slowdowns := newSkewedModel(t, machineCount, regionCount, paymentRate), map[*machine]float64{}
	for _, known := range m.listMachines() {
		if slowdowns[known] = 0.7 + 0.5*m.random.Float64(); m.random.IntN(8) == 0 {
			slowdowns[known] = 1.2 + 0.6*m.random.Float64()
		}
	}
	m.getSlowdown, m.reportedShares = func(measured *machine) float64 { return slowdowns[measured] }, map[*machine]float64{}
	return m, slowdowns
}

// runUnevenPayments returns the highest busy share.
func (m *skewedModel) runUnevenPayments(duration time.Duration) float64 {
	m.runPayments(duration)
	shares := slices.Sorted(maps.Values(m.busyShares))
	m.t.Logf("busy shares: median %.2f, 90th percentile %.2f, highest %.2f", shares[len(shares)/2], shares[len(shares)*9/10], shares[len(shares)-1])
	return shares[len(shares)-1]
}

func TestExplore(t *testing.T) {
	for _, c := range [][3]int{{90, 15000, 25000}, {90, 15000, 40000}, {90, 15000, 55000}, {972, 150000, 200000}} {
		t.Log(c)
		m, slowdowns := newUnevenModel(t, c[0], c[1], float64(c[2]))
		for _, member := range m.findRegion(m.table.Find(encodeTableRow(m.rows[payeeCount+c[1]].table, m.rows[payeeCount+c[1]].row))).stores {
			slowdowns[member.machine] = 1.7
		}
		for _, d := range []int{1, 9, 10, 10, 10, 20, 60, 60} {
			m.runUnevenPayments(time.Duration(d) * time.Second)
		}
	}
}

var _ = require.True
