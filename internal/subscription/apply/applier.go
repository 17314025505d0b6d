package apply

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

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
	// maxRunningBatchCount is the number of batches that write or commit at a time, each in a session of its own.
	maxRunningBatchCount = 4
	refreshHint          = "Make the same change here, and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION."
)

// applier merges source transactions into batches, and starts those.
type applier struct {
	*worker
	tasks      *errgroup.Group
	refreshLSN uint64
	// startLSNs and relations are by the OID of a published table.
	startLSNs map[uint32]uint64
	relations map[uint32]*pglogrepl.RelationMessage

	// current receives the changes. Their messages have pendingBytes, apart from those that it has written.
	current      *batch
	pendingBytes int64
	// running has the started batches that are not known to have committed, in order. The other sessions are idleReplicas.
	running      []*batch
	idleReplicas []*session.Replica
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

	clock, err := subscription.Connect(ctx, current, false)
	if err != nil {
		return err
	}
	defer clock.Disconnect()
	tasks, ctx := errgroup.WithContext(ctx)
	replicas := make([]*session.Replica, maxRunningBatchCount)
	for i := range replicas {
		if replicas[i], err = w.newReplica(ctx); err != nil {
			return err
		}
		defer replicas[i].Close()
	}
	r := &receiver{
		worker: w, connection: source.PgConn(), clock: clock, lastPartLSN: appliedLSN,
		parts: make(chan *part, maxQueuedBytes/minPartBytes), queueSpace: semaphore.NewWeighted(maxQueuedBytes),
	}
	a := &applier{
		worker: w, tasks: tasks, refreshLSN: current.RefreshLSN, current: newBatch(appliedLSN), idleReplicas: replicas,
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
					// The earlier transactions commit before the subscription stops.
					return cmp.Or(a.waitForBatches(0), err)
				}
			}
		}
	})
	return tasks.Wait()
}

func (a *applier) applyPart(ctx context.Context, next *part, hasSuccessor bool) error {
	// If this transaction stops the subscription, the operator's change of a table must not precede the earlier ones.
	if next.isFirst && (next.changesDefinitions || next.endLSN == 0) {
		if err := a.startBatch(ctx); err != nil {
			return err
		} else if err := a.waitForBatches(0); err != nil {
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
	if a.current.endLSN = next.endLSN; next.endTime.After(a.current.endTime) {
		a.current.endTime = next.endTime
	}
	if hasSuccessor && a.pendingBytes < maxBatchBytes && !a.current.isOpen {
		return nil
	}
	return a.startBatch(ctx)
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
	if index := slices.IndexFunc(a.current.tables, func(changes *tableChanges) bool { return changes.relation == relation }); index >= 0 {
		return a.current.tables[index], nil
	}
	snapshot, err := a.Catalog.FetchCurrentSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	changes, err := newTableChanges(snapshot, relation)
	if err == nil {
		a.current.tables = append(a.current.tables, changes)
	}
	return changes, err
}

func (a *applier) truncateTables(ctx context.Context, oids []uint32, commitLSN pglogrepl.LSN) error {
	var names []string
	for _, oid := range oids {
		if changes, err := a.findChanges(ctx, oid, commitLSN); err != nil {
			return err
		} else if changes != nil {
			names = append(names, changes.quotedName)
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
