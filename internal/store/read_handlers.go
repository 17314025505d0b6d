package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"tessel/internal/admission"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/txn"
	"tessel/internal/txn/outcome"
)

// maxResponseBytes is the size after which a response rejects the rest of its spans, to be sent again.
const maxResponseBytes = 4 << 20

// decodeSpans converts the spans of a request and checks that they are sorted and disjoint.
func decodeSpans(messages []*protocol.Span) ([]keys.Span, error) {
	spans := protocol.KeySpans(messages)
	for i, span := range spans {
		if span.IsEmpty() || i > 0 && bytes.Compare(spans[i-1].End, span.Start) > 0 {
			return nil, fmt.Errorf("span %d of the request, %s, is empty or does not follow its predecessor", i, span)
		}
	}
	return spans, nil
}

// rejectFrom returns the result's rejection, extended by its views' keys from the one at viewIndex and startKey on.
func (s *Store) rejectFrom(result *ReadResult, viewIndex int, startKey keys.Key) *protocol.ReadRejection {
	spans := protocol.KeySpans(result.Rejection.GetSpans())
	for _, view := range result.Views[viewIndex:] {
		spans = append(spans, view.View.Span.Intersect(keys.Span{Start: startKey, End: keys.Max}))
	}
	return s.newRejection(spans)
}

// A response above maxUnchargedResponseBytes reserves largeResponseBytes, which allows for the growth of its buffer.
const maxUnchargedResponseBytes, largeResponseBytes = 64 << 10, 2 * maxResponseBytes

var errResponseNotReserved = errors.New("the response must wait for memory")

func (s *Store) handleReadRows(ctx context.Context, request *protocol.RowsRequest) (*protocol.RowsResponse, error) {
	var memory *admission.MemoryAccount
	var demand admission.Demand
	response, err := s.readRows(ctx, request, func() bool {
		memory = &admission.MemoryAccount{Pool: s.memory}
		demand = admission.Demand{SizeBytes: min(largeResponseBytes, s.memory.GetLimit()/2), StartTime: time.Now()}
		return memory.TryReserve(demand)
	})
	if errors.Is(err, errResponseNotReserved) {
		// The first attempt has closed its iterator, so the wait holds no block of the engine.
		if err = memory.Reserve(ctx, demand); err == nil {
			response, err = s.readRows(ctx, request, nil)
		}
	}
	if memory != nil {
		memory.HoldUntil(ctx, int64(cap(response.GetRows())))
	}
	return response, err
}

// readRows calls tryReserve, unless that is nil, before its response becomes large.
func (s *Store) readRows(ctx context.Context, request *protocol.RowsRequest, tryReserve func() bool) (response *protocol.RowsResponse, err error) {
	spans, err := decodeSpans(request.GetSpans())
	if err != nil {
		return nil, err
	}
	result, err := s.Read(ctx, ReadRequest{ReadTS: protocol.Timestamp(request.GetReadTs()), Spans: spans, ReplicaRead: request.GetReplicaRead(), StagingIDs: request.GetStagingIds()})
	if _, isTooOld := errors.AsType[*txn.SnapshotTooOldError](err); isTooOld {
		return &protocol.RowsResponse{IsTooOld: true}, nil
	}
	if err != nil {
		return nil, err
	}
	var iterator mvcc.Iterator
	defer func() { err = errors.Join(err, iterator.Close(), result.Close()) }()
	response = &protocol.RowsResponse{Rejection: result.Rejection}
	for i, view := range result.Views {
		iterator.Reset(view.View, view.View.Span, view.Patches, false)
		for iterator.Next() {
			if len(response.Rows) >= maxResponseBytes {
				response.Rejection = s.rejectFrom(result, i, bytes.Clone(iterator.Key()))
				return response, nil
			}
			if tryReserve != nil && len(response.Rows)+len(iterator.Value()) > maxUnchargedResponseBytes {
				if !tryReserve() {
					return nil, errResponseNotReserved
				}
				tryReserve = nil
			}
			response.Rows = mvcc.AppendMutation(response.Rows, mvcc.Mutation{Key: iterator.Key(), Value: iterator.Value()})
		}
		if err := iterator.Err(); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// lockPageSize is the number of locks after which a LocksResponse rejects the rest of its spans.
const lockPageSize = 4096

func (s *Store) handleListLocks(ctx context.Context, request *protocol.LocksRequest) (*protocol.LocksResponse, error) {
	result, err := s.takeLockViews(ctx, request.GetReadTs(), request.GetSpans())
	if err != nil {
		return nil, err
	}
	response := &protocol.LocksResponse{Rejection: result.Rejection}
	for i, view := range result.Views {
		if len(response.Locks) >= lockPageSize {
			response.Rejection = s.rejectFrom(result, i, keys.Min)
			break
		}
		resumeKey := view.View.VisitFirstLocks(lockPageSize, func(key keys.Key, holder mvcc.Transaction) {
			response.Locks = append(response.Locks, &protocol.LockInfo{Key: key, StartTs: uint64(holder.StartTS), PrimaryKey: holder.PrimaryKey})
		})
		if resumeKey != nil {
			response.Rejection = s.rejectFrom(result, i, resumeKey)
			break
		}
	}
	return response, result.Close()
}

// outcomeLookUp is a transaction of an OutcomesRequest that was not decided at first sight.
type outcomeLookUp struct {
	transaction mvcc.Transaction
	// index is its position in the request, and readIndex that of its primary key's replica.
	index, readIndex int
}

// handleReadOutcomes answers from the local records. A decided outcome is valid on any replica at any
// time; "pending" is valid at the read timestamp only after the barrier, which pushes a later commit above it.
// Without a read timestamp only a leader skips the barrier: any other replica may be cut off, and never learn the outcome.
func (s *Store) handleReadOutcomes(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	transactions, err := mvcc.ParseTransactions(request.GetTransactions())
	if err != nil {
		return nil, err
	}
	outcomes := make([]mvcc.Outcome, len(transactions))
	var reads []replication.Read
	undecided := make([]outcomeLookUp, 0, len(transactions))
	var rejected []keys.Span
	readOutcome := func(lookUp outcomeLookUp) (isPending bool, err error) {
		outcome, err := s.rows.ReadOutcome(reads[lookUp.readIndex].Region.ID(), lookUp.transaction)
		outcomes[lookUp.index] = outcome.GetOutcome()
		return outcome.Status == mvcc.StatusPending, err
	}
	for i, transaction := range transactions {
		if last := len(reads) - 1; last < 0 || !reads[last].Region.Span().ContainsKey(transaction.PrimaryKey) {
			if replica := s.host.FindReplica(transaction.PrimaryKey); replica != nil {
				reads = append(reads, replication.Read{Replica: replica, Region: replica.Region()})
			}
		}
		lookUp := outcomeLookUp{transaction: transaction, index: i, readIndex: len(reads) - 1}
		if len(reads) == 0 || !reads[lookUp.readIndex].Region.Span().ContainsKey(transaction.PrimaryKey) ||
			reads[lookUp.readIndex].Region.MayHaveLostWritesAt(protocol.Timestamp(request.GetReadTs())) {
			rejected = append(rejected, keys.PointSpan(transaction.PrimaryKey))
		} else if isPending, err := readOutcome(lookUp); err != nil {
			return nil, err
		} else if isPending && (request.GetReadTs() != 0 || !reads[lookUp.readIndex].Replica.IsLeaderWithQuorum()) {
			undecided = append(undecided, lookUp)
		}
	}
	if readTS := protocol.Timestamp(request.GetReadTs()); len(undecided) > 0 {
		reads = selectReads(reads, undecided)
		s.host.PassBarrier(ctx, readTS, reads, replication.BarrierOptions{IgnoreSafeTimestamp: readTS == 0, IsLeaderStalled: request.IsLeaderStalled})
		for _, lookUp := range undecided {
			if _, err := readOutcome(lookUp); err != nil {
				return nil, err
			}
		}
		// A record is deleted only after its region is removed or its safe point raised, so both are checked last.
		s.host.Capture(reads, func() {})
		for _, lookUp := range undecided {
			switch read := reads[lookUp.readIndex]; {
			case outcomes[lookUp.index].Status != mvcc.StatusPending:
			case read.Err != nil:
				rejected = append(rejected, keys.PointSpan(lookUp.transaction.PrimaryKey))
			case lookUp.transaction.StartTS <= read.Attributes.GCSafePoint && !outcomes[lookUp.index].HasCommit():
				outcomes[lookUp.index].Status = mvcc.StatusBelowSafePoint
			default:
				outcomes[lookUp.index].CompleteThroughTS = readTS
			}
		}
	}
	response := outcome.Encode(outcomes)
	response.Rejection = s.newRejection(rejected)
	return response, ctx.Err()
}

// selectReads returns the reads that lookUps refer to, and updates their indexes, which must be ascending.
func selectReads(reads []replication.Read, lookUps []outcomeLookUp) []replication.Read {
	var selected []replication.Read
	previousIndex := -1
	for i := range lookUps {
		if lookUps[i].readIndex != previousIndex {
			previousIndex = lookUps[i].readIndex
			selected = append(selected, reads[previousIndex])
		}
		lookUps[i].readIndex = len(selected) - 1
	}
	return selected
}
