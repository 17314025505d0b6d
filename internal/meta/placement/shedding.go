package placement

import (
	"cmp"
	"slices"
	"time"

	"tessel/internal/protocol"
)

// Triples with equal loads are not equally busy, because machines differ in speed and lose time to their hosts. Each scan and
// a share of the commits wait for the busiest. So a triple whose busiest machine is well above that of the median triple sheds
// regions, the hottest first. A move counts at once with its largest possible effect, until
// the heartbeats show the real one. Fixed costs therefore delay the next move, and nothing overshoots.

const (
	// A triple sheds regions from minSheddingBusyShare, if it also exceeds the median triple by sheddingTolerance.
	// The receiver must end minSheddingGain below it.
	minSheddingBusyShare, sheddingTolerance, minSheddingGain = 0.7, 0.08, 0.1
	// No commit waits for a machine that only follows, so it counts as less busy. Many wait for the hottest regions, whose new rows
	// also lengthen each scan, so those leave earlier: the load by which they exceed the mean counts twice.
	// coreLoad is that of a whole core.
	followerAllowance, maxHeatAllowance, coreLoad = 0.2, 0.15, 100_000
	// A pass tries maxCandidateCount regions of a triple, while fewer than maxSheddingCount moves run in the cluster.
	sheddingInterval, maxCandidateCount, maxSheddingCount = time.Second, 4, 64
	// A triple keeps 1/minLoadDivisor of the median triple's load: the rest of its busy share has other causes.
	minLoadDivisor = 4
	// A move costs about moveLoad units of protocol.RegionLoad, and as much again for each moveLoadBytes. The
	// region's load must reach that sum within maxAmortizationTime.
	moveLoad, moveLoadBytes, maxAmortizationTime = 10_000, 1 << 20, 30 * time.Second
	// Balancing by count leaves the result alone until the machine has stayed below the median triple or maxRestoringBusyShare for sheddingHoldTime.
	maxRestoringBusyShare, sheddingHoldTime = 0.45, 5 * time.Minute
)

// activitySample is the load of a store's regions during one recent second.
type activitySample struct {
	// regions has the busiest regions, or is nil.
	regions *protocol.StoreActivity
	// totalLoad includes the other regions, and the moves that have started since.
	totalLoad int
	time      time.Time
}

// RecordActivity retains the sample of a store. It ignores other nodes and a nil activity.
func (s *Scheduler) RecordActivity(id protocol.NodeID, activity *protocol.StoreActivity, now time.Time) {
	store := s.stores[id]
	if store == nil || activity == nil || len(activity.WriteLoads) != len(activity.RegionIds) || len(activity.ReadLoads) != len(activity.RegionIds) {
		return
	}
	listedLoad := 0
	for i := range activity.RegionIds {
		listedLoad += int(activity.WriteLoads[i]) + int(activity.ReadLoads[i])
	}
	store.activity = activitySample{regions: activity, totalLoad: max(int(activity.TotalLoad), listedLoad), time: now}
}

func (c *copyset) sumSampledLoads() (load int) {
	for _, member := range c.stores {
		load += member.activity.totalLoad
	}
	return load
}

// getEffectiveBusyShare returns the sustained busy share, less followerAllowance if the machine leads nothing.
func (m *machine) getEffectiveBusyShare() float64 {
	if m.isLeading {
		return m.getSustainedBusyShare()
	}
	return m.getSustainedBusyShare() - followerAllowance
}

// getHeatAllowance returns the idle time that the hot regions of the triple's machines need beyond those of others.
func (s *Scheduler) getHeatAllowance(triple *copyset) float64 {
	excessLoad := 0
	for _, member := range triple.stores {
		excessLoad = max(excessLoad, member.machine.getUtilization(0)-s.meanUtilization)
	}
	return min(float64(excessLoad)/coreLoad, maxHeatAllowance)
}

// findBusiestMachine returns the machine with the highest getEffectiveBusyShare.
func (c *copyset) findBusiestMachine() *machine {
	return slices.MaxFunc(c.stores, func(a, b *store) int {
		return cmp.Compare(a.machine.getEffectiveBusyShare(), b.machine.getEffectiveBusyShare())
	}).machine
}

// isMeasured reports whether the busy shares of the triple's machines are known and include no recovery.
func (c *copyset) isMeasured() bool {
	return !slices.ContainsFunc(c.stores, func(member *store) bool { return member.machine.busyShare == 0 || member.IsCatchingUp })
}

func (c *copyset) isSettling(now time.Time) bool {
	return slices.ContainsFunc(c.stores, func(member *store) bool { return now.Before(member.machine.settlingEnd) })
}

// sheddingPass moves regions from the busiest triples to those with the most idle time.
type sheddingPass struct {
	scheduler *Scheduler
	now       time.Time
	triples   []*copyset
	// hotRegions has the regions with a current report, by the copyset of their leader.
	hotRegions map[*copyset][]*region
	// machineLoads sums the sampled loads of each machine's triples.
	machineLoads                        map[*machine]int
	medianMachineLoad, medianTripleLoad int
	// medianBusyShare is that of the triples' busiest machines.
	medianBusyShare float64
}

// newSheddingPass returns nil if no triple is measured.
func (s *Scheduler) newSheddingPass(now time.Time) *sheddingPass {
	pass := &sheddingPass{scheduler: s, now: now, machineLoads: make(map[*machine]int, len(s.machines))}
	for _, known := range s.machines {
		known.isLeading = false
	}
	for _, member := range s.stores {
		// A commit waits for the follower of a pair.
		member.machine.isLeading = member.machine.isLeading || !member.isFollowerOnly || member.copyset != nil && len(member.copyset.stores) < ReplicaCount && member.copyset.substitute == nil
	}
	var busyShares []float64
	var tripleLoads, machineLoads []int
	for _, triple := range s.copysets {
		load := triple.sumSampledLoads()
		for _, member := range triple.stores {
			pass.machineLoads[member.machine] += load
		}
		if len(triple.stores) != ReplicaCount && !s.isServingPair(triple) {
			continue
		}
		busyShares, tripleLoads = append(busyShares, triple.findBusiestMachine().getEffectiveBusyShare()), append(tripleLoads, load)
		if triple.isMeasured() {
			pass.triples = append(pass.triples, triple)
		}
	}
	if len(pass.triples) == 0 {
		return nil
	}
	for _, load := range pass.machineLoads {
		machineLoads = append(machineLoads, load)
	}
	pass.medianBusyShare, pass.medianTripleLoad, pass.medianMachineLoad = findMedian(busyShares), findMedian(tripleLoads), findMedian(machineLoads)
	pass.hotRegions = map[*copyset][]*region{}
	for hot, heat := range s.hotRegions {
		if hot.leader != nil && heat.isCurrent && s.isCurrent(hot) {
			pass.hotRegions[hot.leader.copyset] = append(pass.hotRegions[hot.leader.copyset], hot)
		}
	}
	return pass
}

func (s *Scheduler) shedRegions(now time.Time) {
	if !s.usesTriples || s.balancePauseCount > 0 || now.Sub(s.lastSheddingTime) < sheddingInterval {
		return
	}
	s.lastSheddingTime = now
	pass := s.newSheddingPass(now)
	if pass == nil {
		return
	}
	for _, known := range s.machines {
		if known.hasShed && known.getSustainedBusyShare() >= max(pass.medianBusyShare, maxRestoringBusyShare) {
			known.sheddingHoldEnd = now.Add(sheddingHoldTime)
		}
	}
	var candidates []sampledRegion
	for _, triple := range pass.triples {
		if !triple.isPausingMoves(true, now) && pass.needsShedding(triple, true) {
			candidates = append(candidates, pass.listMovableRegions(triple)...)
		}
	}
	slices.SortFunc(candidates, func(a, b sampledRegion) int { return cmp.Compare(b.yield, a.yield) })
	for _, candidate := range candidates[:min(len(candidates), 2*maxSheddingCount)] {
		if s.sheddingCount >= maxSheddingCount || !s.mayBalance(replicaLoad) {
			return
		}
		pass.tryShed(candidate)
	}
}

// findMedian sorts values.
func findMedian[Value cmp.Ordered](values []Value) Value {
	slices.Sort(values)
	return values[len(values)/2]
}

// needsShedding reports whether the triple is to shed hot regions, or else others. For those, a change of its leader may suffice.
func (p *sheddingPass) needsShedding(triple *copyset, isHot bool) bool {
	busiest := triple.findBusiestMachine()
	busyShare := busiest.getEffectiveBusyShare() + min(busiest.expectedChange, 0)
	if isHot {
		busyShare += p.scheduler.getHeatAllowance(triple)
	}
	return busyShare >= max(minSheddingBusyShare, p.medianBusyShare+sheddingTolerance) &&
		(isHot || !triple.isSettling(p.now)) && minLoadDivisor*triple.sumSampledLoads() > p.medianTripleLoad
}

// estimateBusyShare returns the most that load adds to the machine's busy share. That of a machine with little load is mostly fixed.
func (p *sheddingPass) estimateBusyShare(loaded *machine, load int) float64 {
	return loaded.busyShare * float64(load) / float64(max(p.machineLoads[loaded], p.medianMachineLoad, 1))
}

// predictBusyShare returns the highest busy share among the triple's machines with addedLoad, plus its present heat allowance.
func (p *sheddingPass) predictBusyShare(triple *copyset, addedLoad int) (busyShare float64) {
	for _, member := range triple.stores {
		busyShare = max(busyShare, member.machine.getPeakBusyShare()+p.estimateBusyShare(member.machine, addedLoad))
	}
	return busyShare + p.scheduler.getHeatAllowance(triple)
}

// sampledRegion is a region with its load, and the ratio of that to the cost of its move.
type sampledRegion struct {
	region *region
	source *copyset
	load   int
	yield  float64
}

// listMovableRegions returns the sampled regions of the triple that are worth a move, those with the most load for their size first.
func (p *sheddingPass) listMovableRegions(triple *copyset) (movable []sampledRegion) {
	add := func(candidate *region, load int) {
		sizeBytes := candidate.SizeBytes
		if p.scheduler.findEndKey(candidate) != nil {
			sizeBytes = smallRegionSizeBytes
		}
		yield := float64(load) * maxAmortizationTime.Seconds() / (moveLoad * (1 + float64(sizeBytes)/moveLoadBytes))
		if yield >= 1 && p.scheduler.isIdleForLoad(candidate, p.now) && !candidate.pinEnd.After(p.now) &&
			countStores(candidate.stores, func(member *store) bool { return member.copyset == triple }) == len(triple.stores) {
			movable = append(movable, sampledRegion{region: candidate, source: triple, load: load, yield: yield})
		}
	}
	for _, hot := range p.hotRegions[triple] {
		add(hot, p.scheduler.hotRegions[hot].followerLoad)
	}
	for _, member := range triple.stores {
		sample := member.activity.regions
		for i, id := range sample.GetRegionIds() {
			candidate := p.scheduler.regions[protocol.RegionID(id)]
			// The sample can be seconds old. Hot regions have newer reports, and may have split since.
			if candidate != nil && candidate.leader == member && !p.scheduler.isHot(candidate) && candidate.spanChangeTime.Before(member.activity.time.Add(-loadReportLifetime)) {
				add(candidate, int(sample.WriteLoads[i])+int(sample.ReadLoads[i]))
			}
		}
	}
	slices.SortStableFunc(movable, func(a, b sampledRegion) int { return cmp.Compare(b.yield, a.yield) })
	return movable[:min(len(movable), maxCandidateCount)]
}

// selectReceiver keeps the last receiver of source while that is below the median, because each new one costs both sides connections.
// A hot region gets the best.
func (p *sheddingPass) selectReceiver(source *copyset, isHot bool) (receiver *copyset) {
	lowestBusyShare := source.findBusiestMachine().getSustainedBusyShare() - minSheddingGain
	for _, candidate := range p.triples {
		busyShare := p.predictBusyShare(candidate, 0)
		if candidate == source.receiver && !isHot && busyShare < p.medianBusyShare && p.isReceiver(candidate) {
			return candidate
		} else if busyShare < lowestBusyShare && p.isReceiver(candidate) {
			receiver, lowestBusyShare = candidate, busyShare
		}
	}
	return receiver
}

// isReceiver leaves the idle time of the machines with the hottest regions to those.
func (p *sheddingPass) isReceiver(c *copyset) bool {
	return p.scheduler.acceptsLoad(c) && !c.isSettling(p.now) && !c.isPausingMoves(false, p.now) && !slices.ContainsFunc(c.stores, func(member *store) bool {
		return member.isSlow || member.machine.getUtilization(0) >= p.scheduler.meanUtilization+minOverload ||
			limit{member, snapshotReceiveLimit}.isReached() || limit{member, saturationLimit}.isReached()
	})
}

func (p *sheddingPass) tryShed(candidate sampledRegion) {
	s, shed, source := p.scheduler, candidate.region, candidate.source
	isHot := s.isHot(shed)
	if source.isPausingMoves(isHot, p.now) || !p.needsShedding(source, isHot) {
		return
	}
	busiest, receiver := source.findBusiestMachine(), p.selectReceiver(source, isHot)
	if receiver == nil || p.predictBusyShare(receiver, candidate.load) > busiest.getSustainedBusyShare()-minSheddingGain {
		return
	}
	sender, stores := shed.leader, s.listLoadStores(receiver, shed)
	if len(stores) < ReplicaCount || sumConflicts(stores) > sumConflicts(shed.stores) ||
		!s.tryStartLoadMove(PurposeShedLoad, shed, placement{stores, selectLeader(shed, receiver.stores, shed.table)}) {
		return
	}
	pause := longMovePause
	if isHot {
		pause = shortMovePause
	}
	source.receiver, shed.shedBy, shed.pinEnd = receiver, busiest, p.now.Add(loadMoveDelay)
	busiest.hasShed, busiest.sheddingHoldEnd = true, p.now.Add(sheddingHoldTime)
	sender.activity.totalLoad -= candidate.load
	for _, member := range source.stores {
		member.machine.expectedChange -= p.estimateBusyShare(member.machine, candidate.load)
		member.machine.pace = movePace{region: shed, pauseEnd: p.now.Add(pause), isHot: isHot}
	}
	for _, member := range receiver.stores {
		member.machine.expectedChange += p.estimateBusyShare(member.machine, candidate.load)
		member.machine.pace = movePace{region: shed, pauseEnd: p.now.Add(shortMovePause)}
	}
}
