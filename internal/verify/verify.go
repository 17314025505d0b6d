// Package verify compares the replicas of each region with each other, and segments with rows, and repairs bad copies.
//
// Each voter returns the checksum of its rows at one timestamp. A replica is bad if a majority of the voters agree
// on another checksum. It is quarantined at once: it saves its rows to a file, and serves nothing more. It is repaired
// by removing it, and copying the region again. Both name the verified epoch: after a move, the bad copy may have
// been copied. Without a majority nothing is changed. A bad segment is dropped, and built again from the rows.
package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const (
	// Each leader's regions are verified about concurrentBytes at a time. Small ones wait mostly for round trips.
	concurrentBytes                = 32 << 20
	minConcurrency, maxConcurrency = 2, 32
	// replicaCount is the number of voters of a fully replicated region.
	replicaCount = 3
	// maxRoundCount bounds the rounds of verification, each of which follows the repairs of the previous one.
	maxRoundCount = 8
	// rebuildTimeout bounds the wait for a region's new replica.
	rebuildTimeout      = 5 * time.Minute
	rebuildPollInterval = 100 * time.Millisecond
)

// Job is one verification of all rows, indexes and system tables.
type Job struct {
	Meta         *metaclient.Client
	Router       *routing.Router
	Transactions *txn.Client
	Catalog      *catalog.Catalog
	// Repairs permits changes other than a quarantine.
	Repairs bool
	// ReportProgress is called concurrently, and must not block.
	ReportProgress func(text string)
	// ReportFinding is called for each problem and each repair, on the goroutine of Run.
	ReportFinding func(text string)
}

// finding is what is wrong with one region.
type finding struct {
	region   *routing.Region
	problems []string
	// badStore, if not 0, has a replica that differs from the majority.
	badStore      protocol.NodeID
	isQuarantined bool
	// hasBadSegments is set if any replica has.
	hasBadSegments bool
}

// round verifies some regions once.
type round struct {
	Job
	// liveSpans has the sorted spans of the tables that exist. Replicas delete those of dropped ones at different times.
	liveSpans           []keys.Span
	expectedRegionCount int
	// hasRenewedCatalog means that liveSpans may come from a bad replica.
	hasRenewedCatalog bool

	mutex                     sync.Mutex
	findings                  map[protocol.RegionID]finding
	regionCount, segmentCount int
	underReplicatedCount      int
}

// Run returns a summary, or an error if a problem remains.
func (j Job) Run(ctx context.Context) (summary string, err error) {
	var liveSpans, pending []keys.Span
	for roundCount, needsCatalog := 1, true; ; roundCount++ {
		if needsCatalog {
			// Its hold keeps the tables that are dropped meanwhile.
			reader, err := j.Transactions.Begin(ctx)
			if err != nil {
				return "", err
			}
			defer reader.Close()
			image, err := j.Catalog.ReadImage(ctx, reader)
			if err != nil {
				return "", err
			}
			liveSpans, pending = append([]keys.Span{getCatalogSpan()}, image.ListSpans()...), []keys.Span{keys.FullSpan()}
		}
		current := &round{Job: j, liveSpans: liveSpans, findings: map[protocol.RegionID]finding{}}
		if err := current.verifySpans(ctx, pending); err != nil {
			if len(current.findings) > 0 && ctx.Err() == nil {
				_, _ = current.handleFindings(ctx, j.Repairs) // It reports each finding, and err says that the job is incomplete.
			}
			return "", err
		}
		if roundCount == 1 {
			summary = fmt.Sprintf("verified %d regions and %d segments: all copies agree", current.regionCount, current.segmentCount)
			if current.underReplicatedCount > 0 {
				j.ReportFinding(fmt.Sprintf("%d regions have fewer than %d replicas to compare", current.underReplicatedCount, replicaCount))
			}
		}
		if len(current.findings) == 0 {
			if roundCount > 1 {
				summary += " after the repair"
			}
			return summary, nil
		}
		if pending, err = current.handleFindings(ctx, j.Repairs && roundCount < maxRoundCount); err != nil {
			return "", err
		}
		needsCatalog = current.hasRenewedCatalog
	}
}

func getCatalogSpan() keys.Span {
	return keys.Span{Start: keys.Min, End: keys.TablePrefix(keys.FirstUserTableID)}
}

func (r *round) verifySpans(ctx context.Context, spans []keys.Span) error {
	regions, err := r.Meta.ListRegions(ctx, spans...)
	if err != nil {
		return err
	}
	var totalBytes uint64
	for _, status := range regions {
		r.Router.UpdateRoutes([]*protocol.RegionRoute{status.Route})
		totalBytes += status.SizeBytes
	}
	concurrency := min(max(concurrentBytes*uint64(len(regions))/(totalBytes+1), minConcurrency), maxConcurrency)
	limits := routing.VisitLimits{Concurrency: int(concurrency), RegionCount: 1}
	r.expectedRegionCount = len(regions)
	return r.Router.VisitSpans(ctx, spans, limits, func(ctx context.Context, _ *routing.Store, pieces []keys.Span) ([]keys.Span, error) {
		region := r.Router.Snapshot().Find(pieces[0].Start)
		if region == nil || !region.Span.Contains(pieces[0]) {
			return pieces, nil
		}
		responses, err := r.fetchChecksums(ctx, region)
		if err != nil || responses == nil {
			return pieces, err
		}
		if isResolved, err := r.resolveLocks(ctx, region, listResolutions(responses)); !isResolved {
			return pieces, err
		}
		r.recordResponses(region, responses)
		return nil, nil
	})
}

// listResolutions returns those of the committed locks of all replicas. The checksums count such a lock as a version,
// but no sweeper would resolve one that only a follower has, and it would outlast its outcome record.
func listResolutions(responses []*protocol.ChecksumResponse) (resolutions []*protocol.Resolution) {
	for _, response := range responses {
		resolutions = append(resolutions, response.GetResolutions()...)
	}
	return resolutions
}

// resolveLocks applies resolutions on all replicas, unless the region has split.
func (r *round) resolveLocks(ctx context.Context, region *routing.Region, resolutions []*protocol.Resolution) (isResolved bool, err error) {
	if len(resolutions) == 0 {
		return true, nil
	}
	resolvedSpan, err := r.Transactions.ResolveLocks(ctx, region.Span.Start, resolutions)
	return err == nil && resolvedSpan.Contains(region.Span), err
}

// fetchChecksums returns the response of each voter, which is nil for one that is down. It returns none after a rejection.
func (r *round) fetchChecksums(ctx context.Context, region *routing.Region) ([]*protocol.ChecksumResponse, error) {
	// A segment serves no timestamp before its build, so each region gets a new one.
	readTS, err := r.Meta.GetTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	request := &protocol.ChecksumRequest{ReadTs: uint64(readTS), Region: region.Route.Region, DropsBadSegments: r.Repairs}
	first := sort.Search(len(r.liveSpans), func(i int) bool { return slices.Compare(r.liveSpans[i].End, region.Span.Start) > 0 })
	for spans := r.liveSpans[first:]; len(spans) > 0 && spans[0].Overlaps(region.Span); spans = spans[1:] {
		request.Spans = append(request.Spans, protocol.NewSpan(spans[0].Intersect(region.Span)))
	}
	// A collection can reach the replicas between their reads. It cannot pass the job's hold, so this loop ends.
	for {
		responses, err := r.callVoters(ctx, region, request)
		for _, response := range responses {
			request.MinHistoryTs = max(request.MinHistoryTs, response.GetHistoryTs())
		}
		if err != nil || !slices.ContainsFunc(responses, func(response *protocol.ChecksumResponse) bool {
			return response.GetChecksum() != nil && response.HistoryTs != request.MinHistoryTs
		}) {
			return responses, err
		}
	}
}

func (r *round) callVoters(ctx context.Context, region *routing.Region, request *protocol.ChecksumRequest) ([]*protocol.ChecksumResponse, error) {
	responses, errs := make([]*protocol.ChecksumResponse, len(region.Voters)), make([]error, len(region.Voters))
	var calls sync.WaitGroup
	for i, id := range region.Voters {
		if node := r.Meta.FindStore(id); node == nil || node.IsLive {
			calls.Go(func() {
				responses[i], errs[i] = routing.Call(ctx, r.Router.GetStore(id), protocol.StoreChecksum, request)
			})
		}
	}
	calls.Wait()
	isRejected := false
	for _, response := range responses {
		if rejection := response.GetRejection(); rejection != nil {
			r.Router.UpdateRoutes(rejection.Routes)
			isRejected = true
		}
	}
	if err := errors.Join(errs...); !isRejected {
		return responses, err
	} else if err != nil {
		return nil, err
	}
	_, err := r.resolveLocks(ctx, region, listOrphanRollbacks(responses))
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
	counts := map[string]int{}
	var majority *protocol.ChecksumResponse
	for _, response := range responses {
		if response != nil && !response.IsQuarantined {
			if counts[string(response.Checksum)]++; 2*counts[string(response.Checksum)] > len(responses) {
				majority = response
			}
		}
	}
	if majority == nil && len(counts) > 1 {
		found.problems = append(found.problems, "the replicas differ and no majority agrees, so none can be repaired")
	}
	for i, response := range responses {
		name := r.Meta.FindStore(region.Voters[i]).GetName()
		if response == nil {
			found.problems = append(found.problems, fmt.Sprintf("the replica on %s was not verified, because that store is down", name))
			continue
		}
		if response.IsQuarantined {
			if found.problems = append(found.problems, fmt.Sprintf("the replica on %s is quarantined", name)); majority != nil {
				found.badStore, found.isQuarantined = region.Voters[i], true
			}
		} else if majority != nil && !slices.Equal(response.Checksum, majority.Checksum) {
			found.badStore = region.Voters[i]
			found.problems = append(found.problems,
				fmt.Sprintf("the replica on %s differs from the majority (%d rows, expected %d)", name, response.RowCount, majority.RowCount))
		}
		if response.BadSegmentCount > 0 {
			found.hasBadSegments = true
			found.problems = append(found.problems, fmt.Sprintf("%d segments on %s differ from its rows", response.BadSegmentCount, name))
		}
	}
	return found
}

// handleFindings reports the findings and, if mayRepair is set, repairs them. It returns the spans to verify
// again, or an error if it has repaired nothing.
func (r *round) handleFindings(ctx context.Context, mayRepair bool) ([]keys.Span, error) {
	var spans []keys.Span
	var rebuildErr error
	isChanged := false
	for _, id := range slices.Sorted(maps.Keys(r.findings)) {
		found := r.findings[id]
		r.ReportFinding(fmt.Sprintf("region %d: %s", id, strings.Join(found.problems, "; ")))
		if found.badStore != 0 && !found.isQuarantined {
			found.isQuarantined = r.quarantineReplica(ctx, found.region, found.badStore)
		}
		if found.isQuarantined && found.region.Span.Overlaps(getCatalogSpan()) {
			// Gateways may have cached that replica's catalog. A new version makes them read it again.
			if err := r.Catalog.RunChange(ctx, func(context.Context, *catalog.Editor) error { return nil }); err != nil {
				return nil, err
			}
			r.hasRenewedCatalog = true
		}
		if mayRepair && found.isQuarantined {
			if err := r.replaceReplica(ctx, found.region, found.badStore); errors.Is(err, errNoFreeStore) {
				rebuildErr = err
			} else if err != nil {
				return nil, err
			}
		}
		spans, isChanged = append(spans, found.region.Span), isChanged || found.badStore != 0 || found.hasBadSegments
	}
	if mayRepair && isChanged {
		return keys.NewSpanSet(spans...).Spans(), rebuildErr
	}
	failure := sqlerror.New(sqlerror.DataCorrupted, "%d regions have copies that differ or could not be verified", len(r.findings))
	if !r.Repairs && isChanged {
		failure = failure.WithHint("Run tessel verify --repair.")
	}
	return nil, failure
}

// quarantineReplica reports whether the replica has saved its rows and stopped. The next round repeats a failure.
func (r *round) quarantineReplica(ctx context.Context, region *routing.Region, storeID protocol.NodeID) bool {
	name := r.Meta.FindStore(storeID).GetName()
	response, err := routing.Call(ctx, r.Router.GetStore(storeID), protocol.StoreQuarantine, &protocol.QuarantineRequest{Region: region.Route.Region})
	if err == nil && response.Failure != "" {
		err = errors.New(response.Failure)
	}
	if err != nil {
		r.ReportFinding(fmt.Sprintf("region %d: cannot quarantine the replica on %s: %v", region.ID, name, err))
		return false
	}
	r.ReportFinding(fmt.Sprintf("region %d: the replica on %s answers no more, and its rows are saved there in %s", region.ID, name, response.Path))
	return true
}

// replaceReplica removes the replica and waits until meta has added another. The next round repeats a refused removal.
func (r *round) replaceReplica(ctx context.Context, region *routing.Region, storeID protocol.NodeID) error {
	name := r.Meta.FindStore(storeID).GetName()
	r.ReportProgress(fmt.Sprintf("replacing the replica of region %d on %s", region.ID, name))
	if err := r.Meta.RemoveReplica(ctx, region.Route.Region, storeID); clustererror.HasType[*metaclient.ChangeError](err) {
		r.ReportFinding(fmt.Sprintf("region %d: cannot remove the replica on %s: %v", region.ID, name, err))
		return nil
	} else if err != nil {
		return err
	}
	r.ReportFinding(fmt.Sprintf("region %d: removed the replica on %s, to be copied again from the majority", region.ID, name))
	for deadline := time.Now().Add(rebuildTimeout); time.Now().Before(deadline) && timeutil.Sleep(ctx, rebuildPollInterval); {
		regions, err := r.Meta.ListRegions(ctx, region.Span)
		if err != nil || !slices.ContainsFunc(regions, isBeingRebuilt) {
			return err
		} else if !r.hasFreeStore(region, storeID) {
			return errNoFreeStore
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "region %d has got no new replica within %s", region.ID, rebuildTimeout)
}

var errNoFreeStore = sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the bad replicas are removed, but no active store with free disk space can take the new ones").
	WithHint("Resume or add a store. The replicas are then copied without another repair.")

// hasFreeStore reports whether a store can take the replica that was removed from removedID, which may be restarting.
func (r *round) hasFreeStore(region *routing.Region, removedID protocol.NodeID) bool {
	for id, store := range *r.Meta.GetDirectory() {
		isCandidate := id == removedID || store.IsLive && !slices.Contains(region.Voters, id)
		if isCandidate && store.Mode == protocol.StoreMode_STORE_MODE_ACTIVE && !store.IsDiskFull {
			return true
		}
	}
	return false
}

// isBeingRebuilt reports whether the region has only the two voters that a removal leaves.
func isBeingRebuilt(status *protocol.RegionStatus) bool {
	return len(routing.NewRegion(status.Route).Voters) < replicaCount
}
