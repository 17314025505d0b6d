package distributor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tessel/internal/admission"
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
	// memory holds the size of the page until it is consumed.
	memory *admission.MemoryAccount
}

// requestPage requests one page for group.
func (g *gather) requestPage(ctx context.Context, group routing.SpanGroup, mayDecline bool) (*answer, error) {
	ctx = g.relay.Offer(ctx)
	request, deferred := g.newRequest(group, mayDecline)
	response, err := routing.Call(ctx, group.Store, protocol.StoreRunFragment, request)
	if g.isUnrepeatable {
		g.exchange.recordUnrepeatableCall(ctx, group.Store, response.GetOutput(), err)
	}
	result := &answer{group: group, response: response}
	if err == nil && response.Error != nil {
		if err = convertQueryError(response.Error); sqlerror.GetCode(err).IsDiskFailure() {
			group.Store.MarkSlow()
			err = &routing.StoreError{NodeID: group.Store.ID, Cause: err}
		}
	} else if err == nil {
		if err = result.readRemainders(g.Router, deferred); response.HasLargeOutput {
			g.hasLargeOutput.Store(true)
		}
	}
	for i := 0; i < len(group.Batches) && group.IsDelegated() && err == nil; i++ {
		isHedged := slices.Contains(response.HedgedAssignmentIndexes, uint32(i))
		if group.Batches[i].Store.RecordRace(isHedged); isHedged {
			g.statistics.recordHedge()
		}
	}
	if ctx.Err() == nil {
		g.statistics.record(group, response.GetStatistics(), err != nil || len(result.rejected) > 0)
	}
	return result, err
}

func convertQueryError(failure *protocol.QueryError) error {
	return &sqlerror.Error{Code: sqlerror.Code(failure.Code), Message: failure.Message, Detail: failure.Detail, Hint: failure.Hint}
}

// newRequest returns the request for the spans of group, except for deferred, which are left to further pages.
func (g *gather) newRequest(group routing.SpanGroup, mayDecline bool) (request *protocol.FragmentRequest, deferred []keys.Span) {
	request = &protocol.FragmentRequest{
		ReadTs:              uint64(g.Transaction.ReadTS()),
		ReplicaRead:         g.Transaction.ReplicaRead,
		StagingIds:          g.Transaction.ListStagingIDs(),
		Fragment:            g.request.Fragment,
		MemoryLimit:         g.MemoryLimit,
		BypassesSegments:    g.BypassesSegments,
		BypassesResultCache: g.BypassesResultCache,
		ExchangeId:          g.exchangeID,
		MinRetainedSize:     g.minRetainedSize,
		IsUnrepeatable:      g.isUnrepeatable,
		IsHedge:             group.IsHedge,
		MayDecline:          mayDecline,
		PageSize:            pageSize,
		HasLargeOutput:      g.hasLargeOutput.Load(),
	}
	if g.exchangeID != 0 && g.minRetainedSize <= pageSize {
		request.PageSize = retainedPageSize
	}
	if group.IsDelegated() {
		request.Fragment = g.getPruner().Prune(group.ListSpans())
		for _, batch := range group.Batches {
			request.Assignments = append(request.Assignments, &protocol.Assignment{StoreId: uint64(batch.Store.ID), Spans: keys.PackSpans(batch.Spans)})
		}
		return request, nil
	}
	if g.Router.HasCoordinators() {
		// A store that retains rows may have to connect to all others, which a lowered threshold must not cause for a few rows.
		request.MinRetainedSize = max(request.MinRetainedSize, DefaultExchangeThreshold)
	}
	spans, deferred := g.splitAtPatchLimit(group.Batches[0].Spans)
	request.Spans = keys.PackSpans(spans)
	for i := 0; i < len(spans) && len(g.patches) > 0; i++ {
		for _, patch := range mvcc.SelectPatches(g.patches, spans[i]) {
			request.Patches = append(request.Patches, &protocol.RowPatch{Key: patch.Key, Value: patch.Value, IsDeleted: patch.IsDeleted})
		}
	}
	return request, deferred
}

// splitAtPatchLimit returns the first part of spans, in scan order, whose patches take about pageSize bytes, and the rest.
func (g *gather) splitAtPatchLimit(spans []keys.Span) (leading, deferred []keys.Span) {
	iterateSpans, iteratePatches := slices.All[[]keys.Span], slices.All[[]mvcc.Patch]
	if g.request.IsReverse {
		iterateSpans, iteratePatches = slices.Backward, slices.Backward
	}
	sizeBytes := 0
	for _, span := range iterateSpans(spans) {
		for _, patch := range iteratePatches(mvcc.SelectPatches(g.patches, span)) {
			if sizeBytes < pageSize {
				sizeBytes += len(patch.Key) + len(patch.Value)
				continue
			}
			rest := keys.Span{Start: patch.Key, End: getBounds(spans).End}
			if g.request.IsReverse {
				rest = keys.Span{Start: spans[0].Start, End: keys.PointSpan(patch.Key).End}
			}
			all := keys.NewSpanSet(spans...)
			requested := all.Subtract(keys.NewSpanSet(rest))
			return requested.Spans(), all.Subtract(requested).Spans()
		}
	}
	return spans, nil
}

// readRemainders fails unless the page, the remainders and deferred cover the group's spans exactly once.
func (a *answer) readRemainders(router *routing.Router, deferred []keys.Span) error {
	checksum := a.response.CoveredChecksum + keys.ChecksumSpans(deferred)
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
	if len(deferred) > 0 {
		unread := keys.NewSpanSet(slices.Concat(a.getUnreadGroup().ListSpans(), deferred)...)
		a.unread = []routing.SpanBatch{{Store: a.group.Store, Spans: unread.Spans()}}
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
	return routing.SpanGroup{Store: a.group.Store, Batches: a.unread}
}

// listCoveredSpans returns the sorted spans of the page.
func (a *answer) listCoveredSpans() []keys.Span {
	uncovered := keys.NewSpanSet(slices.Concat(a.getUnreadGroup().ListSpans(), a.declined, a.rejected)...)
	return keys.NewSpanSet(a.group.ListSpans()...).Subtract(uncovered).Spans()
}
