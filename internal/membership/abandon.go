package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

const (
	abandonCallTimeout = 5 * time.Second
	maxAbandonCalls    = 64
	statusPollInterval = 100 * time.Millisecond
)

// AbandonNode makes the restarted replicas that wait for an unreachable node resume without it, and returns
// their number. They lose the writes that only that node has.
//
// target is the node's address or ID, or its name if the meta group has a leader. No SQL is involved, because the
// catalog or the meta group itself may be among the regions that wait.
func AbandonNode(ctx context.Context, client *transport.Client, metaAddresses []string, target string) (replicaCount uint64, err error) {
	if err := discoverCluster(ctx, client, metaAddresses); err != nil {
		return 0, err
	}
	// The meta nodes come first: while they wait, nobody can list the stores.
	if replicaCount, err := sendAbandonRequests(ctx, client, metaAddresses, target); replicaCount > 0 || errors.Is(err, errNodeIsLive) {
		return replicaCount, filterUnreachable(err)
	}
	meta := metaclient.New(client, metaAddresses)
	defer meta.Close()
	status, err := waitForKnownLiveness(ctx, meta)
	if err != nil {
		return 0, fmt.Errorf("list the nodes through the meta nodes %v: %w", metaAddresses, err)
	}
	var abandoned []*protocol.Node
	var addresses []string
	for _, listed := range status.Nodes {
		node := listed.Node
		isTarget := target == node.Name || target == node.Address || target == strconv.FormatUint(node.NodeId, 10)
		switch {
		case node.Role == protocol.NodeRole_NODE_ROLE_GATEWAY:
		case isTarget && (!node.IsLive || node.IsReplaced):
			abandoned = append(abandoned, node)
		case node.IsLive:
			if addresses = append(addresses, node.Address); isTarget {
				err = fmt.Errorf("%s: %w", target, errNodeIsLive)
			}
		}
	}
	if len(abandoned) == 0 && err == nil {
		return 0, fmt.Errorf("no store or meta node has the name, address or ID %q", target)
	} else if len(abandoned) > 0 {
		err = nil // The live node has taken over the name or the address.
	}
	for _, node := range abandoned {
		count, sendErr := sendAbandonRequests(ctx, client, addresses, strconv.FormatUint(node.NodeId, 10))
		replicaCount, err = replicaCount+count, errors.Join(err, sendErr)
	}
	return replicaCount, err
}

// waitForKnownLiveness returns the status once each live node has sent the meta leader a heartbeat. A new leader
// lists the others as live, without a usage, until its liveness timeout has passed.
func waitForKnownLiveness(ctx context.Context, meta *metaclient.Client) (*protocol.GetClusterStatusResponse, error) {
	isPresumedLive := func(listed *protocol.NodeStatus) bool { return listed.Node.IsLive && listed.Usage.SizeVT() == 0 }
	for {
		if status, err := meta.GetClusterStatus(ctx); err != nil || !slices.ContainsFunc(status.Nodes, isPresumedLive) {
			return status, err
		} else if !timeutil.Sleep(ctx, statusPollInterval) {
			return nil, ctx.Err()
		}
	}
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

var errNodeIsLive = errors.New("the node is sending heartbeats, so it cannot be abandoned")

// filterUnreachable drops the errors of calls: the abandoned meta node is among those that were called.
func filterUnreachable(err error) error {
	if errors.Is(err, errNodeIsLive) {
		return errNodeIsLive
	}
	return nil
}

func sendAbandonRequests(ctx context.Context, client *transport.Client, addresses []string, peer string) (replicaCount uint64, err error) {
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxAbandonCalls)
	for _, address := range addresses {
		if address == peer {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, abandonCallTimeout)
			defer cancel()
			response, callErr := protocol.AbandonPeer.Call(ctx, client, address, &protocol.AbandonPeerRequest{Peer: peer})
			if response.GetIsLive() {
				callErr = errNodeIsLive
			}
			mutex.Lock()
			defer mutex.Unlock()
			if replicaCount += response.GetReplicaCount(); callErr != nil {
				err = errors.Join(err, fmt.Errorf("node %s: %w", address, callErr))
			}
			return nil
		})
	}
	_ = calls.Wait() // The calls collect their own errors.
	return replicaCount, err
}
