package apply

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
	"tessel/internal/subscription"
)

const (
	// maxBatchBytes is the size of the messages from which a batch of transactions commits, or a large transaction writes.
	maxBatchBytes = 4 << 20
	// maxRunningBatchCount is the number of batches that write or commit at a time, each in a session of its own.
	maxRunningBatchCount = 4
	refreshHint          = "Make the same change here, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION."
)

// applier merges source transactions into batches, and starts those.
type applier struct {
	*worker
	tasks      *errgroup.Group
	guard      *guard
	refreshLSN uint64
	// isStreaming is the value in the status.
	isStreaming bool
	// reportedWarning is a copy of worker.warning.
	reportedWarning string
	// recentIDs has the IDs of the last transactions that it has begun to apply.
	recentIDs []uint32
	// tables and relations are by the OID of a published table.
	tables    map[uint32]catalog.SubscribedTable
	relations map[uint32]*pglogrepl.RelationMessage
	// described is the last Relation message, until the next change. If that is of another table, it has described that table's partition.
	described *pglogrepl.RelationMessage
	// hasPartialOldRows has the partitioned tables with a partition whose replica identity is not FULL.
	hasPartialOldRows map[uint32]bool
	types             subscription.TypeCatalog

	// current receives the changes. Their messages have pendingBytes, apart from those that it has written.
	current      *batch
	pendingBytes int64
	// running has the started batches that are not known to have committed, in order. The other sessions are idleReplicas.
	running      []*batch
	idleReplicas []*session.Replica
}

// errPublicationsSwitched ends an epoch that has applied the last change of former publications.
var errPublicationsSwitched = errors.New("the subscription continues with its next publications")

// applyStream returns only after an error.
func (w *worker) applyStream(ctx context.Context, source *subscription.Source, current *catalog.Subscription) error {
	appliedLSN, publications := pglogrepl.LSN(current.Status.AppliedLSN), catalog.FormerPublications{Names: current.Publications}
	if index := slices.IndexFunc(current.FormerPublications, func(former catalog.FormerPublications) bool { return former.EndLSN > uint64(appliedLSN) }); index >= 0 {
		publications = current.FormerPublications[index]
	}
	w.updateStatus(func(status *catalog.SubscriptionStatus) { status.AppliedLSN = uint64(appliedLSN) })
	guard, err := w.newGuard(ctx, current)
	if err != nil {
		return err
	}
	clock, err := subscription.Connect(ctx, current, false)
	if err != nil {
		return err
	}
	defer clock.Disconnect()
	if guard.source, err = subscription.Connect(ctx, current, false); err != nil {
		return err
	}
	defer guard.source.Disconnect()
	if err := guard.check(ctx); err != nil {
		return err
	} else if err := startStream(ctx, source, current.SlotName, publications.Names, appliedLSN); err != nil {
		return err
	}
	// Until the stream has acquired the slot, anybody may advance or replace it.
	if confirmedLSN, err := clock.ReadConfirmedLSN(ctx); err != nil {
		return err
	} else if err := checkSlotPosition(current, appliedLSN, confirmedLSN); err != nil {
		return err
	}

	tasks, ctx := errgroup.WithContext(ctx)
	replicas := make([]*session.Replica, maxRunningBatchCount)
	for i := range replicas {
		if replicas[i], err = w.newReplica(ctx); err != nil {
			return err
		}
		defer replicas[i].Close()
	}
	r := &receiver{
		worker: w, connection: source.PgConn(), clock: clock, lastPartLSN: appliedLSN, limitLSN: pglogrepl.LSN(publications.EndLSN),
		parts: make(chan *part, maxQueuedBytes/minPartBytes), queueSpace: semaphore.NewWeighted(maxQueuedBytes),
	}
	a := &applier{
		worker: w, tasks: tasks, guard: guard, refreshLSN: current.RefreshLSN, current: newBatch(appliedLSN), idleReplicas: replicas,
		tables: map[uint32]catalog.SubscribedTable{}, relations: map[uint32]*pglogrepl.RelationMessage{}, hasPartialOldRows: map[uint32]bool{},
	}
	for _, table := range current.Tables {
		a.tables[table.SourceOID] = table
	}
	guard.waitForBatches = func() error { return a.waitForBatches(0) }
	guard.hasOpenTransaction = func() bool { return a.current.isOpen }
	a.reportState()
	tasks.Go(func() error { return r.run(ctx) })
	tasks.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case next := <-r.parts:
				r.queueSpace.Release(next.getWeight())
				if err := a.applyPart(ctx, next, func() bool { return len(r.parts) > 0 }); err != nil {
					// The earlier transactions commit before the subscription stops.
					return cmp.Or(a.waitForBatches(0), err)
				} else if r.limitLSN != 0 && next.endLSN >= r.limitLSN {
					return cmp.Or(a.commitBatches(ctx), errPublicationsSwitched)
				}
			}
		}
	})
	return tasks.Wait()
}

// commitBatches commits all transactions so far. It must not be called in the middle of one.
func (a *applier) commitBatches(ctx context.Context) error {
	if err := a.startBatch(ctx); err != nil {
		return err
	}
	return a.waitForBatches(0)
}

// preparePart has the guard check the source's catalog as of the part's transaction, or later.
func (a *applier) preparePart(ctx context.Context, next *part) error {
	// If this transaction stops the subscription, the operator's change of a table must not precede the earlier ones.
	if next.isFirst && (next.changesDefinitions || next.endLSN == 0) {
		if err := a.commitBatches(ctx); err != nil {
			return err
		}
	}
	if next.changesDefinitions {
		if err := a.guard.waitUntilVisible(ctx, next.transactionID); err != nil {
			return err
		} else if err := a.guard.check(ctx); err != nil {
			return err
		}
		return a.guard.markAttachedLeaves(ctx, next)
	} else if !next.isFirst || next.receiptTime.Before(a.guard.checkTime) {
		return nil
	} else if err := a.startBatch(ctx); err != nil {
		return err
	}
	return a.guard.checkWhenDue(ctx)
}

func (a *applier) applyPart(ctx context.Context, next *part, hasSuccessor func() bool) error {
	if err := a.preparePart(ctx, next); err != nil {
		return err
	} else if err := a.advanceComparisons(ctx, next); err != nil {
		return err
	}
	for _, message := range next.messages {
		if err := a.applyMessage(ctx, message, next.commitLSN); err != nil {
			return err
		}
	}
	if a.pendingBytes += next.sizeBytes; next.endLSN == 0 {
		return a.writePending()
	}
	if a.current.endLSN = next.endLSN; next.endTime.After(a.current.endTime) {
		a.current.endTime = next.endTime
	}
	if len(next.messages) > 0 || !next.isFirst {
		a.current.lastCommit = identifyCommit(next.commitLSN, next.endTime)
	}
	if a.guard.copyEndLSN != 0 && next.endLSN >= a.guard.copyEndLSN {
		return a.finishCopies(ctx)
	} else if hasSuccessor() && a.pendingBytes < maxBatchBytes && !a.current.isOpen {
		return nil
	}
	return a.startBatch(ctx)
}

// finishCopies lets clients read the copied tables, which the others have now reached.
func (a *applier) finishCopies(ctx context.Context) error {
	if err := a.commitBatches(ctx); err != nil {
		return err
	}
	a.guard.copyEndLSN = 0
	if err := a.guard.updateUnreadableTables(ctx); err != nil {
		return err
	}
	a.reportState()
	return nil
}

// reportState sets IsStreaming if no table waits for the end of a copy or of a comparison, or for a change of its columns here.
func (a *applier) reportState() {
	isStreaming, warning := a.guard.copyEndLSN == 0 && len(a.guard.comparisons) == 0 && a.guard.rewriteWarning == "", a.guard.rewriteWarning
	if isStreaming != a.isStreaming || warning != a.reportedWarning {
		a.isStreaming, a.reportedWarning = isStreaming, warning
		a.updateStatus(func(status *catalog.SubscriptionStatus) {
			status.IsStreaming, status.Error, a.warning = isStreaming, warning, warning
		})
	}
}

func (a *applier) applyMessage(ctx context.Context, decoded pglogrepl.Message, commitLSN pglogrepl.LSN) (err error) {
	var changes *tableChanges
	switch message := decoded.(type) {
	case *pglogrepl.TypeMessage:
		return a.addType(ctx, message)
	case *pglogrepl.RelationMessage:
		a.relations[message.RelationID], a.described = message, message
		return a.writePending()
	case *pglogrepl.TruncateMessage:
		a.described = nil
		return a.truncateTables(ctx, message.RelationIDs, commitLSN)
	case *pglogrepl.InsertMessage:
		if changes, err = a.findChanges(ctx, message.RelationID, commitLSN); changes != nil {
			return changes.insertRow(message.Tuple.Columns)
		}
	case *pglogrepl.UpdateMessage:
		if changes, err = a.findModifications(ctx, message.RelationID, commitLSN); changes != nil {
			return changes.updateRow(message.OldTuple, message.NewTuple.Columns)
		}
	case *pglogrepl.DeleteMessage:
		if changes, err = a.findModifications(ctx, message.RelationID, commitLSN); changes != nil {
			return changes.deleteRow(message.OldTuple.Columns)
		}
	}
	return err
}

// addType precedes the Relation message of each table with a column of the type. The base of a type never changes.
func (a *applier) addType(ctx context.Context, message *pglogrepl.TypeMessage) error {
	if _, isKnown := a.types[message.DataType]; isKnown {
		return nil
	}
	types, err := a.guard.source.ReadTypes(ctx)
	if err != nil {
		return err
	}
	maps.Copy(types, a.types)
	types.AddDropped(message.DataType, message.Namespace, message.Name)
	a.types = types
	return nil
}

// findModifications is findChanges for an update or delete.
func (a *applier) findModifications(ctx context.Context, oid uint32, commitLSN pglogrepl.LSN) (*tableChanges, error) {
	changes, err := a.findChanges(ctx, oid, commitLSN)
	if changes == nil || !changes.hasUnpublishedKey || len(changes.inserts) == 0 {
		return changes, err
	}
	// Only the table can tell whether the published part of the key selects one row.
	if err := a.writePending(); err != nil {
		return nil, err
	}
	return a.findChanges(ctx, oid, commitLSN)
}

// findChanges returns the pending changes of a published table, or nil if it ignores the transaction at commitLSN.
func (a *applier) findChanges(ctx context.Context, oid uint32, commitLSN pglogrepl.LSN) (*tableChanges, error) {
	relation, partition := a.relations[oid], a.described
	if a.described = nil; partition == relation {
		partition = nil
	} else if partition != nil && partition.ReplicaIdentity != replicaIdentityFull {
		a.hasPartialOldRows[oid] = true
	}
	switch table, isSubscribed := a.tables[oid]; {
	case relation == nil:
		return nil, fmt.Errorf("the publisher has sent a change of table %d before its description", oid)
	case uint64(commitLSN) < table.StartLSN, !isSubscribed && uint64(commitLSN) < a.refreshLSN:
		return nil, nil
	case !isSubscribed, table.HasLeft && uint64(commitLSN) >= a.refreshLSN:
		return nil, newAddedTableError(formatRelationName(relation))
	case partition != nil:
		if err := a.guard.checkPartition(relation, partition, commitLSN); err != nil {
			return nil, err
		}
	}
	if index := slices.IndexFunc(a.current.tables, func(changes *tableChanges) bool { return changes.relation == relation }); index >= 0 {
		return a.current.tables[index], nil
	}
	return a.addChanges(ctx, relation, commitLSN)
}

// addChanges returns nil for a table that neither side has any more.
func (a *applier) addChanges(ctx context.Context, relation *pglogrepl.RelationMessage, commitLSN pglogrepl.LSN) (*tableChanges, error) {
	snapshot, err := a.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	isMissing := snapshot.Lookup(relation.Namespace, relation.RelationName) == nil
	// This transaction may drop the table, and have been invisible at the last check.
	if isMissing && a.guard.listing.FindTable(relation.RelationID) != nil {
		if err := a.guard.waitUntilVisible(ctx, a.recentIDs...); err != nil {
			return nil, err
		} else if err := a.guard.check(ctx); err != nil {
			return nil, err
		}
	}
	published, state := a.guard.listing.FindTable(relation.RelationID), a.guard.states[relation.RelationID]
	if published == nil && isMissing {
		return nil, nil
	} else if gap := subscription.CheckTarget(snapshot, state.LocalID, relation.Namespace, relation.RelationName); gap != nil {
		return nil, gap
	} else if err := subscription.CheckColumnOrder(snapshot, state, relation); err != nil {
		return nil, err
	}
	changes, err := newTableChanges(snapshot, relation, a.types, commitLSN, state, published)
	if err != nil {
		mismatch := sqlerror.From(err)
		return nil, mismatch.WithHint("%s %s", mismatch.Hint, subscription.FormatCopyHint(formatRelationName(relation)))
	}
	changes.hasPartialOldRows, changes.hasUnpublishedKey = a.hasPartialOldRows[relation.RelationID], published != nil && published.HasUnpublishedKey
	keyMatcher := a.guard.keyMatcher // A running batch must not read the guard.
	changes.checkTable = func(written *catalog.Snapshot) error {
		local := written.Lookup(relation.Namespace, relation.RelationName)
		if gap := cmp.Or(subscription.CheckFollowable(state, local, published), subscription.CheckConversionOrder(state, local, published, changes.columns)); gap != nil {
			return gap
		} else if local == nil {
			return nil
		}
		return checkForeignKeys(keyMatcher, written, local.ID, changes.effects)
	}
	if published != nil {
		changes.setMissingValues(snapshot, published.MapMissingValues(state))
	}
	a.current.tables = append(a.current.tables, changes)
	return changes, nil
}

func (a *applier) truncateTables(ctx context.Context, oids []uint32, commitLSN pglogrepl.LSN) error {
	var names []string
	var tableIDs []keys.TableID
	for _, oid := range oids {
		if changes, err := a.findChanges(ctx, oid, commitLSN); err != nil {
			return err
		} else if changes != nil {
			names, tableIDs = append(names, changes.quotedName), append(tableIDs, changes.localID)
		}
	}
	if names == nil {
		return nil
	} else if err := a.writePending(); err != nil {
		return err
	} else if err := a.current.beginTransaction(); err != nil {
		return err
	}
	_, err := a.current.replica.Run("TRUNCATE "+strings.Join(names, ", "), nil)
	for i := 0; i < len(tableIDs) && err == nil; i++ {
		err = checkForeignKeys(a.guard.keyMatcher, a.current.replica.GetSnapshot(), tableIDs[i], subscription.Write{RemovesKeys: true})
	}
	return err
}

// writePending writes the changes so far, in the middle of a source transaction and after all earlier batches have committed.
func (a *applier) writePending() error {
	if err := a.assignReplica(0); err != nil {
		return err
	}
	err := a.current.write(a.current.listChanges())
	a.current.tables, a.pendingBytes = nil, 0
	return err
}

// assignReplica gives the current batch a session, once at most maxCount batches run.
func (a *applier) assignReplica(maxCount int) error {
	err := a.waitForBatches(maxCount)
	if err == nil && a.current.replica == nil {
		a.current.replica, a.idleReplicas = a.idleReplicas[0], a.idleReplicas[1:]
	}
	return err
}

// waitForBatches removes the committed batches from running, and waits until at most maxCount are left.
func (a *applier) waitForBatches(maxCount int) error {
	for len(a.running) > 0 && (len(a.running) > maxCount || a.running[0].isDone()) {
		if err := a.running[0].wait(); err != nil {
			return err
		}
		a.idleReplicas, a.running = append(a.idleReplicas, a.running[0].replica), slices.Delete(a.running, 0, 1)
	}
	return nil
}

// startBatch runs the current batch. It must not be called in the middle of a source transaction.
func (a *applier) startBatch(ctx context.Context) error {
	started, hasWritten := a.current, a.current.isOpen
	if started.endTime.IsZero() && started.endLSN == started.startLSN && !hasWritten && len(started.tables) == 0 {
		return nil
	} else if err := a.assignReplica(maxRunningBatchCount - 1); err != nil {
		return err
	}
	earlier := slices.Clone(a.running)
	a.running, a.current, a.pendingBytes = append(a.running, started), newBatch(started.endLSN), 0
	a.tasks.Go(func() error {
		defer close(started.done)
		started.err = a.runBatch(ctx, started, earlier)
		return started.err
	})
	if hasWritten {
		return a.waitForBatches(0) // The later batches cannot tell which rows it has changed.
	}
	return nil
}
