package chaos

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"tessel/internal/faultinject"
	"tessel/internal/localcluster"
)

const minMessageDelay, maxMessageDelay = 20 * time.Millisecond, 400 * time.Millisecond

// holdLinks gives each node the faults that getLink returns for its peers.
func (r *runner) holdLinks(ctx context.Context, getLink func(node, peer *localcluster.Node) faultinject.Link) error {
	for _, node := range r.cluster.Nodes {
		links := map[string]faultinject.Link{}
		for _, peer := range r.cluster.Nodes {
			if peer != node {
				links[peer.Address] = getLink(node, peer)
			}
		}
		if err := r.setFaults(node, faultinject.Faults{Links: links}); err != nil {
			return err
		}
	}
	return r.holdFault(ctx)
}

// holdPartition drops the packets for which isDropped is true. Clients still reach every gateway.
func (r *runner) holdPartition(ctx context.Context, isDropped func(source, destination *localcluster.Node) bool) error {
	return r.holdLinks(ctx, func(node, peer *localcluster.Node) faultinject.Link {
		return faultinject.Link{IsSendBlocked: isDropped(node, peer), IsReceiveBlocked: isDropped(peer, node)}
	})
}

func (r *runner) isolateNode(ctx context.Context, node *localcluster.Node) error {
	return r.holdPartition(ctx, func(source, destination *localcluster.Node) bool { return source == node || destination == node })
}

func (r *runner) blockOneDirection(ctx context.Context, node *localcluster.Node) error {
	isOutbound := drawElement(r, false, true)
	r.logger.Info("dropping packets", "is_outbound", isOutbound)
	return r.holdPartition(ctx, func(source, destination *localcluster.Node) bool {
		return isOutbound && source == node || !isOutbound && destination == node
	})
}

// blockSomePeers separates node from some nodes, which all others can reach.
func (r *runner) blockSomePeers(ctx context.Context, node *localcluster.Node) error {
	peers := r.drawOthers(node)
	peers = peers[:1+r.random.IntN(len(peers)/2)]
	r.logger.Info("dropping packets", "peers", listNames(peers))
	return r.holdPartition(ctx, func(source, destination *localcluster.Node) bool {
		return source == node && slices.Contains(peers, destination) || destination == node && slices.Contains(peers, source)
	})
}

// deposeMetaLeader resumes a paused leader where neither it nor one gateway can learn of its
// successor. Both reach the stores, so a timestamp that it issued would give a stale read.
func (r *runner) deposeMetaLeader(ctx context.Context, leader *localcluster.Node) error {
	gateway := drawElement(r, r.listNodes(localcluster.RoleGateway)...)
	r.markTarget("keeping a gateway with the leader", gateway)
	isSeparated := func(node, peer *localcluster.Node) bool {
		return (node == leader || node == gateway) && peer.Role == localcluster.RoleMeta && peer != leader
	}
	err := errors.Join(leader.Signal(syscall.SIGSTOP), r.holdPartition(ctx, func(source, destination *localcluster.Node) bool {
		return isSeparated(source, destination) || isSeparated(destination, source)
	}))
	if err != nil {
		return err
	}
	return errors.Join(leader.Signal(syscall.SIGCONT), r.sleep(ctx, minHoldTime))
}

// splitCluster cuts the cluster in half, so that each side may have the majority of some regions.
func (r *runner) splitCluster(ctx context.Context) error {
	side := r.drawOthers(nil)[:len(r.cluster.Nodes)/2]
	r.logger.Info("dropping packets", "side", listNames(side))
	return r.holdPartition(ctx, func(source, destination *localcluster.Node) bool {
		return slices.Contains(side, source) != slices.Contains(side, destination)
	})
}

// delayMessages makes a store's followers lag behind their leaders, while gateways reach it at once.
func (r *runner) delayMessages(ctx context.Context, store *localcluster.Node) error {
	delay := r.drawDuration(minMessageDelay, maxMessageDelay)
	r.logger.Info("delaying messages", "delay", delay)
	return r.holdLinks(ctx, func(node, peer *localcluster.Node) (link faultinject.Link) {
		if node.Role == localcluster.RoleStore && peer == store {
			link.SendDelay = delay
		}
		return link
	})
}

func listNames(nodes []*localcluster.Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}
