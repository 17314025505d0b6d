package apply

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

const (
	// maxBatchBytes is the size of the messages from which a batch of transactions commits, or a large transaction writes.
	maxBatchBytes = 4 << 20
	refreshHint   = "Make the same change here, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION."
)

// applier commits batches of source transactions. While one commits, it merges the next, and writes its inserts into
// the tables in which neither batch changes a stored row.
type applier struct {
	*worker
	tasks *errgroup.Group
	// replica has the current batch, and previousReplica the one before it.
	replica, previousReplica *session.Replica
	// previousCommit is nil once it is known to have succeeded.
	previousCommit *batchCommit
	// isModified has the quoted names of the tables in which the current batch has updated, deleted or truncated rows.
	isModified map[string]bool
	refreshLSN uint64
	// startLSNs and relations are by the OID of a published table.
	startLSNs map[uint32]uint64
	relations map[uint32]*pglogrepl.RelationMessage

	// pending has the changes that are not yet written.
	pending      []*tableChanges
	pendingBytes int64
	// isOpen is set if the replica has begun a transaction.
	isOpen bool
	// endLSN and endTime are those of the last complete transaction in the batch.
	committedLSN, endLSN pglogrepl.LSN
	endTime              time.Time
}

// batchCommit is the commit of a batch. err is set before done is closed.
type batchCommit struct {
	isModified map[string]bool
	done       chan struct{}
	err        error
}

// applyStream returns only after an error.
func (w *worker) applyStream(ctx context.Context, source *subscription.Source, current *catalog.Subscription) error {
	names := make([]string, len(current.Publications))
	for i, name := range current.Publications {
		names[i] = pgx.Identifier{name}.Sanitize()
	}
	appliedLSN := pglogrepl.LSN(current.Status.AppliedLSN)
	err := pglogrepl.StartReplication(ctx, source.PgConn(), pgx.Identifier{current.SlotName}.Sanitize(), appliedLSN, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names '" + strings.ReplaceAll(strings.Join(names, ","), "'", "''") + "'"},
	})
	if err != nil {
		return fmt.Errorf("starting the stream of replication slot %q: %w", current.SlotName, err)
	}
	w.updateStatus(func(status *catalog.SubscriptionStatus) {
		status.IsStreaming, status.AppliedLSN = true, uint64(appliedLSN)
	})

	tasks, ctx := errgroup.WithContext(ctx)
	replica, err := w.newReplica(ctx)
	if err != nil {
		return err
	}
	defer replica.Close()
	otherReplica, err := w.newReplica(ctx)
	if err != nil {
		return err
	}
	defer otherReplica.Close()
	r := &receiver{
		worker: w, connection: source.PgConn(), lastPartLSN: appliedLSN,
		parts: make(chan *part, maxQueuedBytes/minPartBytes), queueSpace: semaphore.NewWeighted(maxQueuedBytes),
	}
	a := &applier{
		worker: w, tasks: tasks, replica: replica, previousReplica: otherReplica, isModified: map[string]bool{},
		refreshLSN: current.RefreshLSN, committedLSN: appliedLSN, endLSN: appliedLSN,
		startLSNs: map[uint32]uint64{}, relations: map[uint32]*pglogrepl.RelationMessage{},
	}
	for _, table := range current.Tables {
		a.startLSNs[table.SourceOID] = table.StartLSN
	}
	tasks.Go(func() error { return r.run(ctx) })
	tasks.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case next := <-r.parts:
				r.queueSpace.Release(next.getWeight())
				if err := a.applyPart(ctx, next, len(r.parts) > 0); err != nil {
					a.isOpen = false // The earlier transactions commit before the subscription stops.
					return cmp.Or(a.waitForPreviousCommit(), err)
				}
			}
		}
	})
	return tasks.Wait()
}

func (a *applier) applyPart(ctx context.Context, next *part, hasSuccessor bool) error {
	// If this transaction stops the subscription, the operator's change of a table must not precede the earlier ones.
	if next.isFirst && (next.changesDefinitions || next.endLSN == 0) {
		if err := a.commitBatch(ctx); err != nil {
			return err
		} else if err := a.waitForPreviousCommit(); err != nil {
			return err
		}
	}
	for _, message := range next.messages {
		if err := a.applyMessage(ctx, message, next.commitLSN); err != nil {
			return err
		}
	}
	if a.pendingBytes += next.sizeBytes; next.endLSN == 0 {
		return a.writePending()
	}
	if a.endLSN = next.endLSN; next.endTime.After(a.endTime) {
		a.endTime = next.endTime
	}
	if hasSuccessor && a.pendingBytes < maxBatchBytes && !a.isOpen {
		return nil
	}
	return a.commitBatch(ctx)
}

func (a *applier) applyMessage(ctx context.Context, decoded pglogrepl.Message, commitLSN pglogrepl.LSN) (err error) {
	var changes *tableChanges
	switch message := decoded.(type) {
	case *pglogrepl.RelationMessage:
		a.relations[message.RelationID] = message
		return a.writePending()
	case *pglogrepl.TruncateMessage:
		return a.truncateTables(ctx, message.RelationIDs, commitLSN)
	case *pglogrepl.InsertMessage:
		if changes, err = a.findChanges(ctx, message.RelationID, commitLSN); changes != nil {
			changes.insertRow(message.Tuple.Columns)
		}
	case *pglogrepl.UpdateMessage:
		if changes, err = a.findChanges(ctx, message.RelationID, commitLSN); changes != nil {
			return changes.updateRow(message.OldTuple, message.NewTuple.Columns)
		}
	case *pglogrepl.DeleteMessage:
		if changes, err = a.findChanges(ctx, message.RelationID, commitLSN); changes != nil {
			return changes.deleteRow(message.OldTuple.Columns)
		}
	}
	return err
}

// findChanges returns the pending changes of a published table, or nil if it ignores the transaction at commitLSN.
func (a *applier) findChanges(ctx context.Context, oid uint32, commitLSN pglogrepl.LSN) (*tableChanges, error) {
	relation := a.relations[oid]
	switch startLSN, isSubscribed := a.startLSNs[oid]; {
	case relation == nil:
		return nil, fmt.Errorf("the publisher has sent a change of table %d before its description", oid)
	case uint64(commitLSN) < startLSN, !isSubscribed && uint64(commitLSN) < a.refreshLSN:
		return nil, nil
	case !isSubscribed:
		return nil, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the publisher has added table %s to a publication",
			pgx.Identifier{relation.Namespace, relation.RelationName}.Sanitize()).WithHint(refreshHint)
	}
	if index := slices.IndexFunc(a.pending, func(changes *tableChanges) bool { return changes.relation == relation }); index >= 0 {
		return a.pending[index], nil
	}
	snapshot, err := a.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	changes, err := newTableChanges(snapshot, relation)
	if err == nil {
		a.pending = append(a.pending, changes)
	}
	return changes, err
}

func (a *applier) truncateTables(ctx context.Context, oids []uint32, commitLSN pglogrepl.LSN) error {
	var names []string
	for _, oid := range oids {
		if changes, err := a.findChanges(ctx, oid, commitLSN); err != nil {
			return err
		} else if changes != nil {
			names, a.isModified[changes.quotedName] = append(names, changes.quotedName), true
		}
	}
	if names == nil {
		return nil
	} else if err := a.writePending(); err != nil {
		return err
	} else if err := cmp.Or(a.waitForPreviousCommit(), a.beginTransaction()); err != nil {
		return err
	}
	_, err := a.replica.Run("TRUNCATE "+strings.Join(names, ", "), nil)
	return err
}

func (a *applier) beginTransaction() (err error) {
	if !a.isOpen {
		a.isOpen = true
		_, err = a.replica.Run("BEGIN", nil)
	}
	return err
}

func (a *applier) writePending() error {
	// A key that the previous batch has deleted must be inserted in a later snapshot.
	if a.previousCommit != nil && slices.ContainsFunc(a.pending, func(changes *tableChanges) bool {
		return len(changes.modifications) == 0 && a.previousCommit.isModified[changes.quotedName]
	}) {
		if err := a.waitForPreviousCommit(); err != nil {
			return err
		}
	}
	// An update may wait for the stores to resolve the locks of the previous batch, so the tables with only inserts go first.
	slices.SortStableFunc(a.pending, func(a, b *tableChanges) int { return len(a.modifications) - len(b.modifications) })
	for _, changes := range a.pending {
		if changes.isEmpty() {
			continue
		} else if len(changes.modifications) > 0 {
			a.isModified[changes.quotedName] = true
			if err := a.waitForPreviousCommit(); err != nil {
				return err
			}
		}
		if err := a.beginTransaction(); err != nil {
			return err
		} else if err := changes.write(a.replica); err != nil {
			return err
		}
	}
	a.pending, a.pendingBytes = nil, 0
	return nil
}

// waitForPreviousCommit also gives an open transaction a snapshot with that commit, whose position it overwrites.
func (a *applier) waitForPreviousCommit() (err error) {
	if a.previousCommit == nil {
		return nil
	} else if <-a.previousCommit.done; a.previousCommit.err != nil {
		return a.previousCommit.err
	}
	if a.previousCommit = nil; a.isOpen {
		_, err = a.replica.Run("SELECT", nil)
	}
	return err
}

// commitBatch starts the commit, once the previous one has succeeded. It must not be called in the middle of a source transaction.
func (a *applier) commitBatch(ctx context.Context) error {
	if err := a.writePending(); err != nil {
		return err
	} else if err := a.waitForPreviousCommit(); err != nil || !a.isOpen && a.endTime.IsZero() && a.endLSN == a.committedLSN {
		return err
	}
	commit := &batchCommit{isModified: a.isModified, done: make(chan struct{})}
	replica, isOpen, hasAdvanced, endLSN, endTime := a.replica, a.isOpen, a.endLSN > a.committedLSN, uint64(a.endLSN), a.endTime
	a.tasks.Go(func() error {
		defer close(commit.done)
		if isOpen {
			commit.err = a.commit(replica, catalog.StreamWriter, endLSN)
		} else if hasAdvanced {
			_, commit.err = a.Catalog.CommitWriterPosition(ctx, a.claim, catalog.StreamWriter, endLSN)
		}
		if commit.err == nil {
			a.updateStatus(func(status *catalog.SubscriptionStatus) {
				status.AppliedLSN, status.AppliedTime, status.Error = endLSN, max(status.AppliedTime, endTime.UnixMicro()), ""
			})
		}
		return commit.err
	})
	a.replica, a.previousReplica, a.previousCommit = a.previousReplica, a.replica, commit
	a.isOpen, a.committedLSN, a.isModified = false, a.endLSN, map[string]bool{}
	return nil
}
