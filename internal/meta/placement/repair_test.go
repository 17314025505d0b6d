package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
)

// measureReplacement returns the time until each region of a lost store has three live replicas, and the stores that have
// sent and received them. A move takes copyTime, and the balancer is paused.
func measureReplacement(t *testing.T, storeCount, coreCount, regionCount int, copyTime time.Duration) (_ time.Duration, senderCount, receiverCount int) {
	const regionSizeBytes = 64 << 20
	m := newModel(t, 0, 3)
	m.regionSizeBytes, m.balancePauseCount = 96<<20, 1
	for index := range storeCount {
		m.SetStore(StoreInfo{ID: protocol.NodeID(index + 1), Zone: fmt.Sprint(index % 3), Machine: fmt.Sprint(index), State: StoreLive, CoreCount: coreCount})
	}
	m.assignCopysets()
	triple := m.SelectInitialStores()
	m.addTable(100, regionCount, regionSizeBytes, triple)
	lost, startTime := m.stores[triple[2]], m.now
	m.setState(lost.ID, StoreDown)
	m.assignCopysets()
	senders, receivers, endTimes := map[*store]bool{}, map[*store]bool{}, map[*Operator]time.Time{}
	for remainingCount := regionCount; remainingCount > 0; m.now = m.now.Add(copyTime / 5) {
		require.Less(t, m.now.Sub(startTime), 2*time.Hour)
		for operator, endTime := range endTimes {
			if !endTime.After(m.now) {
				if slices.Contains(operator.Targets[0].region.Region.Voters, lost.ID) {
					remainingCount--
				}
				require.Zero(t, sumConflicts(operator.Targets[0].stores))
				m.execute(operator)
				delete(endTimes, operator)
			}
		}
		for _, operator := range m.Schedule(m.now) {
			endTimes[operator] = m.now.Add(copyTime)
			for _, used := range operator.limits {
				require.LessOrEqual(t, used.store.operatorCounts[used.kind], used.getMaxCount())
				switch used.kind {
				case snapshotSendLimit:
					senders[used.store] = true
				case snapshotReceiveLimit:
					receivers[used.store] = true
				default:
				}
			}
		}
	}
	return m.now.Sub(startTime), len(senders), len(receivers)
}

func TestBothSurvivorsReplaceALostStoreOnManyReceivers(t *testing.T) {
	const regionCount, copyTime = 960, time.Second
	// With two senders, the order of maps decides when a queue runs empty: they reach 80% to 100% of their limit, and one alone at most 50%.
	const twoSenderShare = 0.7
	for _, test := range []struct {
		storeCount, coreCount, senderCount, minReceiverCount int
		minStreamCount                                       float64
	}{
		{6, 8, 1, 1, 3.9}, {9, 8, 1, 2, 7.8}, {450, 1, 2, 12, 8 * twoSenderShare}, {450, 4, 2, 12, 16 * twoSenderShare},
		{450, 8, 2, 12, 32 * twoSenderShare}, {451, 8, 2, 6, 32 * twoSenderShare}, {452, 8, 2, 6, 32 * twoSenderShare}, {453, 8, 2, 12, 32 * twoSenderShare},
	} {
		duration, senderCount, receiverCount := measureReplacement(t, test.storeCount, test.coreCount, regionCount, copyTime)
		require.Greater(t, regionCount*copyTime.Seconds()/duration.Seconds(), test.minStreamCount, "%+v", test)
		require.Equal(t, test.senderCount, senderCount, "%+v", test)
		require.GreaterOrEqual(t, receiverCount, test.minReceiverCount, "%+v", test)
	}
}
