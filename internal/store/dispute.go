package store

import (
	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// isRefusedAsDisputed reports whether the store neither reads nor prewrites span, because the replicas of region differ.
// Locks are still committed and resolved, so that other regions need not wait. The catalog is served too: the operator
// must log in for the repair, and the gateways refuse all other statements.
func isRefusedAsDisputed(region *protocol.RegionDescriptor, span keys.Span) bool {
	return region.IsDisputed && !keys.CatalogSpan().Contains(span)
}

func (s *Store) isDisputedPrewrite(command *protocol.RegionCommand) bool {
	if command.GetCommand().GetPrewrite() == nil {
		return false
	}
	replica := s.host.GetReplica(protocol.RegionID(command.GetRegionId()))
	return replica != nil && isRefusedAsDisputed(replica.Region(), command.GetSpan().KeySpan())
}
