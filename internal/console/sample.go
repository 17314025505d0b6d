package console

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/catalog"
)

const (
	// sampleLifetime is how long requests share a sample.
	sampleLifetime = time.Second
	metaTimeout    = 4 * time.Second
	// probeTimeout bounds the calls that may fail without a failure of the sample. It is short, because the console is needed most while regions are unavailable.
	probeTimeout = time.Second
)

// sample is the state of the cluster at about one time. It is immutable.
type sample struct {
	lockHolders []lockHolder
	status      *protocol.GetClusterStatusResponse
	activity    *protocol.GetClusterActivityResponse
	gateways    []*protocol.GatewayAnswer
	routes      *routing.Table
	// catalog and formatter are from an earlier sample, or nil, if isCatalogStale.
	catalog        *catalog.Snapshot
	formatter      catalog.KeyFormatter
	isCatalogStale bool
	// subscriptions were read at subscriptionTime. They are missing while the catalog is unavailable.
	subscriptions    []*catalog.Subscription
	subscriptionTime time.Time

	// summarize derives these from the fields above.
	nodes        map[protocol.NodeID]*protocol.Node
	regionHealth healthCounts
	tables       []*tableRegions
	loads        map[protocol.RegionID]load
}

type sampler struct {
	Config
	// flight runs one function at a time, which alone uses last and lastTime.
	flight   singleflight.Group
	last     *sample
	lastTime time.Time
}

func (s *sampler) getSample(ctx context.Context) (*sample, error) {
	shared, err, _ := s.flight.Do("", func() (any, error) {
		if time.Since(s.lastTime) >= sampleLifetime {
			// Other requests may wait for the result.
			taken, err := s.takeSample(context.WithoutCancel(ctx))
			if err != nil {
				return nil, s.describeMetaFailure(context.WithoutCancel(ctx), err)
			}
			s.last, s.lastTime = taken, time.Now()
		}
		return s.last, nil
	})
	current, _ := shared.(*sample)
	return current, err
}

func (s *sampler) takeSample(ctx context.Context) (*sample, error) {
	ctx, cancel := context.WithTimeout(ctx, metaTimeout)
	defer cancel()
	taken := &sample{}
	var calls errgroup.Group
	calls.Go(func() (err error) {
		taken.status, err = metaclient.Call(ctx, s.Meta, protocol.GetClusterStatus, &protocol.GetClusterStatusRequest{IncludesLostGateways: true})
		return err
	})
	calls.Go(func() (err error) {
		taken.activity, err = metaclient.Call(ctx, s.Meta, protocol.GetClusterActivity, &protocol.GetClusterActivityRequest{})
		if err == nil {
			taken.lockHolders, err = s.findLockHolders(ctx, taken.activity.Stores)
		}
		return err
	})
	calls.Go(func() (err error) {
		taken.gateways, err = s.Activity.CallGateways(ctx, &protocol.GatewayCall{ListsStatements: true})
		return err
	})
	catalogCtx, cancelCatalog := context.WithTimeout(ctx, probeTimeout)
	defer cancelCatalog()
	calls.Go(func() error {
		if subscriptions, now, err := s.Catalog.ListSubscriptions(catalogCtx); err == nil {
			taken.subscriptions, taken.subscriptionTime = subscriptions, now
		}
		return nil
	})
	if snapshot, err := s.Catalog.GetCurrentSnapshot(catalogCtx); err == nil {
		taken.catalog, taken.formatter = snapshot, snapshot.MapKeyPrefixes()
	} else if taken.isCatalogStale = true; s.last != nil {
		taken.catalog, taken.formatter = s.last.catalog, s.last.formatter
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	taken.routes = s.Router.Snapshot()
	taken.summarize()
	return taken, nil
}

func (s *sample) summarize() {
	s.nodes = map[protocol.NodeID]*protocol.Node{}
	for _, status := range s.status.Nodes {
		s.nodes[status.Node.ID()] = status.Node
	}
	s.loads = sumLoads(s.activity.Stores)
	s.tables = s.listTables()
	s.regionHealth = s.countUnhealthy(s.listRegions(keys.FullSpan()))
}

// listRegions returns the known regions that overlap span, in key order.
func (s *sample) listRegions(span keys.Span) (regions []*routing.Region) {
	for _, region := range s.routes.Cut(span) {
		if region != nil {
			regions = append(regions, region)
		}
	}
	return regions
}
