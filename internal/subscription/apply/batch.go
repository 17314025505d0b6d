package apply

import (
	"cmp"
	"context"
	"time"

	"github.com/jackc/pglogrepl"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session"
	"tessel/internal/txn"
)

// predecessorTimeout bounds how long a batch keeps row locks while it waits for the previous one. The search for deadlocks
// does not see that wait, and the previous batch may wait for a client that waits for one of those locks.
const predecessorTimeout = time.Second

// batch is whole source transactions that commit as one. Batches commit in order, but write at the same time the rows that
// no uncommitted one before them changes.
type batch struct {
	replica *session.Replica
	// isOpen is set if the replica has begun a transaction.
	isOpen bool
	// tables has the changes that are not yet written. It is not modified once the batch runs.
	tables []*tableChanges
	// endLSN and endTime are those of the last complete transaction. startLSN is the previous batch's endLSN.
	startLSN, endLSN pglogrepl.LSN
	endTime          time.Time
	// lastCommit is the last of its transactions that has a message, if any.
	lastCommit catalog.SourceCommit
	// done is closed once the batch has committed, or err is set.
	done chan struct{}
	err  error
}

func newBatch(startLSN pglogrepl.LSN) *batch {
	return &batch{startLSN: startLSN, endLSN: startLSN, done: make(chan struct{})}
}

func (b *batch) isDone() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// wait returns the error of b or of an earlier batch.
func (b *batch) wait() error {
	<-b.done
	return b.err
}

func (b *batch) beginTransaction() error {
	if b.isOpen {
		return nil
	}
	b.isOpen = true
	return b.replica.Begin()
}

// write runs the changes in lists, which has an element for each of b.tables.
func (b *batch) write(lists []changeList) error {
	for i, list := range lists {
		if list.isEmpty() {
			continue
		} else if err := b.beginTransaction(); err != nil {
			return err
		} else if err := b.tables[i].write(b.replica, list); err != nil {
			return err
		} else if err := b.tables[i].checkTable(b.replica.GetSnapshot()); err != nil {
			return err // The write may have waited for a TRUNCATE. A later one fails the commit.
		}
	}
	return nil
}

// split divides the changes of each table by whether they can be written before the batches in earlier have committed.
func (b *batch) split(earlier []*batch) (independent, dependent []changeList) {
	independent, dependent = make([]changeList, len(b.tables)), make([]changeList, len(b.tables))
	for i, changes := range b.tables {
		var earlierChanges []*tableChanges
		for _, other := range earlier {
			for _, otherChanges := range other.tables {
				if otherChanges.quotedName == changes.quotedName {
					earlierChanges = append(earlierChanges, otherChanges)
				}
			}
		}
		independent[i], dependent[i] = changes.split(earlierChanges)
	}
	return independent, dependent
}

func (b *batch) listChanges() (lists []changeList) {
	for _, changes := range b.tables {
		lists = append(lists, changes.changeList)
	}
	return lists
}

// writeAfter writes all changes, and returns once the batches in earlier, which is not empty, have committed.
func (b *batch) writeAfter(earlier []*batch) error {
	previous := earlier[len(earlier)-1]
	independent, remaining := b.split(earlier)
	// An error counts only if it recurs in the source's order.
	isWritten := b.write(independent) == nil
	if isWritten {
		select {
		case <-previous.done:
		case <-time.After(predecessorTimeout):
			isWritten = false
		}
	}
	var err error
	if !isWritten && b.isOpen {
		b.isOpen, remaining, err = false, b.listChanges(), b.replica.RollBack()
	}
	if previous.wait() != nil {
		return previous.err
	} else if b.isOpen {
		_, err = b.replica.Run("SELECT", nil) // The new snapshot has the position that the commit overwrites.
	}
	if err != nil {
		return err
	}
	return b.write(remaining)
}

// runBatch writes and commits b. earlier has the batches before it that may not have committed, in order.
func (w *worker) runBatch(ctx context.Context, b *batch, earlier []*batch) (err error) {
	if len(earlier) == 0 {
		err = b.write(b.listChanges())
	} else {
		err = b.writeAfter(earlier)
	}
	if err == nil && b.isOpen {
		err = b.replica.Commit(func(ctx context.Context, transaction *txn.Transaction) error {
			return w.claim.AdvanceStream(ctx, transaction, uint64(b.endLSN), b.lastCommit)
		})
	} else if err == nil && b.endLSN > b.startLSN {
		err = w.Catalog.CommitStreamPosition(ctx, w.claim, uint64(b.endLSN), b.lastCommit)
	}
	if err == nil {
		w.updateStatus(func(status *catalog.SubscriptionStatus) {
			// While a table lacks a rewrite, no later state of the source is complete here, so the lag grows.
			if status.AppliedLSN, status.Error = uint64(b.endLSN), w.warning; w.warning == "" || status.AppliedTime == 0 {
				status.AppliedTime = max(status.AppliedTime, b.endTime.UnixMicro())
			}
			status.LastCommit = cmp.Or(b.lastCommit, status.LastCommit)
		})
	}
	return err
}
