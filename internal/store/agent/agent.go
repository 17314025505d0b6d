package agent

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/syncutil"
	"tessel/internal/transport"
)

// Config configures Start.
type Config struct {
	NodeID protocol.NodeID
	Host   *replication.Host
	Rows   *mvcc.Engine
	Meta   *metaclient.Client
	Server *transport.Server
	// TakeRegionLoads is that of store.Store.
	TakeRegionLoads func(elapsed time.Duration) []*protocol.RegionLoad
	// IsDiskStalled answers pings.
	IsDiskStalled func() bool
	// RequestLockResolution is called after each change of a region that the store leads, and must not block.
	RequestLockResolution func(protocol.RegionID)
	Logger                *slog.Logger
}

// Agent is the consumer of its host's changes.
type Agent struct {
	Config
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	regionSizeBytes atomic.Int64
	// highestAllocatedID and highestLocalID are the highest region IDs of any heartbeat response and of any local replica. Each has one writer.
	highestAllocatedID, highestLocalID atomic.Uint64
	// reports and splits hold the regions to report, and to check for a split. sizeReports holds those
	// whose only change is a small one of their size.
	reports, sizeReports, splits *regionQueue
	// unsplittableSizes maps a protocol.RegionID to the size at which the region had no split key.
	unsplittableSizes sync.Map
	// moveTimes maps a protocol.RegionID to when its replicas last changed.
	moveTimes        sync.Map
	unreportedSplits unreportedSplits

	// fingerprint is the sum of the fingerprints of the local replicas, of which there are replicaCount.
	fingerprint  atomic.Uint64
	replicaCount atomic.Int64
	// lastMatchTime is when fingerprint last equaled meta's, or an audit was last requested. Only
	// HandleHeartbeat uses it.
	lastMatchTime time.Time
	auditRequests syncutil.Signal
}

// Start starts the agent of a store that has joined the cluster with the response joined.
func Start(config Config, joined *protocol.HeartbeatResponse) (*Agent, error) {
	agent := &Agent{Config: config, reports: newRegionQueue(), sizeReports: newRegionQueue(), splits: newRegionQueue(), auditRequests: syncutil.NewSignal()}
	if err := agent.HandleHeartbeat(joined); err != nil {
		return nil, err
	}
	protocol.ExecuteStep.Handle(config.Server, agent.executeStep)
	protocol.FindLockedTables.Handle(config.Server, agent.findLockedTables)
	protocol.PingStore.Handle(config.Server, func(context.Context, *protocol.PingStoreRequest) (*protocol.PingStoreResponse, error) {
		return &protocol.PingStoreResponse{IsDiskStalled: config.IsDiskStalled()}, nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	agent.cancel = cancel
	agent.goroutines.Go(func() { agent.followChanges(ctx) })
	agent.goroutines.Go(func() { agent.sendReports(ctx, agent.reports, reportIntervalPerStore, maxBatchSize) })
	agent.goroutines.Go(func() { agent.sendReports(ctx, agent.sizeReports, sizeReportIntervalPerStore, maxSizeReportCount) })
	agent.goroutines.Go(func() { agent.runAudits(ctx) })
	agent.goroutines.Go(func() { agent.reportLoad(ctx) })
	for range splitWorkerCount {
		agent.goroutines.Go(func() { agent.runSplits(ctx) })
	}
	return agent, nil
}

// Close stops the agent. The caller has closed Config.Server.
func (a *Agent) Close() {
	a.cancel()
	a.goroutines.Wait()
}

// HandleHeartbeat acts on a heartbeat response. Calls must not be concurrent.
func (a *Agent) HandleHeartbeat(response *protocol.HeartbeatResponse) error {
	if response.OriginId != nil {
		if err := a.Host.CheckOrigin(*response.OriginId); err != nil {
			return err
		}
	}
	a.regionSizeBytes.Store(int64(response.RegionSizeBytes))
	a.highestAllocatedID.Store(max(a.highestAllocatedID.Load(), response.LastRegionId))
	a.compareFingerprint(response.ReplicaFingerprint)
	if first := response.BootstrapRegion; first != nil && a.Host.GetReplica(first.ID()) == nil {
		return a.Host.Bootstrap(first)
	}
	return nil
}

func (a *Agent) followChanges(ctx context.Context) {
	descriptors := map[protocol.RegionID]*protocol.RegionDescriptor{}
	reported := map[protocol.RegionID]reportedState{}
	for {
		select {
		case <-a.Host.Changes():
		case <-ctx.Done():
			return
		}
		for _, change := range a.Host.TakeChanges() {
			id := change.Region.ID()
			a.highestLocalID.Store(max(a.highestLocalID.Load(), uint64(id)))
			previous := descriptors[id]
			// The change may be that of a handle which a snapshot has replaced.
			if replica := a.Host.GetReplica(id); replica != nil {
				descriptors[id] = replica.Region()
			} else {
				delete(descriptors, id)
			}
			a.recordDescriptorChange(id, previous, descriptors[id])
			if change.IsLeader {
				reported[id] = a.queueReport(change, reported[id])
				a.splits.add(id)
				a.RequestLockResolution(id)
			}
			if !change.IsLeader || descriptors[id] == nil {
				delete(reported, id)
			}
		}
		a.replicaCount.Store(int64(len(descriptors)))
	}
}

// recordDescriptorChange takes nil for a replica that did not exist, or no longer does.
func (a *Agent) recordDescriptorChange(id protocol.RegionID, previous, current *protocol.RegionDescriptor) {
	if previous != nil {
		a.fingerprint.Add(-previous.Fingerprint())
	}
	if current == nil {
		a.unsplittableSizes.Delete(id)
		a.moveTimes.Delete(id)
		return
	}
	a.fingerprint.Add(current.Fingerprint())
	if previous != nil && previous.Epoch != current.Epoch && previous.Span().Equal(current.Span()) {
		a.moveTimes.Store(id, time.Now())
	}
}

// findLeaderStatus returns the status of the region if this store leads it.
func (a *Agent) findLeaderStatus(id protocol.RegionID) (status replication.Status, isLeader bool) {
	if replica := a.Host.GetReplica(id); replica != nil {
		status = replica.Status()
	}
	return status, status.IsLeader && !status.IsRemoved
}
