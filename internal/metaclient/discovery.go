package metaclient

import (
	"context"
	"slices"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// discoveryResult is the result of a call to one address. clusterID is 0 if it has named no cluster.
type discoveryResult struct {
	address      string
	clusterID    uint64
	isFromLeader bool
}

// DiscoverClusterID waits until at least half of the meta nodes at addresses have named one cluster, and
// makes that the cluster of client. It passes each failed call to reportFailure, concurrently.
//
// The leader of a group that has all of addresses also counts for those that have failed: its new members may not run yet.
func DiscoverClusterID(ctx context.Context, client *transport.Client, addresses []string, reportFailure func(error)) error {
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan discoveryResult)
	for _, address := range addresses {
		polls.Go(func() {
			probe := client.NewAnonymousClient()
			defer probe.Close()
			for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, retryDelay) {
				status, err := protocol.GetMetaPeerStatus.Call(ctx, probe, address, &protocol.GetMetaPeerStatusRequest{})
				isMissing := func(address string) bool { return !slices.Contains(status.GetGroupAddresses(), address) }
				result := discoveryResult{address: address, clusterID: probe.Identity.GetClusterID(), isFromLeader: !slices.ContainsFunc(addresses, isMissing)}
				select {
				case results <- result:
				case <-ctx.Done():
				}
				if result.clusterID != 0 {
					return
				} else if err != nil && ctx.Err() == nil {
					reportFailure(err)
				}
			}
		})
	}
	for lastResults := map[string]discoveryResult{}; ; {
		select {
		case result := <-results:
			lastResults[result.address] = result
			if id := findAgreedClusterID(lastResults, addresses); id != 0 {
				client.Identity.SetClusterID(id)
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// findAgreedClusterID returns the ID that counts for at least half of addresses, or 0.
func findAgreedClusterID(results map[string]discoveryResult, addresses []string) uint64 {
	for _, candidate := range results {
		count := 0
		for _, address := range addresses {
			if result, isKnown := results[address]; isKnown && (result.clusterID == candidate.clusterID || result.clusterID == 0 && candidate.isFromLeader) {
				count++
			}
		}
		if candidate.clusterID != 0 && 2*count >= len(addresses) {
			return candidate.clusterID
		}
	}
	return 0
}
