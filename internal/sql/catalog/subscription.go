package catalog

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// A subscription has one record, and one progress key for each of its writers. It is in no Snapshot and no backup.
//
// Each transaction of a writer also writes its progress key, after it has compared the key's epoch with its own.
// Whoever takes the subscription over, or alters it, writes a higher epoch to all those keys. So no transaction of an
// earlier epoch commits afterwards, even if its gateway was paused or its outcome is still unknown.

const (
	// StreamWriter is the index of the writer whose position is the applied LSN. The others copy tables.
	StreamWriter = 0
	// SubscriptionWriterCount includes StreamWriter.
	SubscriptionWriterCount = 1 + 8
)

// ErrSubscriptionChanged reports that a subscription was dropped, altered or taken over since its epoch was read.
var ErrSubscriptionChanged = errors.New("the subscription was dropped, altered or taken over by another gateway")

// Subscription follows the publications of a PostgreSQL server.
type Subscription struct {
	ID                               keys.TableID
	Name, ConnectionString, SlotName string
	Publications                     []string
	IsEnabled                        bool
	// Tables has those that were published at RefreshLSN.
	Tables     []SubscribedTable
	RefreshLSN uint64
	// FormerPublications has, in order, those that apply instead of Publications to the log before a SET PUBLICATION.
	FormerPublications []FormerPublications `cbor:",omitempty"`
	// SlotLSN is the LSN at which the slot began, or 0 if that is unknown.
	SlotLSN uint64 `cbor:",omitempty"`
	// Timeline is the publisher's last known one, and TimelineHistory has its ancestors. It is 0 before the first connection.
	Timeline        int32          `cbor:",omitempty"`
	TimelineHistory []TimelineFork `cbor:",omitempty"`
	// IsLogRewound is set once the publisher's log has ended before the applied changes. Its growth would hide that again.
	IsLogRewound bool `cbor:",omitempty"`
	// SourceStartTime is when the publisher had started at the last connection, in Unix microseconds, or 0.
	SourceStartTime int64 `cbor:",omitempty"`
	// NewSourceTables, unless nil, is stored together with the record.
	NewSourceTables SourceTables `cbor:"-"`
	// SourceID is the system identifier of the server that the LSNs refer to, or empty before the first connection.
	SourceID string
	Epoch    uint64
	Status   SubscriptionStatus
}

// FormerPublications selects the changes of the transactions that commit before EndLSN.
type FormerPublications struct {
	Names  []string
	EndLSN uint64
}

// TimelineFork is an entry of a timeline's history: the log of Timeline is shared up to EndLSN.
type TimelineFork struct {
	Timeline int32
	EndLSN   uint64
}

// SourceCommit identifies a transaction in the publisher's log, by the start of its commit record and its time in Unix microseconds.
type SourceCommit struct {
	LSN  uint64
	Time int64
}

// SubscribedTable is a published table, which has the same name on both sides.
type SubscribedTable struct {
	SourceOID    uint32
	Schema, Name string
	NeedsCopy    bool
	// HasPartialCopy is set from before the first copied row until the copy is complete.
	HasPartialCopy bool
	// The copy has the transactions that committed before StartLSN.
	StartLSN uint64
	// HasLeft is set for a table that is no longer published, and gets only the changes before RefreshLSN.
	HasLeft bool `cbor:",omitempty"`
}

// SubscriptionStatus is what the gateway that runs a subscription has last reported.
type SubscriptionStatus struct {
	// GatewayName is empty while any gateway may claim the subscription.
	GatewayName string
	HeartbeatTS protocol.Timestamp
	IsStreaming bool
	// Error is why the subscription has stopped, or why its last attempt has failed.
	Error                   string
	CopiedRowCount          int64
	ReceivedLSN, AppliedLSN uint64
	// All that the source had committed at AppliedTime, by its own clock, is applied. The times are in Unix microseconds, or 0.
	AppliedTime, SendTime, ReceiptTime int64
	// LastCommit is a transaction whose changes are applied. At the start of an epoch, no later one with changes
	// lies between TrackedLSN and AppliedLSN.
	LastCommit SourceCommit `cbor:",omitzero"`
	TrackedLSN uint64       `cbor:",omitempty"`
}

// GetState returns "stopped" after an error that needs an operator, or else "disabled", "copying", "streaming" or "connecting".
func (s *Subscription) GetState() string {
	switch {
	case !s.IsEnabled && s.Status.Error != "":
		return "stopped"
	case !s.IsEnabled:
		return "disabled"
	case s.Status.IsStreaming:
		return "streaming"
	}
	for _, table := range s.Tables {
		if table.HasPartialCopy || table.StartLSN > s.Status.AppliedLSN {
			return "copying"
		}
	}
	return "connecting"
}

// GetLag returns how far the tables were behind the source at the last report, and at now if the reports have ended.
func (s *Subscription) GetLag(now time.Time) (lag time.Duration, isKnown bool) {
	if reportTime := s.Status.HeartbeatTS.Time(); s.Status.IsStreaming && now.Sub(reportTime) < 2*SubscriptionHeartbeatInterval {
		now = reportTime
	}
	return max(now.Sub(time.UnixMicro(s.Status.AppliedTime)), 0), s.Status.AppliedTime != 0
}

// SubscriptionHeartbeatInterval is the time between two writes of a SubscriptionStatus.
const SubscriptionHeartbeatInterval = 500 * time.Millisecond

type writerProgress struct {
	Epoch, Position uint64
	// LastCommit and TrackedLSN are as in SubscriptionStatus. Only AdvanceStream keeps them when Position changes, and no earlier release does.
	LastCommit SourceCommit `cbor:",omitzero"`
	TrackedLSN uint64       `cbor:",omitempty"`
}

func getProgressKey(id keys.TableID, writerIndex int) keys.Key {
	return append(newSystemKey(subscriptionProgressTableID, id), byte(writerIndex))
}

// ListSubscriptions returns the current subscriptions, sorted by ID, and the time at which it has read them.
func (c *Catalog) ListSubscriptions(ctx context.Context) ([]*Subscription, time.Time, error) {
	reader, err := c.transactions.Begin(ctx)
	if err != nil {
		return nil, time.Time{}, err
	}
	defer reader.Close()
	subscriptions, err := scanSubscriptions(ctx, reader)
	return subscriptions, reader.ReadTS().Time(), err
}

// ListSubscriptions returns the subscriptions as the editor's transaction sees them.
func (e *Editor) ListSubscriptions() ([]*Subscription, error) {
	return scanSubscriptions(e.ctx, e.transaction)
}

func scanSubscriptions(ctx context.Context, reader *txn.Transaction) ([]*Subscription, error) {
	rows, err := reader.Scan(ctx, keys.TableSpan(subscriptionsTableID))
	subscriptions := make([]*Subscription, len(rows))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = decodeValue(rows[i].Value, &subscriptions[i])
	}
	return subscriptions, err
}

// PutSubscription stores subscription in a new epoch, which ends its current run. Any gateway may then claim it.
func (e *Editor) PutSubscription(subscription *Subscription) error {
	subscription.Status.GatewayName, subscription.Status.IsStreaming = "", false
	return beginEpoch(e.ctx, e.transaction, subscription)
}

// DropSubscription removes a subscription, which ends its current run.
func (e *Editor) DropSubscription(id keys.TableID) error {
	err := cmp.Or(e.transaction.Delete(newSystemKey(subscriptionsTableID, id)), e.transaction.Delete(getSourceTablesKey(id)),
		e.SetIncompleteCopies(&Subscription{ID: id}, nil))
	for i := 0; i < SubscriptionWriterCount && err == nil; i++ {
		if _, err = lockProgress(e.ctx, e.transaction, getProgressKey(id, i)); err == nil {
			err = e.transaction.Delete(getProgressKey(id, i))
		}
	}
	return err
}

// beginEpoch stores subscription with the next epoch and the applied LSN. The other writers start at position 0.
func beginEpoch(ctx context.Context, transaction *txn.Transaction, subscription *Subscription) error {
	subscription.Epoch++
	for i := range SubscriptionWriterCount {
		key := getProgressKey(subscription.ID, i)
		previous, err := lockProgress(ctx, transaction, key)
		if err != nil {
			return err
		}
		next := writerProgress{Epoch: subscription.Epoch}
		if i == StreamWriter {
			status := &subscription.Status
			status.AppliedLSN, status.TrackedLSN = previous.Position, cmp.Or(previous.TrackedLSN, previous.Position)
			status.LastCommit = cmp.Or(previous.LastCommit, status.LastCommit)
			next.Position, next.LastCommit, next.TrackedLSN = previous.Position, previous.LastCommit, previous.TrackedLSN
		}
		if err := writeValue(transaction, key, next); err != nil {
			return err
		}
	}
	return writeSubscription(transaction, subscription)
}

// lockProgress takes a row lock, so that a busy writer cannot starve the change of its epoch.
func lockProgress(ctx context.Context, transaction *txn.Transaction, key keys.Key) (progress writerProgress, err error) {
	rows, err := transaction.LockRows(ctx, []keys.Key{key}, txn.LockOptions{Mode: protocol.RowLockExclusive})
	if err != nil {
		return progress, err
	}
	err = decodeValue(rows[0].Value, &progress)
	return progress, err
}

// AdvanceWriter sets the position of a writer as a part of transaction, and returns the previous one. With a position of 0, that stays.
func (s *Subscription) AdvanceWriter(ctx context.Context, transaction *txn.Transaction, writerIndex int, position uint64) (previous uint64, err error) {
	err = s.updateProgress(ctx, transaction, writerIndex, func(progress *writerProgress) {
		if previous = progress.Position; position > previous {
			*progress = writerProgress{Epoch: s.Epoch, Position: position}
		}
	})
	return previous, err
}

// AdvanceStream is AdvanceWriter for the changes up to endLSN. lastCommit is the last transaction among them, or zero.
func (s *Subscription) AdvanceStream(ctx context.Context, transaction *txn.Transaction, endLSN uint64, lastCommit SourceCommit) error {
	return s.updateProgress(ctx, transaction, StreamWriter, func(progress *writerProgress) {
		progress.TrackedLSN = cmp.Or(progress.TrackedLSN, progress.Position)
		progress.Position, progress.LastCommit = max(progress.Position, endLSN), cmp.Or(lastCommit, progress.LastCommit)
	})
}

func (s *Subscription) updateProgress(ctx context.Context, transaction *txn.Transaction, writerIndex int, update func(*writerProgress)) error {
	key := getProgressKey(s.ID, writerIndex)
	progress, err := lockProgress(ctx, transaction, key)
	if err != nil {
		return err
	} else if progress.Epoch != s.Epoch {
		return ErrSubscriptionChanged
	}
	update(&progress)
	return writeValue(transaction, key, progress)
}

// CommitStreamPosition is AdvanceStream in a transaction of its own.
func (c *Catalog) CommitStreamPosition(ctx context.Context, subscription *Subscription, endLSN uint64, lastCommit SourceCommit) error {
	return c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		return subscription.AdvanceStream(ctx, transaction, endLSN, lastCommit)
	})
}

// CommitWriterPosition is AdvanceWriter in a transaction of its own. No earlier transaction of the writer commits afterwards.
func (c *Catalog) CommitWriterPosition(ctx context.Context, subscription *Subscription, writerIndex int, position uint64) (previous uint64, err error) {
	err = c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) (err error) {
		previous, err = subscription.AdvanceWriter(ctx, transaction, writerIndex, position)
		return err
	})
	return previous, err
}

// ClaimSubscription begins an epoch for gatewayName, unless one has begun since seen was read. It returns the new record.
func (c *Catalog) ClaimSubscription(ctx context.Context, seen *Subscription, gatewayName string) (*Subscription, error) {
	return c.rewriteSubscription(ctx, seen, func(transaction *txn.Transaction, stored *Subscription) error {
		stored.Status.GatewayName, stored.Status.IsStreaming = gatewayName, false
		return beginEpoch(ctx, transaction, stored)
	})
}

// UpdateSubscription changes the record of a claimed subscription, and returns it. Unless appliedLSN is 0, it sets that too.
func (c *Catalog) UpdateSubscription(ctx context.Context, claimed *Subscription, appliedLSN uint64, update func(*Subscription)) (*Subscription, error) {
	return c.rewriteSubscription(ctx, claimed, func(transaction *txn.Transaction, stored *Subscription) error {
		if appliedLSN != 0 {
			if _, err := claimed.AdvanceWriter(ctx, transaction, StreamWriter, appliedLSN); err != nil {
				return err
			}
		}
		update(stored)
		return writeSubscription(transaction, stored)
	})
}

func (c *Catalog) rewriteSubscription(ctx context.Context, seen *Subscription, rewrite func(*txn.Transaction, *Subscription) error) (stored *Subscription, err error) {
	err = c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		stored = &Subscription{}
		if err := readValue(ctx, transaction, newSystemKey(subscriptionsTableID, seen.ID), stored); err != nil {
			return err
		} else if stored.Epoch != seen.Epoch {
			return ErrSubscriptionChanged
		}
		stored.Status.HeartbeatTS = transaction.ReadTS()
		return rewrite(transaction, stored)
	})
	return stored, err
}
