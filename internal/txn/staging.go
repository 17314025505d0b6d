package txn

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/syncutil"
)

const (
	// A run is the inserts that are sorted together. In a longer one, more of an index's keys are adjacent.
	// One whose keys ascend ends at stagedChunkBytes.
	minStagedRunBytes, maxStagedRunBytes = 128 << 10, 64 << 20
	// maxSentRunCount lets one run be sorted while the stores write the one before it.
	maxSentRunCount = 2
	// maxStagedChunkCount bounds the requests of one run that are in flight.
	maxStagedChunkCount = 2
	// memoryPerRunByte allows for the sent runs, the one that is collected, and the chunks in flight.
	memoryPerRunByte = maxSentRunCount + 2
)

// Staging inserts any number of rows into a transaction, in bounded memory. It writes them to the stores
// in sorted runs, as versions that others see once the transaction has committed. The transaction itself reads
// them after Finish. It may not take a savepoint, roll back, commit or close before Finish or Cancel.
type Staging struct {
	transaction *Transaction
	id          uint64
	// versionTS is the transaction's snapshot, so none of its later reads precedes it.
	versionTS protocol.Timestamp

	run      *stagedRun
	runCount uint32
	// spareRuns has the runs that have been sent, for their buffers.
	spareRuns chan *stagedRun
	// A run is sent at runBytes, which becomes maxRunBytes once one has been unsorted.
	runBytes, maxRunBytes int
	// gap had no buffered write when the buffer's size was gapBufferBytes.
	gap            keys.Span
	gapBufferBytes int
	senders        *errgroup.Group
	// waitPermit is that of the stagedCommit. The statement has it except while it waits for senders, so only then does one wait for a row lock.
	waitPermit    syncutil.Semaphore
	hasWaitPermit bool
	// ctx ends with statementCtx, when a run has failed, and after the last run.
	statementCtx, ctx context.Context
	cancel            context.CancelFunc
}

// StagedDuplicateError is the DuplicateKeyError of a Staging.
type StagedDuplicateError struct {
	DuplicateKeyError
	// Value and Position are the arguments of the Insert that has failed.
	Value    []byte
	Position int64
}

// BeginStaging starts a Staging that lasts at most as long as ctx, and takes about memoryBytes if that is within its bounds.
func (t *Transaction) BeginStaging(ctx context.Context, memoryBytes int) (*Staging, error) {
	id, err := t.addStaging(ctx)
	if err == nil {
		err = t.lockStaging(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	s := &Staging{transaction: t, waitPermit: t.staged.waitPermit, id: id, versionTS: t.GetStatementTS(), run: new(stagedRun), spareRuns: make(chan *stagedRun, maxSentRunCount+1)}
	s.runBytes, s.maxRunBytes = stagedChunkBytes, maxStagedRunBytes
	s.LimitMemory(memoryBytes)
	s.statementCtx, s.cancel = context.WithCancel(ctx)
	s.senders, s.ctx = errgroup.WithContext(s.statementCtx)
	s.senders.SetLimit(maxSentRunCount)
	s.acquireWaitPermit()
	return s, nil
}

// EstimateMemory returns the most bytes that the staging takes for now, unless single rows exceed a run. s may be nil.
func (s *Staging) EstimateMemory() int {
	if s == nil {
		return 0
	}
	return memoryPerRunByte * s.runBytes
}

// LimitMemory lowers the most bytes that the staging will take to memoryBytes, or to its minimum.
func (s *Staging) LimitMemory(memoryBytes int) {
	s.maxRunBytes = min(max(memoryBytes/memoryPerRunByte, minStagedRunBytes), s.maxRunBytes)
	s.runBytes = min(s.runBytes, s.maxRunBytes)
}

// Insert is Transaction.Insert. Its error may belong to an earlier call, and a *StagedDuplicateError has that call's position.
func (s *Staging) Insert(key keys.Key, value []byte, position int64) error {
	t := s.transaction
	if s.isBuffered(key) {
		err := t.Insert(key, value)
		if duplicate, isDuplicate := errors.AsType[*DuplicateKeyError](err); isDuplicate {
			return &StagedDuplicateError{*duplicate, value, position}
		}
		return err
	}
	mutation := mvcc.Mutation{Key: key, Value: value}
	if err := t.buffer.checkMutation(mutation); err != nil {
		return err
	}
	if s.run.addRow(key, value, stagedRow{hasRowLock: t.passesRowLock(key), position: position}); s.run.isUnsorted {
		s.runBytes = s.maxRunBytes
	}
	if s.run.getSizeBytes() < s.runBytes {
		return nil
	}
	if s.startRun(); s.ctx.Err() != nil {
		return s.wait()
	}
	return nil
}

// isBuffered is Transaction.HasWritten. Ascending keys mostly lie in the gap of the last one, and need no search.
func (s *Staging) isBuffered(key keys.Key) bool {
	buffer := &s.transaction.buffer
	if s.run.isUnsorted {
		return s.transaction.HasWritten(key)
	} else if s.gapBufferBytes != buffer.sizeBytes || !s.gap.ContainsKey(key) {
		s.gap, s.gapBufferBytes = keys.Span{Start: append(s.gap.Start[:0], key...), End: buffer.findKeyAtOrAfter(key)}, buffer.sizeBytes
		return bytes.Equal(key, s.gap.End)
	}
	return false
}

// startRun hands the collected inserts to a sender, once one is free.
func (s *Staging) startRun() {
	run, reference := s.run, &protocol.StagedRun{StagingId: s.id, Number: s.runCount}
	rowCount, dataBytes := len(run.rows), len(run.data)
	s.releaseWaitPermit()
	defer s.acquireWaitPermit()
	s.senders.Go(func() error {
		defer func() { s.spareRuns <- run }()
		return s.transaction.staged.stageRun(s.ctx, reference, s.versionTS, run)
	})
	s.runCount++
	select {
	case s.run = <-s.spareRuns:
		s.run.reset()
	default:
		s.run = &stagedRun{rows: make([]stagedRow, 0, rowCount*9/8), data: make([]byte, 0, dataBytes*9/8)}
	}
}

// acquireWaitPermit needs no timeout, because the wait of a sender ends with ctx.
func (s *Staging) acquireWaitPermit() {
	s.hasWaitPermit = s.waitPermit.Acquire(context.Background()) == nil
}

func (s *Staging) releaseWaitPermit() {
	if s.hasWaitPermit {
		s.hasWaitPermit = false
		s.waitPermit.Release()
	}
}

func (s *Staging) wait() error {
	s.releaseWaitPermit()
	return s.transaction.convertFailure(s.senders.Wait())
}

// Finish returns once the stores have all rows. After an error, the transaction has none of them.
func (s *Staging) Finish() error {
	defer s.cancel()
	s.startRun()
	if err := s.wait(); err != nil {
		return err
	}
	t := s.transaction
	endTS, err := t.client.meta.GetTimestamp(s.statementCtx)
	if err == nil {
		t.stagingIDs = append(slices.Clip(t.stagingIDs), s.id, uint64(endTS))
	}
	return err
}

// Cancel discards the staged rows, unless Finish has succeeded.
func (s *Staging) Cancel() {
	s.cancel()
	_ = s.wait()
}
