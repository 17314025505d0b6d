package rowlock

import (
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// Recovery replaces the locks in some spans by those that the gateways report.
type Recovery struct {
	spans keys.SpanSet
	// notices has those since BeginRecovery. Each may have overtaken the report of its sender.
	notices []*protocol.RowLockNotice
}

// BeginRecovery must precede the request to the gateways. The caller must call FinishRecovery.
func (t *Table) BeginRecovery(spans keys.SpanSet) *Recovery {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	recovery := &Recovery{spans: spans}
	t.recoveries = append(t.recoveries, recovery)
	return recovery
}

// FinishRecovery grants the reported locks, and removes the other grants of their keys, which are from an earlier
// leadership. With isComplete, all gateways have reported, so it removes those of the other keys in the spans too.
// Waiters keep their order.
func (t *Table) FinishRecovery(recovery *Recovery, reports []*protocol.RowLockReport, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recoveries = slices.DeleteFunc(t.recoveries, func(other *Recovery) bool { return other == recovery })
	reported := map[*lock][]grant{}
	for _, report := range reports {
		holder := t.openOwnerLocked(report.GetOwner())
		if report.GetSequence() > holder.sequence {
			holder.awaitedKey, holder.sequence = report.GetAwaitedKey(), report.GetSequence()
		}
		for i := range min(len(report.GetKeys()), len(report.GetModes())) {
			held := t.openLockLocked(report.Keys[i])
			held.addGrant(holder, report.Modes[i], Request{Sequence: report.GetSequence()})
			granted := held.grants[held.findGrant(holder)]
			granted.mode = report.Modes[i]
			reported[held] = append(reported[held], granted)
		}
	}
	for _, held := range t.locks {
		if grants, isReported := reported[held]; isReported || isComplete && recovery.spans.ContainsKey(keys.Key(held.key)) {
			held.grants = grants
			t.settleLocked(held)
		}
	}
	for _, notice := range recovery.notices {
		t.applyNoticeLocked(notice)
	}
}
