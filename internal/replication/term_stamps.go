package replication

import (
	"math/rand/v2"
	"sync/atomic"

	"tessel/internal/protocol"
	"tessel/internal/replication/quorum"
)

// Term stamps let one small answer of a peer confirm the terms of thousands of regions.
//
// A node hashes its replicas into buckets, and changes a bucket's stamp before one of them enters a new
// term or stops. A leader remembers the stamp that came with a follower's confirmation, which the follower
// had read first. If a later answer has the same stamp, that replica's term has not changed in between,
// so it would have confirmed again. The stamps start at random, so none survives a restart.

const (
	termStampCount = 64
	// minStampedProbeCount is the size of a batch of probes from which the stamps are worth their bytes.
	minStampedProbeCount = 3
)

type termStamps [termStampCount]atomic.Uint64

func getStampIndex(regionID protocol.RegionID) int { return int(regionID % termStampCount) }

func (s *termStamps) initialize() {
	for i := range s {
		s[i].Store(1 + rand.Uint64()>>1) // No stamp is ever 0.
	}
}

// invalidate is called with the mutex of the region's replica held.
func (s *termStamps) invalidate(regionID protocol.RegionID) { s[getStampIndex(regionID)].Add(1) }

func (s *termStamps) list() []uint64 {
	stamps := make([]uint64, termStampCount)
	for i := range s {
		stamps[i] = s[i].Load()
	}
	return stamps
}

// stampedConfirmation is a follower's confirmation of the leader's current term, at the current epoch.
// It repeats the member's fields, so that a barrier need not load the member. stamp is 0 if there is none.
type stampedConfirmation struct {
	stamp     uint64
	peer      *peer
	replicaID uint64
	bit       quorum.MemberSet
}
