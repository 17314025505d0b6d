package protocol

// SyncMark names a completed sync of a store's Raft logs: the store's incarnation, and the number of syncs in that run.
type SyncMark uint64

const syncCountBits = 40

// NewSyncMark returns a mark that is above those of all earlier syncs of the store.
func NewSyncMark(incarnation, syncCount uint64) SyncMark {
	return SyncMark(incarnation<<syncCountBits | syncCount)
}

// GetIncarnation returns the run that made the sync.
func (m SyncMark) GetIncarnation() uint64 { return uint64(m >> syncCountBits) }

// FollowsInRun reports whether m is a later sync of the same run as other.
func (m SyncMark) FollowsInRun(other SyncMark) bool {
	return m > other && m.GetIncarnation() == other.GetIncarnation()
}
