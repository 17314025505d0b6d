package batch

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// minColdRowCount is the minimum window of a single gateway, for rows that each have a region of their own.
const minColdRowCount = sharedMinRowWindow / (1 + entryCredits)

// creditFixture is the credits of one gateway, and the members that wait for them.
type creditFixture struct {
	*waitQueue
	routes       routing.Table
	regionCount  uint64
	gatewayCount int
	now          time.Time
}

func newCreditFixture(gatewayCount int) *creditFixture {
	return &creditFixture{waitQueue: newWaitQueue(&creditTable{}), gatewayCount: gatewayCount, now: time.Now()}
}

func getRegionKey(regionID uint64) keys.Key { return binary.BigEndian.AppendUint64(nil, regionID) }

func (f *creditFixture) setLeader(regionID uint64, storeID protocol.NodeID, term uint64) {
	f.routes.Insert(&protocol.RegionRoute{
		Region:       &protocol.RegionDescriptor{RegionId: regionID, StartKey: getRegionKey(regionID), EndKey: getRegionKey(regionID + 1), Epoch: 1},
		LeaderNodeId: uint64(storeID), LeaderTerm: term,
	})
}

// newHotMembers returns count members that each write one row on each of the stores, all in the same new regions.
func (f *creditFixture) newHotMembers(count int, storeIDs ...protocol.NodeID) (members []*member) {
	var mutations []mvcc.Mutation
	for _, storeID := range storeIDs {
		f.regionCount++
		f.setLeader(f.regionCount, storeID, 1)
		mutations = append(mutations, mvcc.Mutation{Key: getRegionKey(f.regionCount)})
	}
	for i := range count {
		members = append(members, &member{Request: Request{Mutations: mutations}})
		members[i].findRegions(&f.routes, f.now)
	}
	return members
}

// newMembers is newHotMembers with a region for each row.
func (f *creditFixture) newMembers(count int, storeIDs ...protocol.NodeID) (members []*member) {
	for range count {
		members = append(members, f.newHotMembers(1, storeIDs...)...)
	}
	return members
}

// runTick forms a batch after elapsed.
func (f *creditFixture) runTick(elapsed time.Duration, arrivals ...*member) ([]*member, grantSet) {
	f.now = f.now.Add(elapsed)
	return f.admit(arrivals, &f.routes, f.gatewayCount, f.now)
}

func TestSilentStoreDelaysOnlyItsOwnWritersUntilItAnswers(t *testing.T) {
	f := newCreditFixture(1)
	admitted, _ := f.runTick(0, f.newMembers(minColdRowCount+5, 1)...)
	require.Len(t, admitted, minColdRowCount/2)
	admitted, grants := f.runTick(0)
	require.Len(t, admitted, minColdRowCount/2)

	admitted, _ = f.runTick(creditTimeout-1, append(f.newMembers(1, 1, 2), f.newMembers(3, 2)...)...)
	require.Len(t, admitted, 3)
	require.Equal(t, 6, f.memberCount)
	f.runTick(creditTimeout + 1)
	require.Equal(t, 6, f.memberCount)

	f.credits.recordAnswer(grants[1], 1, time.Millisecond, f.now)
	f.runTick(1)
	require.Equal(t, 6, f.memberCount, "a report without a locked row is no answer")
	f.credits.recordAnswer(grants[1], 0, time.Millisecond, f.now)
	f.runTick(1)
	require.Zero(t, f.memberCount)
}

// The store answers for most rows at once, so those that stay pending wait for an unavailable region.
func TestRowsOfAnUnavailableRegionLoseTheirCredits(t *testing.T) {
	f := newCreditFixture(1)
	_, grants := f.runTick(0, f.newMembers(minColdRowCount/2, 1)...)
	f.credits.recordAnswer(grants[1], 0.4, time.Millisecond, f.now.Add(time.Millisecond))
	require.Positive(t, f.credits.getStore(1, f.now.Add(creditTimeout-1)).rows.heldCredits)
	require.Zero(t, f.credits.getStore(1, f.now.Add(creditTimeout)).rows.heldCredits)
}

// storeModel answers its requests in order. It takes a fixed time for each prewrite and each row.
type storeModel struct {
	prewriteCost, rowCost time.Duration
	// transitDelay passes between the store's answer and its arrival at the gateway.
	transitDelay time.Duration

	requests                     []modelRequest
	idleTime                     time.Time
	busyDuration, longestLatency time.Duration
}

type modelRequest struct {
	members    []*member
	granted    *grant
	latency    time.Duration
	answerTime time.Time
}

// runTick passes the answers of the tick to f, and sends the next batch. With isClosedLoop, the answered members arrive again.
func (s *storeModel) runTick(f *creditFixture, tick time.Duration, isClosedLoop bool, arrivals ...*member) {
	for ; len(s.requests) > 0 && !s.requests[0].answerTime.After(f.now.Add(tick)); s.requests = s.requests[1:] {
		answered := s.requests[0]
		if f.credits.recordAnswer(answered.granted, 0, answered.latency, answered.answerTime); isClosedLoop {
			arrivals = append(arrivals, answered.members...)
		}
	}
	if admitted, grants := f.runTick(tick, arrivals...); len(admitted) > 0 {
		serviceTime := s.prewriteCost + time.Duration(len(admitted))*s.rowCost
		latency := max(s.idleTime.Sub(f.now), 0) + serviceTime
		s.idleTime, s.busyDuration, s.longestLatency = f.now.Add(latency), s.busyDuration+serviceTime, max(s.longestLatency, latency)
		s.requests = append(s.requests, modelRequest{admitted, grants[1], latency, s.idleTime.Add(s.transitDelay)})
	}
}

// 10,000 clients always wait.
func TestOverloadedStoreStaysBusyWithAShortQueue(t *testing.T) {
	for name, test := range map[string]struct {
		store      storeModel
		extraDelay time.Duration
	}{
		"slow machine":   {storeModel{prewriteCost: 5 * time.Millisecond, rowCost: 700 * time.Microsecond}, 256 * 700 * time.Microsecond},
		"slow rows":      {store: storeModel{rowCost: 100 * time.Microsecond}},
		"slow prewrites": {store: storeModel{prewriteCost: 20 * time.Millisecond, rowCost: 20 * time.Microsecond}},
	} {
		t.Run(name, func(t *testing.T) {
			const tick, duration = 5 * time.Millisecond, 5 * time.Second
			f, store := newCreditFixture(1), test.store
			store.runTick(f, tick, true, f.newMembers(10_000, 1)...)
			for range duration/tick - 1 {
				store.runTick(f, tick, true)
			}
			require.Greater(t, store.busyDuration, duration*95/100)
			require.Less(t, store.longestLatency, creditTimeout+test.extraDelay)
		})
	}
}

const fleetTick, fleetGatewayCount = 60 * time.Millisecond, 24

// The store needs 1.3 s for the usual minimum window.
func TestSaturatedStoreGetsLessThanTheMinimumWindow(t *testing.T) {
	const tickCount = 200
	f, store := newCreditFixture(1), storeModel{rowCost: 5 * time.Millisecond}
	store.runTick(f, fleetTick, true, f.newMembers(1000, 1)...)
	for i := range 2 * tickCount {
		if store.runTick(f, fleetTick, true); i == tickCount-1 {
			store.busyDuration, store.longestLatency = 0, 0
		}
	}
	require.Less(t, store.longestLatency, time.Second)
	require.Greater(t, store.busyDuration, tickCount*fleetTick*95/100)
}

func TestPendingRowsOfASaturatedStoreKeepTheirCredits(t *testing.T) {
	const latency = 2 * creditTimeout
	f := newCreditFixture(1)
	_, grants := f.runTick(0, f.newMembers(minColdRowCount/2, 1)...)
	f.credits.recordAnswer(grants[1], 0.9, latency, f.now.Add(latency))
	admitted, _ := f.runTick(2*latency-1, f.newMembers(1, 1)...)
	require.Empty(t, admitted)
	admitted, _ = f.runTick(2 * latency)
	require.Empty(t, admitted)
	f.credits.recordAnswer(grants[1], 0, 4*latency, f.now)
	admitted, _ = f.runTick(1)
	require.Len(t, admitted, 1)
}

// The gateway of an overloaded store gets each answer 300 ms late.
func TestSlowGatewayKeepsAnOverloadedStoreBusyWithAShortQueue(t *testing.T) {
	const tickCount = 500
	f, store := newCreditFixture(fleetGatewayCount), storeModel{rowCost: time.Millisecond, transitDelay: 300 * time.Millisecond}
	store.runTick(f, fleetTick, true, f.newHotMembers(5000, 1)...)
	for range tickCount - 1 {
		store.runTick(f, fleetTick, true)
	}
	require.Greater(t, store.busyDuration, tickCount*fleetTick*95/100)
	require.Less(t, store.longestLatency, creditTimeout+smallestMinRowWindow*store.rowCost)
}

// The store has time to spare, but a gateway that lacks CPU time gets each answer after 360 or 600 ms.
func TestSlowGatewayKeepsItsRateAtAnIdleStore(t *testing.T) {
	const membersPerTick = 50
	for _, transitDelay := range []time.Duration{335 * time.Millisecond, 575 * time.Millisecond} {
		f, store := newCreditFixture(fleetGatewayCount), storeModel{prewriteCost: 25 * time.Millisecond, transitDelay: transitDelay}
		for range 200 {
			store.runTick(f, fleetTick, false, f.newMembers(membersPerTick, 1)...)
		}
		require.Zero(t, f.memberCount, "members without credits at a transitDelay of %v", transitDelay)
	}
}

// The store has three times the capacity that the gateway needs.
func TestBacklogOfAStallDrainsAtTheStoresCapacity(t *testing.T) {
	const membersPerTick, stallTickCount = 200, 15
	f, store := newCreditFixture(fleetGatewayCount), storeModel{rowCost: fleetTick / membersPerTick / 3, transitDelay: 100 * time.Millisecond}
	runTicks := func(count int) {
		for range count {
			store.runTick(f, fleetTick, false, f.newHotMembers(membersPerTick, 1)...)
		}
	}
	runTicks(50)
	store.idleTime = f.now.Add(stallTickCount * fleetTick)
	runTicks(stallTickCount)
	require.Greater(t, f.memberCount, 5*membersPerTick)
	runTicks(stallTickCount * 2 / 3) // A store that never idles needs half of the stall's length.
	require.Zero(t, f.memberCount)
}

func TestRowsOfOneRegionShareTheCreditsOfTheirLogEntry(t *testing.T) {
	f := newCreditFixture(1)
	admitted, _ := f.runTick(0, f.newHotMembers(sharedMinRowWindow, 1)...)
	require.Len(t, admitted, sharedMinRowWindow/2-entryCredits)
}

func TestWaitingMembersKeepTheirOrderAcrossStores(t *testing.T) {
	f := newCreditFixture(1)
	_, first := f.runTick(0, f.newMembers(minColdRowCount, 1, 2)...)
	_, second := f.runTick(0)
	arrivals := slices.Concat(f.newMembers(2, 2), f.newMembers(2, 1, 2), f.newMembers(2, 1), f.newMembers(2, 2, 1))
	admitted, _ := f.runTick(0, arrivals...)
	require.Empty(t, admitted)

	f.credits.release(grantSet{1: first[1]})
	admitted, _ = f.runTick(0)
	require.Equal(t, arrivals[4:6], admitted)
	f.credits.release(second)
	admitted, _ = f.runTick(0)
	require.Equal(t, slices.Concat(arrivals[:4], arrivals[6:]), admitted)
}

func TestTickDoesNotVisitTheMembersOfAFullStore(t *testing.T) {
	f := newCreditFixture(1)
	f.runTick(0, f.newHotMembers(2*sharedMinRowWindow, 1)...)
	f.runTick(0)
	for _, blocked := range f.listMembers() {
		blocked.regions = nil // A visit panics.
	}
	admitted, _ := f.runTick(maxRouteAge-1, f.newMembers(1, 2)...)
	require.Len(t, admitted, 1)
	require.Greater(t, f.memberCount, sharedMinRowWindow)
}

func TestWaitingMembersFollowTheLeaderOfTheirRegion(t *testing.T) {
	f := newCreditFixture(1)
	f.runTick(0, f.newMembers(minColdRowCount+3, 1)...)
	f.runTick(0)
	f.setLeader(f.regionCount, 2, 2)
	admitted, grants := f.runTick(maxRouteAge)
	require.Len(t, admitted, 1)
	require.Contains(t, grants, protocol.NodeID(2))
	require.Equal(t, 2, f.memberCount)
}

// The two stores answer in turn, and members of one store take all room at once.
func TestMemberOfTwoOverloadedStoresIsNotStarved(t *testing.T) {
	f := newCreditFixture(1)
	grants := map[protocol.NodeID][]*grant{}
	runTick := func(arrivals ...*member) []*member {
		admitted, added := f.runTick(0, arrivals...)
		for storeID, granted := range added {
			grants[storeID] = append(grants[storeID], granted)
		}
		return admitted
	}
	runTick(slices.Concat(f.newMembers(minColdRowCount, 1), f.newMembers(minColdRowCount, 2))...)
	runTick()
	transfer := f.newMembers(1, 1, 2)[0]
	runTick(slices.Concat([]*member{transfer}, f.newMembers(4*minColdRowCount, 1), f.newMembers(4*minColdRowCount, 2))...)
	var admitted []*member
	for _, storeID := range []protocol.NodeID{1, 2} {
		f.credits.release(grantSet{storeID: grants[storeID][0]})
		admitted = runTick()
	}
	require.True(t, slices.Contains(admitted, transfer))
}

func TestOlderTransactionsGetCreditsFirst(t *testing.T) {
	f := newCreditFixture(1)
	_, grants := f.runTick(0, f.newMembers(minColdRowCount, 1)...)
	f.runTick(0)
	arrivals := f.newMembers(2, 1)
	arrivals[0].rank, arrivals[1].rank = 2, 1
	f.runTick(0, arrivals...)
	f.credits.release(grants)
	admitted, _ := f.runTick(0)
	require.Equal(t, []*member{arrivals[1], arrivals[0]}, admitted)
}

// K1283: a failed call counted as an answer, so a store that returned got its whole backlog at once.
func TestFailedCallsDoNotOpenTheWindow(t *testing.T) {
	queue := &Queue{}
	f := newCreditFixture(1)
	f.waitQueue = newWaitQueue(&queue.credits)
	for arrivals := f.newMembers(20*minColdRowCount, 1); len(arrivals)+f.memberCount > 0; arrivals = nil {
		admitted, grants := f.runTick(time.Millisecond, arrivals...)
		require.Len(t, admitted, minColdRowCount/2)
		failed := &batch{queue: queue, grants: grants}
		failed.shares = []share{{KeyBatch: routing.KeyBatch[mvcc.Mutation]{Store: &routing.Store{ID: 1}}, isSettled: []bool{false}, pendingCount: 1}}
		failed.members, failed.shares[0].Regions = admitted[:1], []routing.RegionItems[mvcc.Mutation]{{Items: admitted[0].Mutations}}
		failed.acceptResult(0, &protocol.PrewriteResult{Status: mvcc.StatusUnavailable})
	}
}
