package txn

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
)

// maxRowSetAttemptCount bounds the transactions of one InsertRowSet.
const maxRowSetAttemptCount = 20

// RowSet is rows with distinct keys, for InsertRowSet. The zero value is empty.
type RowSet struct{ run stagedRun }

// Add copies a row. It is fastest for ascending keys.
func (s *RowSet) Add(key keys.Key, value []byte) error {
	if len(key) > MaxKeyBytes {
		return &TooLargeError{Subject: "key", SizeBytes: len(key), LimitBytes: MaxKeyBytes}
	}
	s.run.addRow(key, value, stagedRow{})
	return nil
}

// GetSizeBytes returns the memory of the rows.
func (s *RowSet) GetSizeBytes() int { return s.run.getSizeBytes() }

// ListRows returns the rows, which are valid until Reset.
func (s *RowSet) ListRows() []Row {
	rows := make([]Row, len(s.run.rows))
	for i, row := range s.run.rows {
		rows[i] = Row{Key: s.run.getKey(row), Value: s.run.getValue(row)}
	}
	return rows
}

// Reset removes all rows, and keeps their memory.
func (s *RowSet) Reset() { s.run.reset() }

// InsertRowSet commits rows in a transaction of their own, as staged versions. It skips those whose keys have a row, a lock, or
// a version above readTS, and returns them in key order. After a repeated attempt, they may include rows that it has written.
// The caller keeps readTS above the GC safe point.
func (c *Client) InsertRowSet(ctx context.Context, rows *RowSet, readTS protocol.Timestamp) (skipped []Row, err error) {
	run := &rows.run
	if len(run.rows) == 0 {
		return nil, nil
	}
	for attempt, delay := 1, time.Duration(0); ; attempt++ {
		skippedKeys, err := c.insertRun(ctx, run, readTS)
		if err == nil {
			slices.SortFunc(skippedKeys, bytes.Compare)
			for _, key := range slices.CompactFunc(skippedKeys, bytes.Equal) {
				skipped = append(skipped, Row{Key: key, Value: bytes.Clone(run.getValue(run.rows[run.searchRows(key)]))})
			}
			return skipped, nil
		}
		_, isConflict := errors.AsType[*ConflictError](err)
		_, isUnknown := errors.AsType[*UnknownOutcomeError](err)
		if delay = conflictBackoff.GetNextDelay(delay); !isConflict && !isUnknown || attempt == maxRowSetAttemptCount || !timeutil.Sleep(ctx, rand.N(delay)) {
			return nil, HideUnknownOutcome(err)
		}
	}
}

// insertRun is one attempt of InsertRowSet. It returns the skipped keys, in any order.
func (c *Client) insertRun(ctx context.Context, run *stagedRun, readTS protocol.Timestamp) ([]keys.Key, error) {
	t, err := c.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer t.Close()
	id, err := t.addStaging(ctx)
	if err != nil {
		return nil, err
	}
	staged := t.staged
	staged.isPartial = true
	if err := staged.stageRun(ctx, &protocol.StagedRun{StagingId: id}, readTS, run); err != nil {
		return nil, t.convertFailure(err)
	}
	t.stagingIDs = []uint64{id}
	_, err = t.Commit(ctx, nil)
	return staged.skippedKeys, err
}
