package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/txn"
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

func (s *Store) handleReadRows(ctx context.Context, request *protocol.RowsRequest) (response *protocol.RowsResponse, err error) {
	spans, err := decodeSpans(request.GetSpans())
	if err != nil {
		return nil, err
	}
	result, err := s.Read(ctx, ReadRequest{ReadTS: protocol.Timestamp(request.GetReadTs()), Spans: spans, ReplicaRead: request.GetReplicaRead()})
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
		if afterTS := protocol.Timestamp(request.GetChangedAfterTs()); afterTS != 0 {
			isChanged, err := view.View.HasCommitAfter(&iterator, afterTS, result.commitTimestamps)
			if err != nil {
				return nil, err
			}
			if isChanged {
				response.Rows = mvcc.AppendMutation(response.Rows, mvcc.Mutation{Key: view.View.Span.Start})
			}
			continue
		}
		iterator.Reset(view.View, view.View.Span, view.Patches, false)
		for iterator.Next() {
			if len(response.Rows) >= maxResponseBytes {
				response.Rejection = s.rejectFrom(result, i, bytes.Clone(iterator.Key()))
				return response, nil
			}
			response.Rows = mvcc.AppendMutation(response.Rows, mvcc.Mutation{Key: iterator.Key(), Value: iterator.Value()})
		}
		if err := iterator.Err(); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (s *Store) handleListLocks(ctx context.Context, request *protocol.LocksRequest) (*protocol.LocksResponse, error) {
	result, err := s.takeLockViews(ctx, request.GetReadTs(), request.GetSpans())
	if err != nil {
		return nil, err
	}
	response := &protocol.LocksResponse{Rejection: result.Rejection}
	sizeBytes := 0
	for i, view := range result.Views {
		if sizeBytes >= maxResponseBytes {
			response.Rejection = s.rejectFrom(result, i, keys.Min)
			break
		}
		view.View.VisitLocks(func(key keys.Key, holder mvcc.Transaction) {
			response.Locks = append(response.Locks, &protocol.LockInfo{Key: key, StartTs: uint64(holder.StartTS), PrimaryKey: holder.PrimaryKey})
			sizeBytes += len(key) + len(holder.PrimaryKey)
		})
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
func (s *Store) handleReadOutcomes(ctx context.Context, request *protocol.OutcomesRequest) (*protocol.OutcomesResponse, error) {
	response := &protocol.OutcomesResponse{
		Statuses:         make([]protocol.CommandStatus, len(request.GetTransactions())),
		CommitTimestamps: make([]uint64, len(request.GetTransactions())),
	}
	var reads []replication.Read
	var undecided []outcomeLookUp
	var rejected []keys.Span
	readOutcome := func(lookUp outcomeLookUp) (isPending bool, err error) {
		outcome, err := s.rows.ReadOutcome(reads[lookUp.readIndex].Region.ID(), lookUp.transaction)
		response.Statuses[lookUp.index], response.CommitTimestamps[lookUp.index] = outcome.Status, uint64(outcome.CommitTS)
		return outcome.Status == mvcc.StatusPending, err
	}
	for i, reference := range request.GetTransactions() {
		transaction := mvcc.NewTransaction(reference)
		if last := len(reads) - 1; last < 0 || !reads[last].Region.Span().ContainsKey(transaction.PrimaryKey) {
			if replica := s.host.FindReplica(transaction.PrimaryKey); replica != nil {
				reads = append(reads, replication.Read{Replica: replica, Region: replica.Region()})
			}
		}
		lookUp := outcomeLookUp{transaction: transaction, index: i, readIndex: len(reads) - 1}
		if len(reads) == 0 || !reads[lookUp.readIndex].Region.Span().ContainsKey(transaction.PrimaryKey) {
			rejected = append(rejected, keys.PointSpan(transaction.PrimaryKey))
		} else if isPending, err := readOutcome(lookUp); err != nil {
			return nil, err
		} else if isPending {
			undecided = append(undecided, lookUp)
		}
	}
	if readTS := protocol.Timestamp(request.GetReadTs()); readTS != 0 && len(undecided) > 0 {
		reads = selectReads(reads, undecided)
		s.host.PassBarrier(ctx, readTS, reads, replication.BarrierOptions{})
		for _, lookUp := range undecided {
			if _, err := readOutcome(lookUp); err != nil {
				return nil, err
			}
		}
		// A record is deleted only after its region is removed or its safe point raised, so both are checked last.
		s.host.Capture(reads, func() {})
		for _, lookUp := range undecided {
			switch read := reads[lookUp.readIndex]; {
			case response.Statuses[lookUp.index] != mvcc.StatusPending:
			case read.Err != nil:
				rejected = append(rejected, keys.PointSpan(lookUp.transaction.PrimaryKey))
			case lookUp.transaction.StartTS <= read.Attributes.GCSafePoint:
				response.Statuses[lookUp.index] = mvcc.StatusBelowSafePoint
			}
		}
	}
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
