package slot

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

const (
	// leaseDuration is how long a slot stays active after its gateway has failed.
	leaseDuration = 5 * time.Second
	// renewalInterval separates the writes of a lease and of the confirmed position.
	renewalInterval = time.Second
)

// Lease is a session's use of a slot. Its exported methods are safe for concurrent use.
type Lease struct {
	Name string

	meta        *metaclient.Client
	isTemporary bool
	confirmedTS atomic.Uint64
	ctx         context.Context
	cancel      context.CancelCauseFunc
	// slot belongs to the renewals until isStopped is closed.
	slot      *Slot
	isStopped chan struct{}
}

// acquireLease stores slot, which may be new, as that of the session with processID.
func acquireLease(ctx context.Context, meta *metaclient.Client, slot *Slot, processID uint32, now protocol.Timestamp) (*Lease, error) {
	slot.LeaseID, slot.LeaseEndTS, slot.ProcessID = now, now.Add(leaseDuration), processID
	if err := slot.store(ctx, meta); err != nil {
		return nil, err
	}
	lease := &Lease{Name: slot.Name, meta: meta, isTemporary: slot.IsTemporary, slot: slot, isStopped: make(chan struct{})}
	lease.confirmedTS.Store(uint64(slot.ConfirmedTS))
	lease.ctx, lease.cancel = context.WithCancelCause(context.Background())
	go lease.runRenewals()
	return lease, nil
}

// Context ends, with the reason as its cause, when the slot is lost or another session has taken it.
func (l *Lease) Context() context.Context { return l.ctx }

// GetConfirmedTS returns the highest confirmed timestamp, which may not be stored yet.
func (l *Lease) GetConfirmedTS() protocol.Timestamp { return protocol.Timestamp(l.confirmedTS.Load()) }

// Confirm raises the slot's position to ts with the next renewal. Its calls must not overlap.
func (l *Lease) Confirm(ts protocol.Timestamp) {
	l.confirmedTS.Store(uint64(max(ts, l.GetConfirmedTS())))
}

func (l *Lease) runRenewals() {
	defer close(l.isStopped)
	for timeutil.Sleep(l.ctx, renewalInterval) {
		now, err := l.meta.GetTimestamp(l.ctx)
		if err == nil {
			err = l.update(l.ctx, func(slot *Slot) error {
				slot.LeaseEndTS = now.Add(leaseDuration)
				return slot.store(l.ctx, l.meta)
			})
		}
		if _, isFinal := errors.AsType[*sqlerror.Error](err); isFinal {
			l.cancel(err)
		}
	}
}

// update calls write for the slot at its confirmed position. It calls it again if an earlier write with an unknown outcome has changed the slot.
func (l *Lease) update(ctx context.Context, write func(*Slot) error) error {
	for {
		next := *l.slot
		next.ConfirmedTS = l.GetConfirmedTS()
		if err := write(&next); !errors.Is(err, metaclient.ErrHoldChanged) {
			if err == nil {
				l.slot = &next
			}
			return err
		}
		current, _, err := find(ctx, l.meta, l.Name)
		if err != nil {
			return err
		} else if current.LeaseID != l.slot.LeaseID {
			return sqlerror.New(sqlerror.ObjectInUse, "another session has acquired replication slot %q", l.Name)
		}
		l.slot = current
	}
}

// end stores the confirmed position and releases the slot, or drops a temporary one. After a failure, the lease expires.
func (l *Lease) end(ctx context.Context) error {
	l.cancel(nil)
	<-l.isStopped
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseDuration)
	defer cancel()
	return l.update(ctx, func(slot *Slot) error {
		if l.isTemporary {
			return l.meta.SwapHistoryHold(ctx, slot.hold, nil)
		}
		slot.State = State{}
		return slot.store(ctx, l.meta)
	})
}
