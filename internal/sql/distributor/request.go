package distributor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
)

const (
	// pageSize is the size of the output, in bytes, at which a store's page ends.
	pageSize = 4 << 20
	// retainedPageSize replaces pageSize for a page that stays on its store.
	retainedPageSize = 64 << 20
)

// answer is a checked response to the request for a group.
type answer struct {
	group    routing.SpanGroup
	response *protocol.FragmentResponse
	// The page covers the group's spans except for these, which are disjoint.
	unread             []routing.SpanBatch
	declined, rejected []keys.Span
}

// requestPage requests one page for group.
func (g *gather) requestPage(ctx context.Context, group routing.SpanGroup, mayDecline bool) (*answer, error) {
	ctx = g.relay.Offer(ctx)
	response, err := routing.Call(ctx, group.Store, protocol.StoreRunFragment, g.newRequest(group, mayDecline))
	result := &answer{group: group, response: response}
	if err == nil && response.Error != nil {
		if err = convertQueryError(response.Error); sqlerror.GetCode(err).IsDiskFailure() {
			group.Store.MarkSlow()
			err = &routing.StoreError{NodeID: group.Store.ID, Cause: err}
		}
	} else if err == nil {
		err = result.readRemainders(g.Router)
	}
	if ctx.Err() == nil {
		g.statistics.record(group, response.GetStatistics(), err != nil || len(result.rejected) > 0)
	}
	return result, err
}

func convertQueryError(failure *protocol.QueryError) error {
	return &sqlerror.Error{Code: sqlerror.Code(failure.Code), Message: failure.Message, Detail: failure.Detail, Hint: failure.Hint}
}

func (g *gather) newRequest(group routing.SpanGroup, mayDecline bool) *protocol.FragmentRequest {
	request := &protocol.FragmentRequest{
		ReadTs:           uint64(g.Transaction.ReadTS()),
		ReplicaRead:      g.Transaction.ReplicaRead,
		Fragment:         g.request.Fragment,
		MemoryLimit:      g.MemoryLimit,
		BypassesSegments: g.BypassesSegments,
		ExchangeId:       g.exchangeID,
		MinRetainedSize:  g.minRetainedSize,
		MayDecline:       mayDecline,
		PageSize:         pageSize,
	}
	if group.IsDelegated() {
		for _, batch := range group.Batches {
			request.Assignments = append(request.Assignments, &protocol.Assignment{StoreId: uint64(batch.Store.ID), Spans: keys.PackSpans(batch.Spans)})
		}
		return request
	}
	if g.exchangeID != 0 && g.minRetainedSize <= pageSize {
		request.PageSize = retainedPageSize
	}
	spans := group.Batches[0].Spans
	request.Spans = keys.PackSpans(spans)
	for i := 0; i < len(spans) && len(g.patches) > 0; i++ {
		for _, patch := range mvcc.SelectPatches(g.patches, spans[i]) {
			request.Patches = append(request.Patches, &protocol.RowPatch{Key: patch.Key, Value: patch.Value, IsDeleted: patch.IsDeleted})
		}
	}
	return request
}

// readRemainders fails unless the page and the remainders cover the group's spans exactly once.
func (a *answer) readRemainders(router *routing.Router) error {
	checksum := a.response.CoveredChecksum
	for _, remainder := range a.response.Remainders {
		index := int(remainder.AssignmentIndex)
		unread, unreadErr := keys.UnpackSpans(remainder.Unread)
		declined, declinedErr := keys.UnpackSpans(remainder.Declined)
		if index >= len(a.group.Batches) || unreadErr != nil || declinedErr != nil {
			return errors.Join(fmt.Errorf("store %d returned an invalid remainder of assignment %d", a.group.Store.ID, index), unreadErr, declinedErr)
		}
		batch, rejected := a.group.Batches[index], protocol.KeySpans(remainder.Rejection.GetSpans())
		if router.UpdateRoutes(remainder.Rejection.GetRoutes()); remainder.IsUnanswered {
			batch.Store.MarkSlow()
			rejected = batch.Spans
		}
		if len(unread) > 0 {
			a.unread = append(a.unread, routing.SpanBatch{Store: batch.Store, Spans: unread})
		}
		a.declined, a.rejected = append(a.declined, declined...), append(a.rejected, rejected...)
		checksum += keys.ChecksumSpans(unread) + keys.ChecksumSpans(declined) + keys.ChecksumSpans(rejected)
	}
	for _, batch := range a.group.Batches {
		checksum -= keys.ChecksumSpans(batch.Spans)
	}
	if checksum != 0 {
		return fmt.Errorf("response of store %d: %w", a.group.Store.ID, errInexactCoverage)
	}
	if !a.coversKeys() && len(a.declined)+len(a.rejected) == 0 {
		return fmt.Errorf("store %d has read none of its spans, and rejected none", a.group.Store.ID)
	}
	return nil
}

func (a *answer) coversKeys() bool { return a.response.CoveredChecksum != 0 }

// getUnreadGroup returns the group for the next page.
func (a *answer) getUnreadGroup() routing.SpanGroup {
	group := routing.SpanGroup{Store: a.group.Store, Batches: a.unread}
	if len(a.unread) == 1 {
		group.Store = a.unread[0].Store
	}
	return group
}

// listCoveredSpans returns the sorted spans of the page.
func (a *answer) listCoveredSpans() []keys.Span {
	uncovered := keys.NewSpanSet(slices.Concat(a.getUnreadGroup().ListSpans(), a.declined, a.rejected)...)
	return keys.NewSpanSet(a.group.ListSpans()...).Subtract(uncovered).Spans()
}
