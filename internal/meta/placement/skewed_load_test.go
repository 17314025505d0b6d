package placement

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

const (
	// The rows of balanceTable are updated in place. Each payee appends to its own range of the two other tables.
	balanceTable, firstHistoryTable, secondHistoryTable keys.TableID = 1, 2, 3

	payeeCount = 10_000
	// presplitRowCount is the key range of a presplit table.
	presplitRowCount = 1 << 31
	// filledRowCount is the number of appended rows after which a region splits by size.
	filledRowCount = 30_000
	// A region gets up to maxPrewriteRate prewrites a second. Their loads are those that a store reports.
	maxPrewriteRate, prewriteLoad, writtenRowLoad, minReportedLoad = 25, 16, 4, 1000
)

// writtenRow is a row that is updated, or the end of a range that is appended to.
type writtenRow struct {
	table         keys.TableID
	row           uint32
	rate          float64
	appendedCount float64
}

func encodeTableRow(table keys.TableID, row uint32) keys.Key {
	return binary.BigEndian.AppendUint32(keys.TablePrefix(table), row)
}

// skewedModel is a presplit fleet that takes payments to Zipf-distributed payees, while 400 changes a minute are forced.
type skewedModel struct {
	*model
	skipsForcedChanges bool
	random             *rand.Rand
	// rows is in key order.
	rows []*writtenRow
	// machineLoads is the load that each machine has as a replica, from the regions that are not reported too.
	machineLoads map[*machine]int
	// machineCapacity, if not 0, is the highest load of a machine. Above it, its regions get and report less than was offered.
	machineCapacity int
	// getSlowdown, if not nil, returns how many times as long as the usual machine one takes. Stores then report their busy shares and activity.
	getSlowdown func(*machine) float64
	// busyShares is the true share of each machine with getSlowdown, which may exceed 1. reportedShares follows it with noise and a delay.
	busyShares, reportedShares map[*machine]float64
	// busySeconds sums busyShares.
	busySeconds map[*machine]float64
	// operatorShares is what the operators of the last second have added to the busy shares.
	operatorShares map[*machine]float64
	// operatorCounts counts the automatic operators of the last run.
	operatorCounts map[Purpose]int
	// filledCount is the number of regions that have filled, and filledMoveCount that of their moves.
	filledCount, filledMoveCount int
}

func newSkewedModel(t *testing.T, machineCount, regionCount int, paymentRate float64) *skewedModel {
	m := &skewedModel{model: newModel(t, 3*machineCount, 3), random: rand.New(rand.NewPCG(1, 2))}
	m.presplit(balanceTable, regionCount*4/100)
	m.presplit(firstHistoryTable, regionCount*48/100)
	m.presplit(secondHistoryTable, regionCount*48/100)
	m.settle()
	shares, sum := make([]float64, payeeCount), 0.0
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -0.99)
		sum += shares[i]
	}
	addPayees := func(table keys.TableID, getRow func(index int, cumulativeShare float64) float64) {
		cumulativeShare := 0.0
		for i, share := range shares {
			cumulativeShare += share / sum
			m.rows = append(m.rows, &writtenRow{table: table, row: uint32(getRow(i, cumulativeShare)), rate: paymentRate * share / sum})
		}
	}
	addPayers := func(table keys.TableID, startRow float64) {
		for i := range regionCount {
			row := startRow + (presplitRowCount-startRow)*(float64(i)+0.5)/float64(regionCount)
			m.rows = append(m.rows, &writtenRow{table: table, row: uint32(row), rate: paymentRate / float64(regionCount)})
		}
	}
	addPayees(balanceTable, func(index int, _ float64) float64 { return float64(index+1) * presplitRowCount / 200 / payeeCount })
	addPayers(balanceTable, presplitRowCount/200)
	addPayees(firstHistoryTable, func(_ int, share float64) float64 { return share * presplitRowCount })
	addPayees(secondHistoryTable, func(_ int, share float64) float64 { return share * presplitRowCount / 2 })
	addPayers(secondHistoryTable, presplitRowCount/2)
	return m
}

// presplit creates the table's regions where PlanSpread puts them. They do not merge.
func (m *skewedModel) presplit(table keys.TableID, regionCount int) {
	span, index := keys.Span{End: keys.TablePrefix(table)}, 0
	for _, seed := range slices.Concat(m.PlanSpread(table, regionCount)...) {
		for range seed.RegionCount {
			index++
			if span = (keys.Span{Start: span.End, End: encodeTableRow(table, uint32(presplitRowCount*index/regionCount))}); index == regionCount {
				span.End = keys.TableSpan(table).End
			}
			m.lastRegionID++
			m.putRegion(protocol.RegionID(m.lastRegionID), span, listStoreIDs(seed.stores), seed.leader.ID, largeSize)
		}
	}
}

// reportLoads reports the load of one second, with the noise of a store's samples.
func (m *skewedModel) reportLoads() {
	m.machineLoads = map[*machine]int{}
	var reports []*protocol.RegionLoad
	regionLoads := map[*region]float64{}
	for rest := m.rows; len(rest) > 0; {
		written, rate, count := m.findRegion(m.table.Find(encodeTableRow(rest[0].table, rest[0].row))), 0.0, 0
		for ; count < len(rest) && written.Region.Span.ContainsKey(encodeTableRow(rest[count].table, rest[count].row)); count++ {
			rate += rest[count].rate
		}
		load := prewriteLoad*maxPrewriteRate*(1-math.Exp(-rate/maxPrewriteRate)) + writtenRowLoad*rate
		for _, store := range written.stores {
			m.machineLoads[store.machine] += int(load)
		}
		if regionLoads[written] = load; load >= minReportedLoad {
			reports = append(reports, &protocol.RegionLoad{
				RegionId: uint64(written.Region.ID), Epoch: uint64(written.Region.Epoch), NodeId: uint64(written.leader.ID),
				WriteLoad: uint64(load + m.random.NormFloat64()*math.Sqrt(40*load)), SplitKeys: listSplitKeys(rest[:count], rate),
			})
		}
		rest = rest[count:]
	}
	if m.getSlowdown != nil {
		m.reportBusyShares(regionLoads)
	}
	if m.machineCapacity > 0 {
		getBusyShare := func(member *store) float64 {
			return float64(m.machineLoads[member.machine]) / float64(m.machineCapacity)
		}
		for id, member := range m.stores {
			m.RecordHeartbeat(id, min(getBusyShare(member), 1), m.now)
		}
		for _, report := range reports {
			report.WriteLoad = uint64(float64(report.WriteLoad) / max(getBusyShare(m.stores[protocol.NodeID(report.NodeId)]), 1))
		}
	}
	m.RecordLoad(&protocol.ReportLoadRequest{Regions: reports}, m.now)
}

// listSplitKeys divides rows into parts with at least a 24th of totalRate, unless one row has most of it.
func listSplitKeys(rows []*writtenRow, totalRate float64) (splitKeys []keys.Key) {
	leftRate, passedRate := 0.0, 0.0
	for _, written := range rows {
		if written.rate > 0.8*totalRate {
			return nil
		}
		if min(leftRate-passedRate, totalRate-leftRate) > totalRate/24 {
			splitKeys, passedRate = append(splitKeys, encodeTableRow(written.table, written.row)), leftRate
		}
		leftRate += written.rate
	}
	return splitKeys
}

func (m *skewedModel) splitFilledRegions() {
	for _, written := range m.rows {
		if written.appendedCount += written.rate; written.table != balanceTable && written.appendedCount >= filledRowCount {
			written.appendedCount, written.row = 0, written.row+1
			if key := encodeTableRow(written.table, written.row); !bytes.Equal(m.table.Find(key).Span.Start, key) {
				m.splitRegion(m.table.Find(key), []keys.Key{key}, largeSize)
				m.filledCount++
			}
		}
	}
}

// forceChanges splits, merges and moves a random region each.
func (m *skewedModel) forceChanges() {
	drawRegion := func() *region {
		for {
			if drawn := m.regions[protocol.RegionID(m.random.Uint64N(m.lastRegionID)+1)]; drawn != nil && len(drawn.Region.Span.End) > keys.TablePrefixLength {
				return drawn
			}
		}
	}
	split := drawRegion().Region
	if key := append(slices.Clone(split.Span.Start), make([]byte, 5)...); split.Span.ContainsKey(key) {
		m.splitRegion(split, []keys.Key{key}, largeSize)
	}
	merge, err := m.ForceMerge(drawRegion().Region.ID)
	require.NoError(m.t, err)
	m.execute(merge)
	move, err := m.ForceMove(drawRegion().Region.ID, m.now)
	require.NoError(m.t, err)
	m.execute(move)
}

// scheduleWithTransfers completes changes of sole leaders at once, since those take only milliseconds. It returns the other operators.
func (m *skewedModel) scheduleWithTransfers() (others []*Operator) {
	for hasTransferred := true; hasTransferred; {
		hasTransferred = false
		for _, operator := range m.Schedule(m.now) {
			if m.getSlowdown != nil {
				m.chargeOperator(operator)
			}
			if operator.Purpose != PurposeBalanceLeader && operator.Purpose != PurposeHandOver {
				others = append(others, operator)
				continue
			}
			m.operatorCounts[operator.Purpose]++
			m.execute(operator)
			hasTransferred = true
		}
	}
	return others
}

// runPayments returns the number of regions that have moved without being forced to or having filled, and the median and highest load of a machine.
func (m *skewedModel) runPayments(duration time.Duration) (moveCount, medianLoad, maxLoad int) {
	operatorCounts := map[Purpose]int{}
	m.operatorCounts = operatorCounts
	for endTime := m.now.Add(duration); m.now.Before(endTime); {
		m.splitFilledRegions()
		m.reportLoads()
		for range 2 {
			if !m.skipsForcedChanges {
				m.forceChanges()
			}
			m.now = m.now.Add(protocol.LoadReportInterval / 2)
			for _, operator := range m.scheduleWithTransfers() {
				if operatorCounts[operator.Purpose]++; operator.SplitKeys == nil {
					m.execute(operator)
					continue
				}
				m.splitRegion(operator.Targets[0].region.Region, operator.SplitKeys, largeSize)
				m.Finish(operator, true, m.now)
			}
		}
	}
	m.filledMoveCount += operatorCounts[PurposeMoveFilled]
	loads := slices.Sorted(maps.Values(m.machineLoads))
	medianLoad, maxLoad = loads[len(loads)/2], loads[len(loads)-1]
	m.t.Logf("%v: operators %v, median load %d, highest load %d", duration, operatorCounts, medianLoad, maxLoad)
	return operatorCounts[PurposeBalanceReplica] + operatorCounts[PurposeBalanceLoad], medianLoad, maxLoad
}

func TestSkewedWritesEvenOutWithFewMoves(t *testing.T) {
	m := newSkewedModel(t, 90, 15_000, 25_000)
	moveCount, medianLoad, maxLoad := m.runPayments(10 * time.Second)
	require.Less(t, moveCount, 30)
	require.InEpsilon(t, medianLoad, maxLoad, 0.15)
	moveCount, medianLoad, maxLoad = m.runPayments(time.Minute)
	require.Less(t, moveCount, 20)
	require.Positive(t, m.filledMoveCount)
	require.Less(t, m.filledMoveCount, 2*m.filledCount) // The parts of a forced split look the same.
	require.InEpsilon(t, medianLoad, maxLoad, 0.15)
}

func TestBusiestPayeeSharesItsMachinesWithNoOtherHotRegion(t *testing.T) {
	m := newSkewedModel(t, 981, 150_000, 200_000)
	_, medianLoad, maxLoad := m.runPayments(10 * time.Second)
	require.Less(t, float64(maxLoad-medianLoad), 1.1*writtenRowLoad*m.rows[0].rate)
}

func TestHotAccountsLeaveSaturatedMachinesWithinSeconds(t *testing.T) {
	m := newSkewedModel(t, 270, 45_000, 100_000)
	m.machineCapacity = 100_000
	_, _, maxLoad := m.runPayments(time.Second)
	require.Greater(t, maxLoad, 2*m.machineCapacity)
	_, _, maxLoad = m.runPayments(6 * time.Second)
	require.Less(t, maxLoad, m.machineCapacity)
}
