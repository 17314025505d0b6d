package slot

import (
	"context"
	"errors"
	"sync"
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
)

// dropPollInterval separates the attempts to drop an active slot.
const dropPollInterval = 100 * time.Millisecond

// Holder acts on slots for one session, and has its temporary ones. It is safe for concurrent use, and must be closed.
type Holder struct {
	Meta      *metaclient.Client
	ProcessID uint32

	// temporary has a *Lease by its name.
	temporary sync.Map
}

// Definition describes a new slot.
type Definition struct {
	Name, Plugin string
	IsTemporary  bool
	MaxLag       time.Duration
}

// Create returns the timestamp of the slot's snapshot. The slot has the commits above it.
func (h *Holder) Create(ctx context.Context, definition Definition) (protocol.Timestamp, error) {
	if !namePattern.MatchString(definition.Name) {
		return 0, sqlerror.New(sqlerror.InvalidName, "invalid replication slot name %q", definition.Name).
			WithHint("A name has 1 to 63 lower-case letters, digits and underscores.")
	} else if definition.Plugin != Plugin {
		return 0, sqlerror.Unsupported("the output plugin %q", definition.Plugin).WithHint("Use %s.", Plugin)
	}
	_, now, err := List(ctx, h.Meta)
	if err != nil {
		return 0, err
	}
	slot := &Slot{Name: definition.Name, ConfirmedTS: now, MaxLag: definition.MaxLag, State: State{IsTemporary: definition.IsTemporary}}
	if !slot.IsTemporary {
		err = slot.store(ctx, h.Meta)
	} else if lease, leaseErr := acquireLease(ctx, h.Meta, slot, h.ProcessID, now); leaseErr != nil {
		err = leaseErr
	} else {
		h.temporary.Store(slot.Name, lease)
	}
	if errors.Is(err, metaclient.ErrHoldChanged) {
		return 0, sqlerror.New(sqlerror.DuplicateObject, "replication slot %q already exists", slot.Name)
	}
	return now, err
}

// Acquire returns the lease of a slot that no other session uses. Release must follow.
func (h *Holder) Acquire(ctx context.Context, name string) (*Lease, error) {
	if own, isOwn := h.temporary.Load(name); isOwn {
		return own.(*Lease), nil
	}
	for {
		slot, now, err := find(ctx, h.Meta, name)
		if err != nil {
			return nil, err
		} else if slot.IsLost {
			return nil, NewLostError(name)
		} else if slot.IsActive {
			return nil, slot.newActiveError()
		}
		if lease, err := acquireLease(ctx, h.Meta, slot, h.ProcessID, now); !errors.Is(err, metaclient.ErrHoldChanged) {
			return lease, err
		}
	}
}

// Release stores the confirmed position and ends lease, even if ctx has ended. The session keeps a temporary slot.
func (h *Holder) Release(ctx context.Context, lease *Lease) error {
	if lease.isTemporary {
		return nil
	}
	return lease.end(ctx)
}

// Advance raises the slot's position to ts, or to the present if that is earlier, and returns the position.
func (h *Holder) Advance(ctx context.Context, name string, ts protocol.Timestamp) (protocol.Timestamp, error) {
	now, err := h.Meta.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	}
	lease, err := h.Acquire(ctx, name)
	if err != nil {
		return 0, err
	}
	lease.Confirm(min(ts, now))
	return lease.GetConfirmedTS(), h.Release(ctx, lease)
}

// Drop removes a slot. If another session uses it, it fails or, with waits, waits.
func (h *Holder) Drop(ctx context.Context, name string, waits bool) error {
	if own, isOwn := h.temporary.LoadAndDelete(name); isOwn {
		return own.(*Lease).end(ctx)
	}
	for {
		switch slot, _, err := find(ctx, h.Meta, name); {
		case err != nil:
			return err
		case slot.IsActive && !waits:
			return slot.newActiveError()
		case slot.IsActive:
			timeutil.Sleep(ctx, dropPollInterval)
		default:
			if err := h.Meta.SwapHistoryHold(ctx, slot.hold, nil); !errors.Is(err, metaclient.ErrHoldChanged) {
				return err
			}
		}
	}
}

// Close drops the temporary slots. List drops those for which that fails.
func (h *Holder) Close(ctx context.Context) {
	for _, own := range h.temporary.Range {
		_ = own.(*Lease).end(ctx)
	}
}
