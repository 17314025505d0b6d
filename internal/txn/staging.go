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
	"tessel/internal/txn/commit"
)

const (
	// A run is the inserts that are sorted together. In a longer one, more of an index's keys are adjacent.
	minStagedRunBytes, maxStagedRunBytes = 4 << 20, 64 << 20
	// maxSentRunCount lets one run be sorted while the stores write the one before it.
	maxSentRunCount = 2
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

	run      stagedRun
	runCount uint32
	// runBytes is the charged size at which a run is sent.
	runBytes int
	senders  *errgroup.Group
	// ctx ends with statementCtx, when a run has failed, and after the last run.
	statementCtx, ctx context.Context
	cancel            context.CancelFunc
}

// stagedRun is inserts in the order of their calls.
type stagedRun struct {
	rows []stagedRow
	// data has the key and the value of each row.
	data      []byte
	sizeBytes int
}

type stagedRow struct {
	keyOffset, valueOffset, endOffset uint32
	hasRowLock                        bool
	position                          int64
}

func (r *stagedRun) getKey(row stagedRow) keys.Key { return r.data[row.keyOffset:row.valueOffset] }

func (r *stagedRun) getValue(row stagedRow) []byte { return r.data[row.valueOffset:row.endOffset] }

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
	if err != nil {
		return nil, err
	}
	s := &Staging{transaction: t, id: id, versionTS: t.GetStatementTS()}
	s.runBytes = min(max(memoryBytes/memoryPerRunByte, minStagedRunBytes), maxStagedRunBytes)
	s.statementCtx, s.cancel = context.WithCancel(ctx)
	s.senders, s.ctx = errgroup.WithContext(s.statementCtx)
	s.senders.SetLimit(maxSentRunCount)
	return s, nil
}

// EstimateMemory returns the most bytes that the staging takes, unless single rows exceed a run. s may be nil.
func (s *Staging) EstimateMemory() int {
	if s == nil {
		return 0
	}
	return memoryPerRunByte * s.runBytes
}

// Insert is Transaction.Insert. Its error may belong to an earlier call, and a *StagedDuplicateError has that call's position.
func (s *Staging) Insert(key keys.Key, value []byte, position int64) error {
	t := s.transaction
	if t.HasWritten(key) {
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
	run := &s.run
	keyOffset := len(run.data)
	run.data = append(append(run.data, key...), value...)
	run.rows = append(run.rows, stagedRow{
		keyOffset: uint32(keyOffset), valueOffset: uint32(keyOffset + len(key)), endOffset: uint32(len(run.data)),
		hasRowLock: t.passesRowLock(key), position: position,
	})
	if run.sizeBytes += mutation.GetChargedSize(); run.sizeBytes < s.runBytes {
		return nil
	}
	if s.startRun(); s.ctx.Err() != nil {
		return s.wait()
	}
	return nil
}

// startRun hands the collected inserts to a sender, once one is free.
func (s *Staging) startRun() {
	run, reference := s.run, &protocol.StagedRun{StagingId: s.id, Number: s.runCount}
	s.senders.Go(func() error { return s.sendRun(&run, reference) })
	s.run = stagedRun{rows: make([]stagedRow, 0, len(run.rows)*9/8), data: make([]byte, 0, len(run.data)*9/8)}
	s.runCount++
}

func (s *Staging) sendRun(run *stagedRun, reference *protocol.StagedRun) error {
	rows := run.rows
	slices.SortFunc(rows, func(a, b stagedRow) int { return bytes.Compare(run.getKey(a), run.getKey(b)) })
	for i := 1; i < len(rows); i++ {
		if key := run.getKey(rows[i]); bytes.Equal(key, run.getKey(rows[i-1])) {
			return &StagedDuplicateError{DuplicateKeyError{Key: key}, run.getValue(rows[i]), max(rows[i].position, rows[i-1].position)}
		}
	}
	chunks, ctx := errgroup.WithContext(s.ctx)
	chunks.SetLimit(maxConcurrentChunks)
	for start, sizeBytes, i := 0, 0, 0; i < len(rows) && ctx.Err() == nil; i++ {
		if sizeBytes += int(rows[i].endOffset-rows[i].keyOffset) + (mvcc.Mutation{}).GetChargedSize(); sizeBytes >= chunkBytes || i == len(rows)-1 {
			chunk := rows[start : i+1]
			chunks.Go(func() error { return s.sendChunk(ctx, run, reference, chunk) })
			start, sizeBytes = i+1, 0
		}
	}
	if err := chunks.Wait(); err != nil {
		return err
	}
	return s.ctx.Err()
}

func (s *Staging) sendChunk(ctx context.Context, run *stagedRun, reference *protocol.StagedRun, rows []stagedRow) error {
	mutations := make([]mvcc.Mutation, len(rows))
	for i, row := range rows {
		mutations[i] = mvcc.Mutation{
			Key: run.getKey(row), Value: run.getValue(row), MustNotExist: true, HasRowLock: row.hasRowLock, ReadTS: s.versionTS,
		}
	}
	err := s.transaction.staged.stageRows(ctx, reference, mutations)
	if failure, isFailure := errors.AsType[*commit.KeyFailure](err); isFailure && failure.Status == mvcc.StatusDuplicateKey {
		row := rows[min(commit.SearchMutations(mutations, failure.Key), len(rows)-1)]
		return &StagedDuplicateError{DuplicateKeyError{Key: failure.Key}, run.getValue(row), row.position}
	}
	return err
}

func (s *Staging) wait() error { return s.transaction.convertFailure(s.senders.Wait()) }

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
	_ = s.senders.Wait()
}
