package txn

import (
	"slices"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// maxRequestGrowth is the factor by which a partition may multiply the requests to the stores.
const maxRequestGrowth = 2

// partitionMembers cuts a batch into the groups to commit. A group waits for the slowest of its stores,
// and on a large cluster most members have neither a log entry nor a request to share. Members that
// write the same region always stay together, so a hot region still gets one prewrite for each batch.
func partitionMembers(routes *routing.Table, members []*groupMember, targetStoreCount int) [][]*groupMember {
	if !exceedsTargetStoreCount(routes, members, targetStoreCount) {
		return [][]*groupMember{members}
	}
	var groups []memberSet
	allStores := map[protocol.NodeID]struct{}{}
	for _, component := range findComponents(routes, members) {
		for _, store := range component.stores {
			allStores[store] = struct{}{}
		}
		if last := len(groups) - 1; last >= 0 && len(groups[last].stores)+len(component.stores) <= targetStoreCount {
			groups[last].addAll(component)
		} else {
			groups = append(groups, component)
		}
	}
	partition, requestCount := make([][]*groupMember, len(groups)), 0
	for i, group := range groups {
		partition[i], requestCount = group.members, requestCount+len(group.stores)
	}
	if requestCount > maxRequestGrowth*len(allStores) {
		return [][]*groupMember{members}
	}
	return partition
}

// exceedsTargetStoreCount reports whether more than targetStoreCount stores lead the regions of a sample of the members' keys.
func exceedsTargetStoreCount(routes *routing.Table, members []*groupMember, targetStoreCount int) bool {
	limit := targetStoreCount + 1
	var sample memberSet
	for _, member := range members[:min(len(members), limit)] {
		for _, mutation := range member.mutations {
			if region := routes.Find(mutation.Key); region != nil {
				if sample.addStore(region.Leader); len(sample.stores) == limit {
					return true
				}
			}
		}
	}
	return false
}

// memberSet is members and the distinct stores that lead their regions.
type memberSet struct {
	members []*groupMember
	stores  []protocol.NodeID
}

func (s *memberSet) addStore(store protocol.NodeID) {
	if index, isFound := slices.BinarySearch(s.stores, store); !isFound {
		s.stores = slices.Insert(s.stores, index, store)
	}
}

func (s *memberSet) addAll(other memberSet) {
	s.members = append(s.members, other.members...)
	for _, store := range other.stores {
		s.addStore(store)
	}
}

// findComponents returns the sets of members that are connected by the regions that they write.
func findComponents(routes *routing.Table, members []*groupMember) []memberSet {
	sets := make([]memberSet, len(members))
	// parents is a union-find forest over the indexes of members. Only a root's set is not empty.
	parents := make([]int, len(members))
	firstWriters := map[*routing.Region]int{}
	for i, member := range members {
		sets[i].members, parents[i] = []*groupMember{member}, i
		root := i
		for _, mutation := range member.mutations {
			region := routes.Find(mutation.Key)
			if region == nil {
				continue
			}
			other, isShared := firstWriters[region]
			if !isShared {
				firstWriters[region] = i
				sets[root].addStore(region.Leader)
				continue
			}
			for parents[other] != other {
				other = parents[other]
			}
			if other != root {
				if len(sets[other].members) > len(sets[root].members) {
					root, other = other, root
				}
				sets[root].addAll(sets[other])
				sets[other], parents[other] = memberSet{}, root
			}
		}
	}
	return slices.DeleteFunc(sets, func(set memberSet) bool { return len(set.members) == 0 })
}
