package store

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/store/rowlock"
	"tessel/internal/timeouts"
)

// leadership is a term in which the store leads a region, at one epoch. Its row locks are known once isRecovered is closed.
type leadership struct {
	version     *protocol.LeaderVersion
	isRecovered chan struct{}
}

func (l *leadership) isReady() bool {
	select {
	case <-l.isRecovered:
		return true
	default:
		return false
	}
}

// rowLockRecoverer asks the gateways for the row locks of each new leadership.
type rowLockRecoverer struct {
	ctx    context.Context
	nodeID protocol.NodeID
	host   *replication.Host
	meta   *metaclient.Client
	table  *rowlock.Table
	logger *slog.Logger

	mutex       sync.RWMutex
	leaderships map[protocol.RegionID]*leadership
}

// findLeadership returns nil unless replica, which may be nil, leads its region. It starts the recovery of a new leadership.
func (r *rowLockRecoverer) findLeadership(replica *replication.Replica) *leadership {
	for replica != nil {
		region, term := replica.GetLeadership()
		if term == 0 {
			break
		}
		r.mutex.RLock()
		known := r.leaderships[region.ID()]
		r.mutex.RUnlock()
		if known.matches(region, term) {
			return known
		}
		r.recoverNewLeaderships(replica)
	}
	return nil
}

func (l *leadership) matches(region *protocol.RegionDescriptor, term uint64) bool {
	return l != nil && l.version.Term == term && l.version.Epoch == region.GetEpoch()
}

// waitForLeadership is findLeadership after the replica's campaign, if it has one, and after the recovery. It returns nil if ctx ends.
func (r *rowLockRecoverer) waitForLeadership(ctx context.Context, replica *replication.Replica) *leadership {
	for {
		found, isKnown := r.tryLeadership(replica)
		if isKnown {
			return found
		} else if ctx.Err() != nil || r.ctx.Err() != nil {
			return nil
		} else if found == nil {
			replica.WaitForCampaign(ctx)
			continue
		}
		select {
		case <-found.isRecovered:
		case <-ctx.Done():
		}
	}
}

// tryLeadership is waitForLeadership if that need not wait, which isKnown reports.
func (r *rowLockRecoverer) tryLeadership(replica *replication.Replica) (found *leadership, isKnown bool) {
	if found = r.findLeadership(replica); found == nil {
		return nil, replica == nil || !replica.IsCampaigning()
	}
	return found, found.isReady()
}

// waitForAll returns once the store knows the row locks of the regions that it leads, or ctx has ended.
func (r *rowLockRecoverer) waitForAll(ctx context.Context) {
	for _, replica := range r.host.FindReplicas(keys.FullSpan()) {
		if r.findLeadership(replica) != nil {
			r.waitForLeadership(ctx, replica)
		}
	}
}

// getProposalTerm returns the replication.Proposal.Term of a prewrite that has passed the row locks of l. For nil, that matches no term.
func (l *leadership) getProposalTerm() uint64 {
	if l == nil {
		return math.MaxUint64
	}
	return l.version.Term
}

// recoverNewLeaderships starts one recovery for all regions that need one, because a failover brings many at once.
func (r *rowLockRecoverer) recoverNewLeaderships(requested *replication.Replica) {
	replicas := append(r.host.FindReplicas(keys.FullSpan()), requested)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if region, term := requested.GetLeadership(); term == 0 || r.leaderships[region.ID()].matches(region, term) {
		return
	}
	current, isRecovered := map[protocol.RegionID]*leadership{}, make(chan struct{})
	request := &protocol.RowLockRecovery{}
	for _, replica := range replicas {
		region, term := replica.GetLeadership()
		if term == 0 || current[region.ID()].matches(region, term) {
			continue
		}
		if current[region.ID()] = r.leaderships[region.ID()]; !current[region.ID()].matches(region, term) {
			added := &leadership{version: &protocol.LeaderVersion{Epoch: region.GetEpoch(), Term: term}, isRecovered: isRecovered}
			current[region.ID()] = added
			request.Regions = append(request.Regions, &protocol.LedSpan{Span: protocol.NewSpan(region.Span()), Version: added.version})
		}
	}
	if r.leaderships = current; len(request.Regions) > 0 {
		request.StoreId = uint64(r.nodeID)
		go func() { // It ends with ctx.
			defer close(isRecovered)
			r.recoverLocks(request, requested.Region())
		}()
	}
}

// recoverLocks gives up on the gateways that do not answer. Their locks are then lost, which the commits detect.
// The other stores of region serve as relays to meta.
func (r *rowLockRecoverer) recoverLocks(request *protocol.RowLockRecovery, region *protocol.RegionDescriptor) {
	var relayAddresses []string
	for _, replica := range region.GetReplicas() {
		if address, isKnown := r.meta.ResolveStore(replica.Node()); isKnown && replica.Node() != r.nodeID {
			relayAddresses = append(relayAddresses, address)
		}
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeouts.RowLockRecoveryTimeout)
	defer cancel()
	recovery := r.table.BeginRecovery(request.GetSpans())
	var reports []*protocol.RowLockReport
	for isComplete := true; ; {
		response, err := r.meta.CallGatewaysFromStore(ctx, &protocol.GatewayCall{RowLockRecovery: request}, relayAddresses)
		if silentNames := listSilentGateways(response); (err != nil || len(silentNames) > 0) && r.ctx.Err() == nil {
			isComplete = false
			r.logger.Warn("the row locks of silent gateways are lost", "gateways", silentNames, "region_count", len(request.Regions), "error", err)
		}
		var page []*protocol.RowLockReport
		if page, request.StartKey = mergeReportPages(response.GetAnswers()); request.StartKey == nil {
			r.table.FinishRecovery(recovery, append(reports, page...), isComplete)
			return
		}
		reports = append(reports, page...)
	}
}

func listSilentGateways(response *protocol.CallGatewaysResponse) (names []string) {
	for _, answer := range response.GetAnswers() {
		if answer.IsMissing {
			names = append(names, answer.GatewayName)
		}
	}
	return names
}

// mergeReportPages returns the locks of answers that precede nextKey, the lowest key that any gateway has omitted, or nil.
func mergeReportPages(answers []*protocol.GatewayAnswer) (reports []*protocol.RowLockReport, nextKey keys.Key) {
	for _, answer := range answers {
		if omittedKey := answer.GetRowLocks().GetNextKey(); len(omittedKey) > 0 && (nextKey == nil || bytes.Compare(omittedKey, nextKey) < 0) {
			nextKey = omittedKey
		}
		reports = append(reports, answer.GetRowLocks().GetReports()...)
	}
	for _, report := range reports {
		if nextKey != nil {
			report.CutAt(nextKey)
		}
	}
	return reports, nextKey
}
