package store

import (
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// NewChangeReader returns a reader of the views' changes above afterTS. It fails with a *txn.SnapshotTooOldError unless
// the views have all versions from afterTS on.
func (r *ReadResult) NewChangeReader(afterTS protocol.Timestamp) (*mvcc.ChangeReader, error) {
	for _, view := range r.Views {
		if !view.hasHistorySince(afterTS) || view.read.Region.RepairFence.RefusesChanges(afterTS) {
			return nil, &txn.SnapshotTooOldError{Timestamp: afterTS}
		}
	}
	return &mvcc.ChangeReader{AfterTS: afterTS, Outcomes: r.outcomes}, nil
}
