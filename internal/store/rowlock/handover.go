package rowlock

import (
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// maxHandoverKeyCount bounds the locks of one message.
const maxHandoverKeyCount = 4096

// Sender queues messages for other stores, without blocking. It may lose them.
type Sender interface {
	SendHandover(target protocol.NodeID, handover *protocol.RowLockHandover)
	SendNotice(target protocol.NodeID, notice *protocol.RowLockNotice)
}

// HandOver copies the locks in span to target, which is about to succeed this store as the leader. Their
// owners do not know, so their notices are passed on. The store keeps its own copies, in case the transfer fails.
// Waiters are not copied: their waits end, and they queue again at the new leader. It reports whether it has sent any lock.
func (t *Table) HandOver(span keys.Span, target protocol.NodeID) (hasSent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	handover := &protocol.RowLockHandover{}
	for _, held := range t.locks {
		if held.key < string(span.Start) || held.key >= string(span.End) {
			continue
		}
		for len(held.queue) > 0 {
			held.dequeue(len(held.queue) - 1)
		}
		for _, granted := range held.grants {
			if t.owners[granted.owner.GetId()] != granted.owner {
				continue // Its release is under way.
			}
			handover.Locks = append(handover.Locks, &protocol.HandedLock{
				Key: []byte(held.key), Owner: granted.owner.RowLockOwner, Mode: granted.mode, Sequence: granted.sequence,
				LeaseNanoseconds: int64(time.Until(granted.owner.leaseEnd)), AwaitedKey: granted.owner.awaitedKey, NoticeSequence: granted.owner.sequence,
			})
			if hasSent = true; !slices.Contains(granted.owner.successors, target) {
				granted.owner.successors = append(granted.owner.successors, target)
			}
		}
		if len(handover.Locks) >= maxHandoverKeyCount {
			t.Sender.SendHandover(target, handover)
			handover = &protocol.RowLockHandover{}
		}
	}
	if len(handover.Locks) > 0 {
		t.Sender.SendHandover(target, handover)
	}
	return hasSent
}

// TakeOver adds the locks of a handover, whatever else their keys have.
func (t *Table) TakeOver(handover *protocol.RowLockHandover) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, handed := range handover.GetLocks() {
		holder := t.openOwnerLocked(handed.GetOwner(), time.Duration(handed.GetLeaseNanoseconds()))
		if handed.GetNoticeSequence() > holder.sequence {
			holder.awaitedKey, holder.sequence = handed.GetAwaitedKey(), handed.GetNoticeSequence()
		}
		t.openLockLocked(handed.GetKey()).addGrant(holder, handed.GetMode(), Request{Sequence: handed.GetSequence()})
	}
}

// passOnLocked sends a notice that the store has not seen before to the successors of its sender.
func (t *Table) passOnLocked(sender *owner, notice *protocol.RowLockNotice) {
	for _, target := range sender.successors {
		t.Sender.SendNotice(target, notice)
	}
}
