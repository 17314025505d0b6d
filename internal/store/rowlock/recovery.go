package rowlock

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Recovery replaces the locks in some spans by those that the gateways report.
type Recovery struct {
	spans keys.SpanSet
	// reportedLocks has those of the pages so far.
	reportedLocks map[*lock]struct{}
	// notices has those since BeginRecovery. Each may have overtaken the report of its sender.
	notices []*protocol.RowLockNotice
}

// BeginRecovery must precede the request to the gateways. The caller must call FinishRecovery.
// It takes spans from the running recoveries, whose reports may lack the locks that are granted after this one.
func (t *Table) BeginRecovery(spans keys.SpanSet) *Recovery {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, earlier := range t.recoveries {
		earlier.spans = earlier.spans.Subtract(spans)
	}
	recovery := &Recovery{spans: spans, reportedLocks: map[*lock]struct{}{}}
	t.recoveries = append(t.recoveries, recovery)
	return recovery
}

// AddReports grants the locks of one page of reports, which has all holders of its keys. It removes the other grants
// of those keys, which are from an earlier leadership. Waiters keep their order.
func (t *Table) AddReports(recovery *Recovery, reports []*protocol.RowLockReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reported := map[*lock][]grant{}
	for _, report := range reports {
		holder := t.openOwnerLocked(report.GetOwner())
		if report.GetSequence() > holder.sequence {
			holder.awaitedKey, holder.sequence = report.GetAwaitedKey(), report.GetSequence()
		}
		for i := range min(len(report.GetKeys()), len(report.GetModes())) {
			if !recovery.spans.ContainsKey(report.Keys[i]) {
				continue
			}
			held := t.openLockLocked(report.Keys[i])
			held.addGrant(holder, report.Modes[i], Request{Sequence: report.GetSequence()})
			granted := held.grants[held.findGrant(holder)]
			granted.mode = report.Modes[i]
			reported[held] = append(reported[held], granted)
		}
	}
	for held, grants := range reported {
		held.grants, recovery.reportedLocks[held] = grants, struct{}{}
		t.settleLocked(held)
	}
}

// FinishRecovery follows the last page. With isComplete, all gateways have reported, so it removes the grants of the other keys in the spans.
func (t *Table) FinishRecovery(recovery *Recovery, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recoveries = slices.DeleteFunc(t.recoveries, func(other *Recovery) bool { return other == recovery })
	for _, held := range t.locks {
		if _, isReported := recovery.reportedLocks[held]; !isReported && isComplete && recovery.spans.ContainsKey(keys.Key(held.key)) {
			held.grants = nil
			t.settleLocked(held)
		}
	}
	for _, notice := range recovery.notices {
		t.applyNoticeLocked(notice)
	}
}
