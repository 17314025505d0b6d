// Package slot keeps replication slots in the meta group, so that any gateway can resume one.
//
// A slot is a protocol.HistoryHold at its confirmed position. The session that uses it has a lease in the same record,
// and each change is a compare-and-swap. The lease only keeps two consumers from sharing a slot by mistake: a paused
// gateway that outlives its lease still sends a correct stream, and can no longer move the slot.
package slot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

const (
	// Plugin is the only output plugin.
	Plugin     = "pgoutput"
	holdPrefix = "slot/"
)

var namePattern = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)

// ToLSN returns the position that follows the commits at ts. The LSN of a commit is its timestamp.
func ToLSN(ts protocol.Timestamp) pglogrepl.LSN { return pglogrepl.LSN(ts + 1) }

// FromLSN returns the last timestamp before lsn, or 0.
func FromLSN(lsn pglogrepl.LSN) protocol.Timestamp { return protocol.Timestamp(max(lsn, 1) - 1) }

// Slot is one state of a replication slot.
type Slot struct {
	Name string
	// ConfirmedTS is the timestamp through which the consumer has all commits.
	ConfirmedTS protocol.Timestamp
	MaxLag      time.Duration
	// IsActive is set while a session has the slot, and IsLost once garbage collection has passed ConfirmedTS.
	IsActive, IsLost bool
	State

	hold *protocol.HistoryHold
}

// State is the data of a slot's hold.
type State struct {
	IsTemporary bool `json:"is_temporary,omitempty"`
	// LeaseID is the timestamp at which the session with ProcessID has acquired the slot, or 0.
	LeaseID    protocol.Timestamp `json:"lease_id,omitempty"`
	LeaseEndTS protocol.Timestamp `json:"lease_end_ts,omitempty"`
	ProcessID  uint32             `json:"process_id,omitempty"`
}

// List returns the slots, and the timestamp by which it has judged their leases. It drops the temporary ones of failed gateways.
func List(ctx context.Context, meta *metaclient.Client) (slots []*Slot, now protocol.Timestamp, err error) {
	if now, err = meta.GetTimestamp(ctx); err != nil {
		return nil, 0, err
	}
	holds, safePoint, err := meta.ListHistoryHolds(ctx)
	for _, hold := range holds {
		name, isSlot := strings.CutPrefix(hold.Name, holdPrefix)
		if !isSlot {
			continue
		}
		slot := &Slot{Name: name, ConfirmedTS: protocol.Timestamp(hold.Timestamp), MaxLag: time.Duration(hold.MaxLagNanoseconds), hold: hold}
		if err := json.Unmarshal(hold.Data, &slot.State); err != nil {
			return nil, 0, fmt.Errorf("decode the replication slot %q: %w", name, err)
		}
		slot.IsActive, slot.IsLost = slot.LeaseEndTS > now, slot.ConfirmedTS < safePoint
		if slot.IsActive || !slot.IsTemporary || meta.SwapHistoryHold(ctx, hold, nil) != nil {
			slots = append(slots, slot)
		}
	}
	return slots, now, err
}

func find(ctx context.Context, meta *metaclient.Client, name string) (*Slot, protocol.Timestamp, error) {
	slots, now, err := List(ctx, meta)
	if err != nil {
		return nil, 0, err
	} else if index := slices.IndexFunc(slots, func(slot *Slot) bool { return slot.Name == name }); index >= 0 {
		return slots[index], now, nil
	}
	return nil, 0, sqlerror.New(sqlerror.UndefinedObject, "replication slot %q does not exist", name)
}

// store writes the slot's fields, unless another session has changed it since it was read.
func (s *Slot) store(ctx context.Context, meta *metaclient.Client) error {
	data, err := json.Marshal(s.State)
	if err != nil {
		return err
	}
	next := &protocol.HistoryHold{Name: holdPrefix + s.Name, Timestamp: uint64(s.ConfirmedTS), MaxLagNanoseconds: int64(s.MaxLag), Data: data}
	switch err := meta.SwapHistoryHold(ctx, s.hold, next); {
	case err == nil:
		s.hold = next
		return nil
	case errors.Is(err, metaclient.ErrBelowSafePoint):
		return NewLostError(s.Name)
	case errors.Is(err, metaclient.ErrTooManyHolds):
		return sqlerror.New(sqlerror.ConfigurationLimitExceeded, "all %d replication slots are in use", protocol.MaxHistoryHoldCount).
			WithHint("Drop one with pg_drop_replication_slot.")
	default:
		return err
	}
}

// NewLostError returns the error for a slot whose changes can no longer be read.
func NewLostError(name string) *sqlerror.Error {
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "cannot read from logical replication slot %q", name).
		WithDetail("The cluster no longer has its changes: it has fallen behind by more than its tessel.max_slot_lag, or a region was recovered or repaired since.").
		WithHint("Drop the slot, and copy the tables again with a new one.")
}

func (s *Slot) newActiveError() error {
	return sqlerror.New(sqlerror.ObjectInUse, "replication slot %q is active for PID %d", s.Name, s.ProcessID)
}
