package txn

import "cmp"

// GroupLimits holds the thresholds at which group commit adapts to a large cluster. A zero field selects
// its default. Tests lower them, to reach that code with a few stores.
type GroupLimits struct {
	// TargetStoreCount is the number of stores up to which unrelated transactions share a group.
	TargetStoreCount int
	// MaxWideBatchStoreCount is the size of a cluster up to which a batch reaches most stores.
	MaxWideBatchStoreCount int
	// MinWindowRequestCount is the lowest limit of a request window.
	MinWindowRequestCount int
}

func (l GroupLimits) applyDefaults() GroupLimits {
	return GroupLimits{
		TargetStoreCount:       cmp.Or(l.TargetStoreCount, 16),
		MaxWideBatchStoreCount: cmp.Or(l.MaxWideBatchStoreCount, 64),
		MinWindowRequestCount:  cmp.Or(l.MinWindowRequestCount, 256),
	}
}
