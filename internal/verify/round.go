package verify

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
)

const (
	// Each leader's regions are verified about concurrentBytes at a time. Small ones wait mostly for round trips.
	concurrentBytes                = 32 << 20
	minConcurrency, maxConcurrency = 2, 32
)

// finding is what is wrong with one region.
type finding struct {
	region   *routing.Region
	problems []string
	// comparedStores has the voters that have returned a checksum. hasMismatch is set if two of those differ.
	comparedStores []protocol.NodeID
	hasMismatch    bool
	// quarantinedStore is 0, or has a replica that an interrupted repair or an earlier release has stopped.
	quarantinedStore protocol.NodeID
	// hasBadSegments is set if any replica has.
	hasBadSegments bool
}

// round verifies some regions once.
type round struct {
	*verifier
	expectedRegionCount int

	mutex                     sync.Mutex
	findings                  map[protocol.RegionID]finding
	regionCount, segmentCount int
	underReplicatedCount      int
}

func (r *round) verifySpans(ctx context.Context, spans []keys.Span) error {
	regions, err := r.refreshRoutes(ctx, spans...)
	if err != nil {
		return err
	}
	var totalBytes uint64
	for _, status := range regions {
		totalBytes += status.SizeBytes
	}
	concurrency := min(max(concurrentBytes*uint64(len(regions))/(totalBytes+1), minConcurrency), maxConcurrency)
	limits := routing.VisitLimits{Concurrency: int(concurrency), RegionCount: 1}
	r.expectedRegionCount = len(regions)
	return r.Router.VisitSpans(ctx, spans, limits, func(ctx context.Context, _ *routing.Store, pieces []keys.Span) (_ []keys.Span, err error) {
		region := r.Router.Snapshot().Find(pieces[0].Start)
		if region == nil || !region.Span.Contains(pieces[0]) {
			return pieces, nil
		}
		var responses []*protocol.ChecksumResponse
		if region.Route.Region.IsDisputed {
			region, responses, err = r.waitForChecksums(ctx, pieces[0].Start)
		} else {
			responses, err = r.fetchChecksums(ctx, region)
		}
		if responses == nil || !region.Span.Contains(pieces[0]) {
			return pieces, err
		}
		r.recordResponses(region, responses)
		return nil, nil
	})
}

func (r *round) recordResponses(region *routing.Region, responses []*protocol.ChecksumResponse) {
	found := r.compareResponses(region, responses)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(responses) < replicaCount {
		r.underReplicatedCount++
	}
	if r.regionCount++; len(found.problems) > 0 {
		r.findings[region.ID] = found
	}
	for _, response := range responses {
		r.segmentCount += int(response.GetSegmentCount())
	}
	r.ReportProgress(fmt.Sprintf("verified %d of about %d regions", r.regionCount, max(r.regionCount, r.expectedRegionCount)))
}

func (r *round) compareResponses(region *routing.Region, responses []*protocol.ChecksumResponse) finding {
	found := finding{region: region}
	var checksum []byte
	var descriptions []string
	for i, response := range responses {
		name := r.Meta.FindStore(region.Voters[i]).GetName()
		switch {
		case response == nil:
			found.problems = append(found.problems, fmt.Sprintf("the replica on %s was not verified, because that store is down", name))
		case response.IsQuarantined:
			found.quarantinedStore = region.Voters[i]
			found.problems = append(found.problems, fmt.Sprintf("the replica on %s is quarantined", name))
		default:
			found.hasMismatch = found.hasMismatch || checksum != nil && !bytes.Equal(checksum, response.Checksum)
			found.comparedStores, checksum = append(found.comparedStores, region.Voters[i]), response.Checksum
			descriptions = append(descriptions, fmt.Sprintf("%s has %d rows with checksum %.4x", name, response.RowCount, checksum))
		}
		if response.GetBadSegmentCount() > 0 {
			found.hasBadSegments = true
			found.problems = append(found.problems, fmt.Sprintf("%d segments on %s differed from its rows, and were dropped", response.BadSegmentCount, name))
		}
	}
	slices.Sort(descriptions)
	if found.hasMismatch {
		found.problems = slices.Insert(found.problems, 0, "the replicas differ: "+strings.Join(descriptions, ", "))
	} else if region.Route.Region.IsDisputed {
		found.problems = slices.Insert(found.problems, 0, "the replicas have differed, and no source is chosen yet: "+strings.Join(descriptions, ", "))
	}
	return found
}

// handleFindings reports the findings, and disputes each region whose replicas differ. If mayRepair is set, it repairs what
// needs no choice. It returns the spans to verify again, or an error if there are none.
func (r *round) handleFindings(ctx context.Context, mayRepair bool) ([]keys.Span, error) {
	var spans []keys.Span
	var disputeErr, rebuildErr error
	var disputedID protocol.RegionID
	needsRepair, needsRound, hasBadSegments := false, false, false
	for _, id := range slices.Sorted(maps.Keys(r.findings)) {
		found := r.findings[id]
		r.ReportFinding(fmt.Sprintf("region %d: %s", id, strings.Join(found.problems, "; ")))
		spans = append(spans, found.region.Span)
		switch {
		case found.region.Route.Region.IsDisputed:
			disputedID = cmp.Or(disputedID, id)
		case found.hasMismatch:
			disputedID = cmp.Or(disputedID, id)
			if err := r.startDispute(ctx, found); errors.Is(err, errRegionChanged) {
				needsRound = true
			} else if err != nil {
				disputeErr = err
			}
		case found.quarantinedStore != 0 && mayRepair:
			if err := r.replaceReplica(ctx, found.region, found.quarantinedStore); errors.Is(err, errNoFreeStore) {
				rebuildErr = err
			} else if err != nil {
				return nil, err
			}
			needsRound = true
		default:
			needsRepair, hasBadSegments = needsRepair || found.quarantinedStore != 0, hasBadSegments || found.hasBadSegments
		}
	}
	if err := cmp.Or(disputeErr, rebuildErr); err != nil || needsRound || (needsRepair || hasBadSegments) && mayRepair {
		return keys.NewSpanSet(spans...).Spans(), err
	}
	failure := newFindingsError(len(r.findings))
	if disputedID != 0 {
		return nil, failure.WithHint("%s", routing.DescribeRepair(disputedID))
	} else if needsRepair {
		return nil, failure.WithHint("Run tessel verify --repair.")
	}
	return nil, failure
}

func newFindingsError(regionCount int) *sqlerror.Error {
	return sqlerror.New(sqlerror.DataCorrupted, "%d regions have copies that differ or could not be verified", regionCount)
}
