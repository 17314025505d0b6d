package verify

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// fetchChecksums returns the response of each voter, which is nil for one that is down. It returns none after a rejection.
func (v *verifier) fetchChecksums(ctx context.Context, region *routing.Region) ([]*protocol.ChecksumResponse, error) {
	responses, err := v.fetchComparableChecksums(ctx, region)
	if err != nil || responses == nil {
		return nil, err
	}
	if isResolved, err := v.resolveLocks(ctx, region, listResolutions(responses)); !isResolved {
		return nil, err
	}
	return responses, nil
}

// waitForChecksums repeats fetchChecksums for the region of key, with its current route. The router's
// own retries would fail at once if the region is disputed.
func (v *verifier) waitForChecksums(ctx context.Context, key keys.Key) (*routing.Region, []*protocol.ChecksumResponse, error) {
	for deadline := time.Now().Add(timeouts.RegionUnavailableTimeout); ; {
		if _, err := v.refreshRoutes(ctx, keys.PointSpan(key)); err != nil {
			return nil, nil, err
		}
		if region := v.Router.Snapshot().Find(key); region != nil {
			if responses, err := v.fetchChecksums(ctx, region); err != nil || responses != nil {
				return region, responses, err
			}
		}
		if time.Now().After(deadline) || !timeutil.Sleep(ctx, pollInterval) {
			return nil, nil, v.Router.NewUnavailableError(keys.PointSpan(key), cmp.Or(ctx.Err(), errChecksumsRejected))
		}
	}
}

var errChecksumsRejected = errors.New("its replicas have rejected each request for their checksums")

// listResolutions returns those of the committed locks of all replicas. The checksums count such a lock as a version,
// but no lock resolver would resolve one that only a follower has, and it would outlast its outcome record.
func listResolutions(responses []*protocol.ChecksumResponse) (resolutions []*protocol.Resolution) {
	for _, response := range responses {
		resolutions = append(resolutions, response.GetResolutions()...)
	}
	return resolutions
}

// resolveLocks applies resolutions on all replicas, unless the region has split.
func (v *verifier) resolveLocks(ctx context.Context, region *routing.Region, resolutions []*protocol.Resolution) (isResolved bool, err error) {
	if len(resolutions) == 0 {
		return true, nil
	}
	resolvedSpan, err := v.Transactions.ResolveLocks(ctx, region.Span.Start, resolutions)
	return err == nil && resolvedSpan.Contains(region.Span), err
}

// fetchComparableChecksums is fetchChecksums without the resolution of committed locks.
func (v *verifier) fetchComparableChecksums(ctx context.Context, region *routing.Region) ([]*protocol.ChecksumResponse, error) {
	// A segment serves no timestamp before its build, so each region gets a new one.
	readTS, err := v.Meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	request := &protocol.ChecksumRequest{ReadTs: uint64(readTS), Region: region.Route.Region}
	request.SnapshotTimestamps = v.snapshotTimestamps
	first := sort.Search(len(v.liveSpans), func(i int) bool { return slices.Compare(v.liveSpans[i].End, region.Span.Start) > 0 })
	for spans := v.liveSpans[first:]; len(spans) > 0 && spans[0].Overlaps(region.Span); spans = spans[1:] {
		request.Spans = append(request.Spans, protocol.NewSpan(spans[0].Intersect(region.Span)))
	}
	// A collection can reach the replicas between their reads. It cannot pass the job's hold, so this loop ends.
	badSegmentCounts := make([]int64, len(region.Voters))
	for {
		responses, err := v.callVoters(ctx, region, request)
		for i, response := range responses {
			request.MinHistoryTs = max(request.MinHistoryTs, response.GetHistoryTs())
			if response.GetChecksum() != nil {
				// A store drops a bad segment, so only its first response reports it.
				badSegmentCounts[i] += response.BadSegmentCount
				response.BadSegmentCount = badSegmentCounts[i]
				isDropped := func(ts uint64) bool { return !slices.Contains(response.SnapshotTimestamps, ts) }
				request.SnapshotTimestamps = slices.DeleteFunc(slices.Clone(request.SnapshotTimestamps), isDropped)
			}
		}
		if err != nil || !slices.ContainsFunc(responses, func(response *protocol.ChecksumResponse) bool {
			return response.GetChecksum() != nil && (response.HistoryTs != request.MinHistoryTs || !slices.Equal(response.SnapshotTimestamps, request.SnapshotTimestamps))
		}) {
			return responses, err
		}
	}
}

func (v *verifier) callVoters(ctx context.Context, region *routing.Region, request *protocol.ChecksumRequest) ([]*protocol.ChecksumResponse, error) {
	responses, errs := make([]*protocol.ChecksumResponse, len(region.Voters)), make([]error, len(region.Voters))
	var calls sync.WaitGroup
	for i, id := range region.Voters {
		if node := v.Meta.FindStore(id); node == nil || node.IsLive {
			calls.Go(func() {
				responses[i], errs[i] = routing.Call(ctx, v.Router.GetStore(id), protocol.StoreChecksum, request)
			})
		}
	}
	calls.Wait()
	isRejected := false
	for _, response := range responses {
		if rejection := response.GetRejection(); rejection != nil {
			v.Router.UpdateRoutes(rejection.Routes)
			isRejected = true
		}
	}
	if err := errors.Join(errs...); !isRejected {
		return responses, err
	} else if err != nil {
		return nil, err
	}
	_, err := v.resolveLocks(ctx, region, listOrphanRollbacks(responses))
	return nil, err
}

// listOrphanRollbacks returns the rollbacks of the locks that have outlasted their outcome records on a minority of the
// voters, which reject each read until then. The majority has resolved those locks, so the rollbacks do not change it.
func listOrphanRollbacks(responses []*protocol.ChecksumResponse) (rollbacks []*protocol.Resolution) {
	checksumCount, committed := 0, listResolutions(responses)
	for _, response := range responses {
		if response.GetChecksum() != nil {
			checksumCount++
		}
		for _, startTS := range response.GetCollectedHolders() {
			if !slices.ContainsFunc(committed, func(resolution *protocol.Resolution) bool { return resolution.StartTs == startTS }) {
				rollbacks = append(rollbacks, &protocol.Resolution{StartTs: startTS})
			}
		}
	}
	if 2*checksumCount <= len(responses) {
		return nil
	}
	return rollbacks
}
