package abandon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// Options configures Run.
type Options struct {
	MetaAddresses []string
	// Targets are the addresses or IDs of the nodes, or their names if the meta group has a leader.
	Targets []string
	// AreDisksCurrent is the operator's proof that each remaining node runs on the disk that it last ran on.
	AreDisksCurrent bool
	// IsDryRun makes Run only print its plan.
	IsDryRun bool
	// Print takes each line of the plan, before that has any effect.
	Print func(line string)
}

// command is one call of Run.
type command struct {
	Options
	client *transport.Client
	meta   *metaclient.Client
	// nodeIDs holds the nodes that Targets names, as far as they are resolved.
	nodeIDs []uint64
	// unprinted holds those of them that no plan has named yet.
	unprinted []*protocol.Node
	// log is nil until the meta group has a leader.
	log *protocol.AbandonmentLog
}

// Run abandons the nodes, and returns the number of replicas that have resumed without them.
func Run(ctx context.Context, client *transport.Client, options Options) (replicaCount int, err error) {
	if err := discoverCluster(ctx, client, options.MetaAddresses); err != nil {
		return 0, err
	}
	c := &command{Options: options, client: client, meta: metaclient.New(client, options.MetaAddresses)}
	defer c.meta.Close()
	// The meta nodes come first: while they wait, nobody can list the stores.
	replicaCount, otherTargets, err := c.resumeMetaGroup(ctx)
	if err != nil || c.IsDryRun && len(otherTargets) == 0 {
		return replicaCount, err
	}
	nodes, err := c.listNodes(ctx)
	if err != nil {
		return replicaCount, err
	}
	hasStoreTarget, err := c.resolveTargets(otherTargets, nodes)
	if err != nil {
		return replicaCount, err
	} else if !hasStoreTarget {
		c.printTargets()
		return replicaCount, c.record(ctx, &protocol.Abandonment{Epoch: c.chooseEpoch(0)})
	}
	storeReplicaCount, err := c.resumeStoreRegions(ctx, nodes)
	return replicaCount + storeReplicaCount, err
}

func discoverCluster(ctx context.Context, client *transport.Client, metaAddresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, metaclient.UnavailableTimeout)
	defer cancel()
	var lastFailure atomic.Pointer[error]
	if err := metaclient.DiscoverClusterID(ctx, client, metaAddresses, func(err error) { lastFailure.Store(&err) }); err != nil {
		return fmt.Errorf("fewer than half of the meta nodes %v have answered for one cluster: %w", metaAddresses, *cmp.Or(lastFailure.Load(), &err))
	}
	return nil
}

// listNodes reads the log, and returns the nodes once each live one has sent the meta leader a heartbeat. A new leader
// lists the others as live, without a usage, until its liveness timeout has passed.
func (c *command) listNodes(ctx context.Context) (_ []*protocol.NodeStatus, err error) {
	isPresumedLive := func(listed *protocol.NodeStatus) bool { return listed.Node.IsLive && listed.Usage.SizeVT() == 0 }
	for {
		status, err := c.meta.GetClusterStatus(ctx)
		if err != nil {
			return nil, fmt.Errorf("list the nodes through the meta nodes %v: %w", c.MetaAddresses, err)
		} else if !slices.ContainsFunc(status.Nodes, isPresumedLive) {
			c.log, err = metaclient.Call(ctx, c.meta, protocol.GetAbandonmentLog, &protocol.MetaAck{})
			return status.Nodes, err
		} else if !timeutil.Sleep(ctx, pollInterval) {
			return nil, ctx.Err()
		}
	}
}

var errNodeIsLive = errors.New("the node is sending heartbeats, so it cannot be abandoned")

func isNamedBy(node *protocol.Node, target string) bool {
	return target != "" && (target == node.Name || target == node.Address || target == strconv.FormatUint(node.NodeId, 10))
}

// selectTarget abandons the nodes that target names and that are not live, and returns them. A live one may have taken
// over the name or the address of another.
func (c *command) selectTarget(target string, nodes []*protocol.Node) (selected []*protocol.Node, err error) {
	for _, node := range nodes {
		if isNamedBy(node, target) && node.IsLive {
			err = fmt.Errorf("%s: %w", target, errNodeIsLive)
		} else if isNamedBy(node, target) {
			selected, c.nodeIDs = append(selected, node), append(c.nodeIDs, node.NodeId)
		}
	}
	if len(selected) == 0 {
		return nil, err
	}
	c.unprinted = append(c.unprinted, selected...)
	return selected, nil
}

// printTargets starts a plan, once nothing can refuse it.
func (c *command) printTargets() {
	for _, node := range c.unprinted {
		c.printf("%s node %d at %s is given up: its disk can never rejoin", node.Role.Label(), node.NodeId, cmp.Or(node.Address, "an unknown address"))
	}
	c.unprinted = nil
}

func (c *command) resolveTargets(targets []string, statuses []*protocol.NodeStatus) (hasStore bool, err error) {
	var nodes []*protocol.Node
	for _, status := range statuses {
		if status.Node.Role != protocol.NodeRole_NODE_ROLE_GATEWAY {
			nodes = append(nodes, status.Node)
		}
	}
	for _, target := range targets {
		selected, err := c.selectTarget(target, nodes)
		if id, parseErr := strconv.ParseUint(target, 10, 64); err == nil && len(selected) == 0 && parseErr == nil && id != 0 {
			// A meta group on old disks may not know a voter.
			selected, err = c.selectTarget(target, []*protocol.Node{{NodeId: id}})
		}
		// An abandoned node is listed only while it has replicas.
		isRepeated := len(selected) == 0 &&
			slices.ContainsFunc(c.log.Abandonments, func(earlier *protocol.Abandonment) bool { return slices.Contains(earlier.Targets, target) })
		if err != nil {
			return false, err
		} else if len(selected) == 0 && !isRepeated {
			return false, fmt.Errorf("no store or meta node has the name, address or ID %q", target)
		}
		hasStore = hasStore || isRepeated || slices.ContainsFunc(selected, func(node *protocol.Node) bool { return node.Role == protocol.NodeRole_NODE_ROLE_STORE })
	}
	return hasStore, nil
}

func (c *command) isAbandoned(id protocol.NodeID) bool {
	return slices.Contains(c.nodeIDs, uint64(id)) || c.log.HasNode(id)
}

// record adds the targets to abandonment, and that to the meta group's log, unless this is a dry run.
func (c *command) record(ctx context.Context, abandonment *protocol.Abandonment) error {
	if abandonment.NodeIds, abandonment.Targets = c.nodeIDs, c.Targets; c.IsDryRun {
		return nil
	}
	response, err := metaclient.Call(ctx, c.meta, protocol.RecordAbandonment, abandonment)
	if err != nil {
		return fmt.Errorf("record the abandonment in the meta group: %w", err)
	} else if response.Failure != "" {
		return errors.New(response.Failure)
	}
	c.log.Abandonments = append(c.log.Abandonments, abandonment)
	return nil
}

func (c *command) printf(format string, arguments ...any) { c.Print(fmt.Sprintf(format, arguments...)) }
