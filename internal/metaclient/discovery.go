package metaclient

import (
	"context"
	"sync"

	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// DiscoverClusterID waits until at least half of the meta nodes at addresses have named one cluster, and
// makes that the cluster of client. It passes each failed call to reportFailure, concurrently.
func DiscoverClusterID(ctx context.Context, client *transport.Client, addresses []string, reportFailure func(error)) error {
	var polls sync.WaitGroup
	defer polls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan uint64, len(addresses))
	for _, address := range addresses {
		polls.Go(func() {
			probe := client.NewAnonymousClient()
			defer probe.Close()
			for isRunning := true; isRunning; isRunning = timeutil.Sleep(ctx, retryDelay) {
				_, err := protocol.GetMetaPeerStatus.Call(ctx, probe, address, &protocol.GetMetaPeerStatusRequest{})
				if id := probe.Identity.GetClusterID(); id != 0 {
					answers <- id
					return
				} else if err != nil && ctx.Err() == nil {
					reportFailure(err)
				}
			}
		})
	}
	for answerCounts := map[uint64]int{}; ; {
		select {
		case id := <-answers:
			if answerCounts[id]++; 2*answerCounts[id] >= len(addresses) {
				client.Identity.SetClusterID(id)
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
