package abandon

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
)

// resumeStoreRegions needs a report of each store that is live or has replicas.
func (c *command) resumeStoreRegions(ctx context.Context, nodes []*protocol.NodeStatus) (replicaCount int, err error) {
	group := &nodeGroup{client: c.client, isAbandoned: c.isAbandoned, addresses: map[protocol.NodeID]string{}}
	// If the meta group has lost state, it may have lost an abandonment after which such a store went on alone.
	isLogUnverified := !c.AreDisksCurrent && slices.ContainsFunc(nodes, func(status *protocol.NodeStatus) bool {
		return status.IsCounterUnverified && c.isAbandoned(status.Node.ID())
	})
	group.announce = func(ctx context.Context, current *inventory, regions []*region) (uint64, error) {
		doubtful := slices.DeleteFunc(slices.Clone(regions), func(r *region) bool { return !isLogUnverified && !current.mayLoseWrites(r, c.AreDisksCurrent) })
		return c.announceStoreRegions(ctx, group, current, regions, doubtful)
	}
	for _, status := range nodes {
		switch node := status.Node; {
		case node.Role != protocol.NodeRole_NODE_ROLE_STORE || c.isAbandoned(node.ID()):
		case node.IsLive:
			group.addresses[node.ID()] = node.Address
		case status.HasReplicas && node.IsReplaced:
			return 0, newSilentNodeError(fmt.Sprintf("%d, the earlier disk of %s,", node.NodeId, node.Name))
		case status.HasReplicas:
			return 0, newSilentNodeError(node.Name)
		}
	}
	return group.resumeRegions(ctx)
}

// announceStoreRegions takes the regions that resume, and those of them that may lose writes.
func (c *command) announceStoreRegions(ctx context.Context, group *nodeGroup, current *inventory, regions, doubtful []*region) (epoch uint64, err error) {
	routes, err := c.meta.ListRegions(ctx, keys.FullSpan())
	if err != nil {
		return 0, err
	}
	highestEpoch := current.highestEpoch
	for _, status := range routes {
		highestEpoch = max(highestEpoch, status.Route.Region.Epoch)
	}
	abandonment := &protocol.Abandonment{Epoch: c.chooseEpoch(highestEpoch)}
	if len(regions) > 0 {
		for _, id := range slices.Sorted(maps.Keys(group.addresses)) {
			abandonment.StoreIds = append(abandonment.StoreIds, uint64(id))
		}
	}
	if len(doubtful) > 0 {
		// The other regions have locks in logs that are not applied yet.
		if abandonment.LostSpans, err = findLostSpans(ctx, group, listSpans(doubtful), listSpans(regions)); err != nil {
			return 0, err
		}
	}
	c.printPlan(current, len(regions), doubtful, abandonment)
	if err := c.record(ctx, abandonment); err != nil || c.IsDryRun {
		return 0, err
	}
	if len(doubtful) > 0 {
		group.minReadTimestamp, err = c.announceLossToGateways(ctx)
	}
	return abandonment.Epoch, err
}

// announceLossToGateways returns a timestamp. With it or any later one, a gateway has the abandonment, and reads the catalog anew.
func (c *command) announceLossToGateways(ctx context.Context) (protocol.Timestamp, error) {
	now, err := c.meta.GetTimestamp(ctx)
	if err != nil {
		return 0, err
	} else if err := c.meta.RaiseCatalogWatermark(ctx, now); err != nil {
		return 0, err
	}
	return c.meta.GetTimestamp(ctx)
}

// findLostSpans returns the tables in resumedSpans, and those with locks whose outcomes are in doubtfulSpans.
func findLostSpans(ctx context.Context, group *nodeGroup, doubtfulSpans, resumedSpans []keys.Span) ([]*protocol.Span, error) {
	request := &protocol.SpanList{Spans: protocol.NewSpans(doubtfulSpans)}
	responses, err := callAll(ctx, group, protocol.FindLockedTables, func(protocol.NodeID) *protocol.SpanList { return request })
	for _, response := range responses {
		resumedSpans = append(resumedSpans, protocol.KeySpans(response.GetSpans())...)
	}
	return protocol.NewSpans(widenToTables(resumedSpans)), err
}

func (c *command) chooseEpoch(highestEpoch uint64) uint64 {
	return protocol.ChooseAbandonmentEpoch(max(highestEpoch, c.log.GetLastEpoch()), time.Now())
}

func (c *command) printPlan(current *inventory, resumedCount int, doubtful []*region, abandonment *protocol.Abandonment) {
	c.printTargets()
	c.printf("%d regions resume, of which %d may lack acknowledged writes", resumedCount, len(doubtful))
	for _, r := range doubtful {
		cause := "most of its replicas are gone"
		if !current.mayLoseWrites(r, false) {
			cause = "the meta group has restarted with no proof that its disks are current"
		} else if !current.mayLoseWrites(r, true) {
			cause = "a store has restarted with no proof that its disk is current"
		}
		c.printf("  region %d %s: %s", r.descriptor.RegionId, r.descriptor.Span(), cause)
	}
	for _, span := range current.findUncoveredSpans() {
		c.printf("no store has a current replica of %s, which stays unavailable: restore a backup", span)
	}
	if abandonment.MayHaveLostCatalog() {
		c.printf("the catalog may lack changes of tables, roles and privileges, and sequences may have gone back")
	}
	if len(doubtful) > 0 {
		c.printf("the affected tables and sequences fail until you accept the loss; SELECT * FROM tessel.data_loss lists them")
	}
	if len(abandonment.StoreIds) > 0 {
		c.printf("%d stores have reported; any other store from before this command can never rejoin", len(abandonment.StoreIds))
	}
}
