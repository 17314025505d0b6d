// Package quorum decides which members of a region are a majority.
package quorum

import (
	"math/bits"

	"tessel/internal/protocol"
)

// MemberSet has a bit for each position in a descriptor's list of replicas.
type MemberSet uint16

// Voters holds the old and the new voters. Outside joint consensus, they are the same.
type Voters struct{ old, new MemberSet }

// NewVoters returns the voters of region.
func NewVoters(region *protocol.RegionDescriptor) (voters Voters) {
	for position, replica := range region.Replicas {
		isVoter := replica.Role == protocol.ReplicaRole_REPLICA_ROLE_VOTER
		if isVoter || replica.Role == protocol.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER {
			voters.old |= 1 << position
		}
		if isVoter || replica.Role == protocol.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER {
			voters.new |= 1 << position
		}
	}
	return voters
}

// IsQuorum reports whether members has a majority of the old voters, and one of the new.
func (v Voters) IsQuorum(members MemberSet) bool {
	return members.isMajorityOf(v.old) && members.isMajorityOf(v.new)
}

// HasAnyMajority reports whether members has a majority of the old voters, or one of the new.
func (v Voters) HasAnyMajority(members MemberSet) bool {
	return members.isMajorityOf(v.old) || members.isMajorityOf(v.new)
}

// CountOld returns the number of the old voters.
func (v Voters) CountOld() int { return bits.OnesCount16(uint16(v.old)) }

func (s MemberSet) isMajorityOf(voters MemberSet) bool {
	return 2*bits.OnesCount16(uint16(s&voters)) > bits.OnesCount16(uint16(voters))
}
