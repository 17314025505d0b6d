package activity

import (
	"context"
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// LockOwner is the session behind a lock. ProcessID is 0 and User empty for the commit of a batch or of the gateway itself.
type LockOwner struct {
	// Gateway is empty if the lock is abandoned.
	Gateway, User string
	ProcessID     uint32
}

// FindLockOwners asks the gateways for each of owners. One without a process ID is the start_ts of a commit.
func (t *Tracker) FindLockOwners(ctx context.Context, owners []*protocol.RowLockOwner) ([]LockOwner, error) {
	if len(owners) == 0 {
		return nil, nil
	}
	found := make([]LockOwner, len(owners))
	answers, err := t.CallGateways(ctx, &protocol.GatewayCall{LockOwners: owners})
	for _, answer := range answers {
		for _, claim := range answer.LockClaims {
			if int(claim.Index) < len(found) {
				found[claim.Index] = LockOwner{Gateway: answer.GatewayName, User: claim.User, ProcessID: claim.ProcessId}
			}
		}
	}
	return found, err
}

func (t *Tracker) claimLocks(owners []*protocol.RowLockOwner) (claims []*protocol.LockClaim) {
	for i, owner := range owners {
		claim, isOwn := &protocol.LockClaim{Index: uint32(i), ProcessId: owner.GetProcessId()}, false
		if claim.ProcessId == 0 && t.config.FindCommit != nil {
			claim.ProcessId, isOwn = t.config.FindCommit(protocol.Timestamp(owner.GetId()))
		}
		if txn.GetClientProcessID(claim.ProcessId) != claim.ProcessId {
			isOwn = slices.ContainsFunc(t.config.ReportSessionLocks(false), func(session *protocol.SessionLocks) bool { return session.ProcessId == claim.ProcessId })
			claim.ProcessId = 0
		}
		var hasSession bool
		claim.User, hasSession = t.findUser(claim.ProcessId)
		if isOwn || hasSession {
			claims = append(claims, claim)
		}
	}
	return claims
}

func (t *Tracker) findUser(processID uint32) (user string, hasSession bool) {
	t.mutex.Lock()
	session, hasSession := t.sessions[processID]
	t.mutex.Unlock()
	if !hasSession {
		return "", false
	}
	return session.Describe().User, true
}
