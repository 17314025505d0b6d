package placement

import (
	"slices"
	"time"
)

// A repair costs each machine of its region a fixed number of packets and syncs, at the priority of commits. Without a pause between
// them, repairs saturate a small machine. So they spend a budget, which grows with the idle time of the machine. Its busy share includes
// the repairs, which therefore take half of the idle time that commits and queries leave below maxRepairBusyShare.
// The rows of a large region cost no budget, because they are copied at the lowest priority.

const (
	maxRepairBusyShare = 0.75
	// minRepairCores lets the repairs of a saturated machine end.
	minRepairCores = 0.02
	// repairCost is the CPU time that one repair takes from the region's leader.
	repairCost = 30 * time.Millisecond
	// maxRepairBurst is the time for which a machine saves its budget.
	maxRepairBurst = 200 * time.Millisecond
)

// repairBudget is the CPU time that a machine has for repairs at updateTime.
type repairBudget struct {
	balance    time.Duration
	updateTime time.Time
}

// refillRepairBudgets precedes the start of repairs.
func (s *Scheduler) refillRepairBudgets(now time.Time) {
	for _, known := range s.machines {
		cores := max((maxRepairBusyShare-known.busyShare)*float64(known.capacity), minRepairCores)
		budget := &known.repairBudget
		income := time.Duration(cores * float64(min(now.Sub(budget.updateTime), time.Minute)))
		budget.balance, budget.updateTime = min(budget.balance+income, time.Duration(cores*float64(maxRepairBurst))), now
		if !s.usesTriples || known.busyShare == 0 {
			budget.balance = time.Hour
		}
	}
}

// chargeRepairBudgets follows the start of the operator.
func (o *Operator) chargeRepairBudgets() {
	for _, used := range o.limits {
		if used.isRepairBudget() {
			used.store.machine.repairBudget.balance -= repairCost
		}
	}
}

func (o *Operator) addRepairLimits(target Target) {
	if o.Purpose != PurposeRepair {
		return
	}
	kind, present := repairLimit, target.region.stores
	if len(present) < ReplicaCount || slices.ContainsFunc(present, func(member *store) bool { return member.State == StoreDown }) {
		kind = urgentRepairLimit
	}
	for _, member := range target.stores {
		if member.isLive() {
			o.limits = append(o.limits, limit{store: member, kind: kind})
		}
	}
}

func (l limit) isRepairBudget() bool { return l.kind == repairLimit || l.kind == urgentRepairLimit }

func (l limit) lacksRepairBudget() bool {
	return l.isRepairBudget() && l.store.machine.repairBudget.balance < 0 || l.kind == repairLimit && l.store.machine.urgentRepairCount > 0
}
