package txn

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/txn/commit"
)

// Changes go to the regions of the running workload, whose commands queue behind a chunk. So the chunks are small and few.
const changeChunkBytes, maxConcurrentChangeChunks = 64 << 10, 2

// maxSegmentPreparationTime is about what a store needs for 100 million rows.
const maxSegmentPreparationTime = 2 * time.Minute

// ChangeStaging lets one statement put and delete any number of rows, in bounded memory. Each Flush moves the statement's writes from
// the buffer to the stores, and releases their row locks. The transaction's reads see them as before. Other writers of those keys
// wait for the lock of getStagingLockKey instead. The transaction may not take a savepoint between the first and the last Flush.
type ChangeStaging struct {
	transaction *Transaction
	// initial is the transaction before the statement. The keys that it has written or locked stay in the buffer.
	initial Savepoint
	// keptKeys stay there too.
	keptKeys map[string]bool
	// id is 0 before the first Flush.
	id       uint64
	runCount uint32
}

// getStagingLockKey returns the key whose row lock the transaction holds while the staging with id may commit.
func getStagingLockKey(id uint64) keys.Key { return keys.AppendBatchSuffix(keys.TablePrefix(0), 0, id) }

// NewChangeStaging precedes the writes and row locks of a statement. It sends no message.
func (t *Transaction) NewChangeStaging() *ChangeStaging {
	return &ChangeStaging{transaction: t, initial: t.Savepoint()}
}

// KeepUnlockedKeys precedes the first Flush. It takes keys that earlier statements have passed to LockRows, and keeps
// their writes in the buffer although a table lock has replaced their row locks.
func (s *ChangeStaging) KeepUnlockedKeys(rowKeys []keys.Key) {
	if s.transaction.TableLockTS == 0 {
		return
	}
	s.keptKeys = make(map[string]bool, len(rowKeys))
	for _, key := range rowKeys {
		s.keptKeys[string(key)] = true
	}
}

// HasStagedChanges reports whether a ChangeStaging may have flushed. BeginStaging then serves only new key prefixes.
func (t *Transaction) HasStagedChanges() bool { return t.staged != nil && t.staged.hasChanges }

// HasFlushed reports whether the stores may have some of the statement's writes.
func (s *ChangeStaging) HasFlushed() bool { return s.id != 0 }

// Flush returns a *StagedDuplicateError if an inserted key has a row. After an error, the transaction must roll back to before the statement.
func (s *ChangeStaging) Flush(ctx context.Context) error {
	t := s.transaction
	if !s.HasFlushed() {
		if err := s.begin(ctx); err != nil {
			return err
		}
	}
	newLocks := t.locks.listNewKeys(int(s.initial.locks))
	mutations, kept := t.buffer.partition(func(mutation mvcc.Mutation) bool {
		if _, isEarlier := s.initial.buffer.get(mutation.Key); isEarlier || s.keptKeys[string(mutation.Key)] {
			return false
		}
		lock := t.locks.get(mutation.Key)
		return mutation.Kind != mvcc.KindIncrement && keys.DecodeTableID(mutation.Key) >= keys.FirstUserTableID &&
			(lock.mode == protocol.RowLockNone || newLocks[string(mutation.Key)] && !lock.isShared)
	})
	for i, mutation := range mutations {
		mutations[i].ReadTS, mutations[i].HasRowLock = cmp.Or(mutation.ReadTS, t.startTS), t.passesRowLock(mutation.Key)
	}
	// After a failure too, because a check of these locks would take the staged changes for another transaction's.
	defer func() {
		t.locks.rollBack(int(s.initial.locks), func(key string) bool { return !containsKey(mutations, key) })
		t.locks.pruneGroups()
	}()
	if err := s.sendRun(ctx, mutations); err != nil {
		return s.convertFailure(err, mutations)
	}
	endTS, err := t.client.meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	t.buffer, t.stagingIDs = kept, append(slices.Clip(t.stagingIDs[:s.initial.stagingCount]), s.id, uint64(endTS))
	return nil
}

// prepareSegments has the stores build the column segments that follow the commit of stagingIDs. A failure costs only later scans time.
func (c *stagedCommit) prepareSegments(ctx context.Context, stagingIDs []uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxSegmentPreparationTime)
	defer cancel()
	router, spansByStore := c.Coordinator.Router, map[protocol.NodeID][]keys.Span{}
	for _, region := range router.Snapshot().ListRegions(c.spans.Spans()) {
		for _, id := range region.Voters {
			spansByStore[id] = append(spansByStore[id], region.Span)
		}
	}
	var calls sync.WaitGroup
	for id, spans := range spansByStore {
		request := &protocol.PrepareSegmentsRequest{StartTs: uint64(c.StartTS), StagingIds: stagingIDs, Spans: protocol.NewSpans(spans)}
		calls.Go(func() { _, _ = routing.Call(ctx, router.GetStore(id), protocol.StorePrepareSegments, request) })
	}
	calls.Wait()
}

func containsKey(mutations []mvcc.Mutation, key string) bool {
	index := commit.SearchMutations(mutations, keys.Key(key))
	return index < len(mutations) && string(mutations[index].Key) == key
}

func (s *ChangeStaging) begin(ctx context.Context) (err error) {
	t := s.transaction
	if s.id, err = t.addStaging(ctx); err != nil {
		return err
	}
	t.staged.hasChanges = true
	return t.lockStaging(ctx, s.id)
}

// sendRun stages the sorted mutations, above every version that the transaction has read.
func (s *ChangeStaging) sendRun(ctx context.Context, mutations []mvcc.Mutation) error {
	versionTS, err := s.transaction.client.meta.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	run := &protocol.StagedRun{StagingId: s.id, Number: s.runCount, VersionTs: uint64(versionTS)}
	s.runCount++
	chunks, chunksCtx := errgroup.WithContext(ctx)
	chunks.SetLimit(maxConcurrentChangeChunks)
	for _, chunk := range cutChunksOfSize(mutations, changeChunkBytes) {
		if chunksCtx.Err() == nil && len(chunk) > 0 {
			chunks.Go(func() error { return s.transaction.staged.stageRows(chunksCtx, run, chunk) })
		}
	}
	return cmp.Or(chunks.Wait(), ctx.Err())
}

func (s *ChangeStaging) convertFailure(err error, mutations []mvcc.Mutation) error {
	t := s.transaction
	failure, isFailure := errors.AsType[*commit.KeyFailure](err)
	switch {
	case !isFailure || failure.Status != mvcc.StatusDuplicateKey:
		return t.convertFailure(err)
	case t.locks.get(failure.Key).readTS != 0:
		return t.NewConflictError(failure.Key) // The statement has found the key absent, under a lock that was then lost.
	default:
		return &StagedDuplicateError{DuplicateKeyError: DuplicateKeyError{Key: failure.Key}, Value: mutations[commit.SearchMutations(mutations, failure.Key)].Value}
	}
}
