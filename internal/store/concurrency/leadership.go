package concurrency

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/store/rowlock"
	"tessel/internal/timeouts"
)

// Leadership is a term in which the store leads a region, at one epoch. Its row locks are known once isRecovered is closed.
type Leadership struct {
	Version     *protocol.LeaderVersion
	isRecovered chan struct{}
}

func (l *Leadership) isReady() bool {
	select {
	case <-l.isRecovered:
		return true
	default:
		return false
	}
}

// FindLeadership returns nil unless replica, which may be nil, leads its region. It starts the recovery of a new leadership.
func (m *Manager) FindLeadership(replica *replication.Replica) *Leadership {
	for replica != nil {
		region, term := replica.GetLeadership()
		if term == 0 {
			break
		}
		m.mutex.RLock()
		known := m.leaderships[region.ID()]
		m.mutex.RUnlock()
		if known.matches(region, term) {
			return known
		}
		m.recoverNewLeaderships(replica)
	}
	return nil
}

func (l *Leadership) matches(region *protocol.RegionDescriptor, term uint64) bool {
	return l != nil && l.Version.Term == term && l.Version.Epoch == region.GetEpoch()
}

// WaitForLeadership is FindLeadership after the replica's campaign, if it has one, and after the recovery. It returns nil if ctx ends.
func (m *Manager) WaitForLeadership(ctx context.Context, replica *replication.Replica) *Leadership {
	for {
		found, isKnown := m.TryLeadership(replica)
		if isKnown {
			return found
		} else if ctx.Err() != nil || m.ctx.Err() != nil {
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

// TryLeadership is WaitForLeadership if that need not wait, which isKnown reports.
func (m *Manager) TryLeadership(replica *replication.Replica) (found *Leadership, isKnown bool) {
	if found = m.FindLeadership(replica); found == nil {
		return nil, replica == nil || !replica.IsCampaigning()
	}
	return found, found.isReady()
}

// WaitForAllLeaderships returns once the store knows the row locks of the regions that it leads, or ctx has ended.
func (m *Manager) WaitForAllLeaderships(ctx context.Context) {
	for _, replica := range m.config.Host.FindReplicas(keys.FullSpan()) {
		if m.FindLeadership(replica) != nil {
			m.WaitForLeadership(ctx, replica)
		}
	}
}

// GetProposalTerm returns the replication.Proposal.Term of a prewrite that has passed the row locks of l. For nil, that matches no term.
func (l *Leadership) GetProposalTerm() uint64 {
	if l == nil {
		return math.MaxUint64
	}
	return l.Version.Term
}

// recoverNewLeaderships starts one recovery for all regions that need one, because a failover brings many at once.
func (m *Manager) recoverNewLeaderships(requested *replication.Replica) {
	replicas := append(m.config.Host.FindReplicas(keys.FullSpan()), requested)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if region, term := requested.GetLeadership(); term == 0 || m.leaderships[region.ID()].matches(region, term) {
		return
	}
	current, isRecovered := map[protocol.RegionID]*Leadership{}, make(chan struct{})
	request := &protocol.RowLockRecovery{}
	for _, replica := range replicas {
		region, term := replica.GetLeadership()
		if term == 0 || current[region.ID()].matches(region, term) {
			continue
		}
		if current[region.ID()] = m.leaderships[region.ID()]; !current[region.ID()].matches(region, term) {
			added := &Leadership{Version: &protocol.LeaderVersion{RegionId: region.GetRegionId(), Epoch: region.GetEpoch(), Term: term}, isRecovered: isRecovered}
			current[region.ID()] = added
			request.Regions = append(request.Regions, &protocol.LedSpan{Span: protocol.NewSpan(region.Span()), Version: added.Version})
		}
	}
	if m.leaderships = current; len(request.Regions) > 0 {
		request.StoreId = uint64(m.config.NodeID)
		recovery := m.RowLocks.BeginRecovery(request.GetSpans()) // The mutex orders it after the recoveries that it supersedes.
		go func() {                                              // It ends with ctx.
			defer close(isRecovered)
			m.recoverLocks(recovery, request, requested.Region())
		}()
	}
}

// recoverLocks gives up on the gateways that do not answer. Their locks are then lost, which the commits detect.
// The other stores of region serve as relays to meta.
func (m *Manager) recoverLocks(recovery *rowlock.Recovery, request *protocol.RowLockRecovery, region *protocol.RegionDescriptor) {
	var relayAddresses []string
	for _, replica := range region.GetReplicas() {
		if address, isKnown := m.config.Meta.ResolveStore(replica.Node()); isKnown && replica.Node() != m.config.NodeID {
			relayAddresses = append(relayAddresses, address)
		}
	}
	var responsiveNames []string
	for isComplete := true; ; {
		response, err := m.requestReportPage(request, relayAddresses, responsiveNames)
		if silentNames := listGatewayNames(response, true); (err != nil || len(silentNames) > 0) && m.ctx.Err() == nil {
			isComplete = false
			m.config.Logger.Warn("the row locks of silent gateways are lost", "gateways", silentNames, "region_count", len(request.Regions), "error", err)
		}
		page, nextKey := mergeReportPages(response.GetAnswers())
		if m.RowLocks.AddReports(recovery, page); nextKey == nil {
			m.RowLocks.FinishRecovery(recovery, isComplete)
			return
		}
		request.StartKey, responsiveNames = nextKey, listGatewayNames(response, false)
	}
}

// requestReportPage asks again, for as long as a lease lasts, while one of the gateways with responsiveNames is missing.
// Those have answered for the previous page, so one slow answer among hundreds does not show a failure.
func (m *Manager) requestReportPage(request *protocol.RowLockRecovery, relayAddresses, responsiveNames []string) (*protocol.CallGatewaysResponse, error) {
	isResponsive := func(name string) bool { return slices.Contains(responsiveNames, name) }
	for deadline := time.Now().Add(timeouts.RowLockLease); ; {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(m.ctx, timeouts.RowLockRecoveryTimeout)
		response, err := m.config.Meta.CallGatewaysFromStore(ctx, &protocol.GatewayCall{RowLockRecovery: request}, relayAddresses)
		cancel()
		// Meta answers at once for a gateway that it knows to be down.
		if time.Since(startTime) < timeouts.RowLockReportTimeout || time.Now().After(deadline) || !slices.ContainsFunc(listGatewayNames(response, true), isResponsive) {
			return response, err
		}
	}
}

// listGatewayNames returns the gateways whose answers have the given IsMissing.
func listGatewayNames(response *protocol.CallGatewaysResponse, isMissing bool) (names []string) {
	for _, answer := range response.GetAnswers() {
		if answer.IsMissing == isMissing {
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
