package abandon

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/replication"
)

// metaPollTimeout is the wait for the meta nodes, of which one may be down.
const metaPollTimeout = time.Second

// resumeMetaGroup abandons the members of the meta group among the targets, and returns the other targets.
func (c *command) resumeMetaGroup(ctx context.Context) (replicaCount int, otherTargets []string, err error) {
	group := &nodeGroup{client: c.client, isAbandoned: c.isAbandoned, announce: c.announceMetaGroup}
	var members []*protocol.Node
	group.addresses, members = c.pollMetaNodes(ctx)
	for _, target := range c.Targets {
		if selected, err := c.selectTarget(target, members); err != nil {
			return 0, nil, err
		} else if len(selected) == 0 {
			otherTargets = append(otherTargets, target)
		}
	}
	if len(c.nodeIDs) > 0 {
		replicaCount, err = group.resumeRegions(ctx)
	}
	return replicaCount, otherTargets, err
}

// pollMetaNodes returns the addresses of the meta nodes that answer, and the members that those know.
func (c *command) pollMetaNodes(ctx context.Context) (addresses map[protocol.NodeID]string, members []*protocol.Node) {
	ctx, cancel := context.WithTimeout(ctx, metaPollTimeout)
	defer cancel()
	responses := make([]*protocol.ListReplicasResponse, len(c.MetaAddresses))
	var calls sync.WaitGroup
	for i, address := range c.MetaAddresses {
		// The abandoned node is among those that fail.
		calls.Go(func() {
			responses[i], _ = protocol.ListReplicas.Call(ctx, c.client, address, &protocol.ListReplicasRequest{})
		})
	}
	calls.Wait()
	addresses = map[protocol.NodeID]string{}
	addMember := func(peer *protocol.PeerSummary) {
		i := slices.IndexFunc(members, func(node *protocol.Node) bool { return node.NodeId == peer.NodeId })
		if i < 0 {
			i, members = len(members), append(members, &protocol.Node{NodeId: peer.NodeId, Role: protocol.NodeRole_NODE_ROLE_META})
		}
		members[i].Address, members[i].IsLive = cmp.Or(members[i].Address, peer.Address), members[i].IsLive || peer.IsLive
	}
	for i, response := range responses {
		if response != nil {
			addresses[protocol.NodeID(response.NodeId)] = c.MetaAddresses[i]
			addMember(&protocol.PeerSummary{NodeId: response.NodeId, Address: c.MetaAddresses[i], IsLive: true})
			for _, peer := range response.Peers {
				addMember(peer)
			}
		}
	}
	return addresses, members
}

// announceMetaGroup refuses to resume a minority. The other nodes, if they were only cut off, would be a second oracle.
func (c *command) announceMetaGroup(_ context.Context, current *inventory, regions []*region) (epoch uint64, err error) {
	isRemaining := func(member *protocol.Replica) bool { return !c.isAbandoned(member.Node()) }
	if len(current.regions) == 0 || !replication.IsQuorum(current.regions[0].descriptor, isRemaining) {
		return 0, errors.New("the meta group cannot resume without a majority of its nodes: restore a backup into a new cluster")
	}
	if c.printTargets(); len(regions) > 0 {
		c.printf("the meta group resumes; it gets the timestamps and routes that it may lack from the other nodes")
	}
	if c.IsDryRun {
		return 0, nil
	}
	return c.chooseEpoch(current.highestEpoch), nil
}
