package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// newMembers returns count members that each write one row on each of the stores.
func newMembers(count int, storeIDs ...protocol.NodeID) (members []*member) {
	for range count {
		members = append(members, &member{Request: Request{Mutations: make([]mvcc.Mutation, len(storeIDs))}, storeIDs: storeIDs})
	}
	return members
}

func TestSilentStoreDelaysOnlyItsOwnWritersUntilItAnswers(t *testing.T) {
	var credits creditTable
	now := time.Now()
	admitted, waiting, _ := credits.admit(newMembers(sharedMinRowWindow+5, 1), 1, now)
	require.Len(t, admitted, sharedMinRowWindow/2)
	admitted, waiting, grants := credits.admit(waiting, 1, now)
	require.Len(t, admitted, sharedMinRowWindow/2)

	admitted, waiting, _ = credits.admit(append(append(waiting, newMembers(1, 1, 2)...), newMembers(3, 2)...), 1, now.Add(creditTimeout-1))
	require.Len(t, admitted, 3)
	require.Len(t, waiting, 6)
	_, waiting, _ = credits.admit(waiting, 1, now.Add(2*creditTimeout))
	require.Len(t, waiting, 6)

	// The store runs, so the rows that are still pending wait for a region.
	credits.recordAnswer(grants[1], 1, now.Add(2*creditTimeout))
	_, waiting, _ = credits.admit(waiting, 1, now.Add(2*creditTimeout+1))
	require.Empty(t, waiting)
}

// A store takes a fixed time for each prewrite and each row, and 10,000 clients always wait.
func TestOverloadedStoreStaysBusyWithAShortQueue(t *testing.T) {
	for name, cost := range map[string]struct{ prewrite, row, extraDelay time.Duration }{
		"slow machine": {prewrite: 5 * time.Millisecond, row: 700 * time.Microsecond, extraDelay: sharedMinRowWindow * 700 * time.Microsecond},
		"slow rows":    {row: 100 * time.Microsecond}, "slow prewrites": {prewrite: 20 * time.Millisecond, row: 20 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			const tick, duration, clientCount = 5 * time.Millisecond, 5 * time.Second, 10_000
			type request struct {
				members    []*member
				granted    *grant
				answerTime time.Time
			}
			var credits creditTable
			var queue []request
			var busyDuration, longestDelay time.Duration
			start, waiting := time.Now(), newMembers(clientCount, 1)
			for now, idleTime := start, start; now.Sub(start) < duration; now = now.Add(tick) {
				for ; len(queue) > 0 && !queue[0].answerTime.After(now); queue = queue[1:] {
					credits.recordAnswer(queue[0].granted, 0, now)
					waiting = append(waiting, queue[0].members...)
				}
				admitted, rest, grants := credits.admit(waiting, 1, now)
				if waiting = rest; len(admitted) > 0 {
					serviceTime := cost.prewrite + time.Duration(len(admitted))*cost.row
					idleTime = now.Add(max(idleTime.Sub(now), 0) + serviceTime)
					queue, busyDuration, longestDelay = append(queue, request{admitted, grants[1], idleTime}), busyDuration+serviceTime, max(longestDelay, idleTime.Sub(now))
				}
			}
			require.Greater(t, busyDuration, duration*95/100)
			require.Less(t, longestDelay, creditTimeout+cost.extraDelay)
		})
	}
}

// The store has time to spare, but a gateway that lacks CPU time gets each answer after 360 ms.
func TestSlowGatewayKeepsItsRateAtAnIdleStore(t *testing.T) {
	if knownbug.ExpectFailure(t, "K631", "members without credits") {
		return
	}
	const tick, latencyTickCount, membersPerTick, gatewayCount = 60 * time.Millisecond, 6, 50, 24
	var credits creditTable
	var waiting []*member
	grants, now := make([]*grant, 200), time.Now()
	for i := range grants {
		if now = now.Add(tick); i >= latencyTickCount {
			credits.recordAnswer(grants[i-latencyTickCount], 0, now)
		}
		var granted grantSet
		_, waiting, granted = credits.admit(append(waiting, newMembers(membersPerTick, 1)...), gatewayCount, now)
		grants[i] = granted[1]
	}
	require.Less(t, len(waiting), membersPerTick, "members without credits")
}
