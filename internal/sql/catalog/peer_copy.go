package catalog

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/transport"
)

// A cached version and a lock snapshot are facts about timestamps and watermarks, whichever gateway has read them.
// So a gateway that cannot read the catalog's region copies both from another one, and applies the usual rules to them.

const (
	// copyDelay is how long a read waits for the catalog's region before it asks for a copy, and then between its checks of the cache.
	copyDelay = 200 * time.Millisecond
	// copyTimeout bounds the call to one gateway, and copyRoundInterval separates the rounds over all.
	copyTimeout, copyRoundInterval = 3 * time.Second, 500 * time.Millisecond
)

// readOrCopy returns the result of read, or the first of findCached that is not nil. A later one may be nil again, after a rise of the watermark.
func readOrCopy[T any](ctx context.Context, c *Catalog, findCached func() *T, read func(context.Context) (*T, error)) (*T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[T]
	timer := time.AfterFunc(copyDelay, func() {
		for isWaiting := true; isWaiting; isWaiting = timeutil.Sleep(ctx, copyDelay) {
			if cached := findCached(); cached != nil {
				found.Store(cached)
				cancel()
				return
			}
			c.copySignal.Notify()
		}
	})
	defer timer.Stop()
	result, err := read(ctx)
	if err != nil {
		if cached := cmp.Or(found.Load(), findCached()); cached != nil {
			return cached, nil
		}
	}
	return result, err
}

// ShareWithGateways answers the other gateways on server, and copies from them through client, until ctx ends.
func (c *Catalog) ShareWithGateways(ctx context.Context, server *transport.Server, client *transport.Client, ownID protocol.NodeID) {
	protocol.CopyCatalog.Handle(server, c.exportCache)
	for c.copySignal.Wait(ctx) {
		gateways := c.meta.GetGateways().ListNodes()
		for _, index := range rand.Perm(len(gateways)) {
			if gateways[index].ID() == ownID || c.isCacheCurrent() {
				continue
			}
			if err := c.copyCache(ctx, client, gateways[index].PeerAddress); err != nil && ctx.Err() == nil {
				c.logger.Debug("cannot copy the catalog", "gateway", gateways[index].Name, "error", err)
			}
		}
		timeutil.Sleep(ctx, copyRoundInterval)
	}
}

// isCacheCurrent reports whether readers and writers of the present need no read of the catalog's region.
func (c *Catalog) isCacheCurrent() bool {
	versions, observed, watermark := *c.versions.Load(), c.lockSnapshot.Load(), c.meta.CatalogWatermark()
	return len(versions) > 0 && c.isCurrent(versions[0], watermark) && observed.watermark >= watermark && observed.startTS != 0
}

func (c *Catalog) exportCache(_ context.Context, request *protocol.CopyCatalogRequest) (*protocol.CatalogCopy, error) {
	observed, versions := c.lockSnapshot.Load(), *c.versions.Load()
	if len(versions) == 0 || !c.isCurrent(versions[0], max(c.meta.CatalogWatermark(), protocol.Timestamp(request.Watermark))) {
		return &protocol.CatalogCopy{}, nil
	}
	cached := versions[0]
	exported := &protocol.CatalogCopy{
		Version: uint64(cached.version), FirstRead: uint64(cached.firstRead), LastRead: uint64(cached.lastRead), Roles: cached.storedRoles,
		LockSnapshot: &protocol.CatalogLockSnapshot{
			Watermark: uint64(observed.watermark), StartTs: uint64(observed.startTS), EndTs: uint64(observed.EndTS), Holder: uint64(observed.Holder),
			LockedIds: convertIDs[uint32](observed.lockedIDs), IntendedIds: convertIDs[uint32](observed.intendedIDs), IsSettled: observed.isSettled,
			IntentHolders: convertIDs[uint64](observed.intentHolders),
		},
	}
	for _, relation := range cached.byID {
		if relation != publicSchema {
			exported.Relations = append(exported.Relations, []byte(relation.encoded))
		}
	}
	var err error
	exported.IncompleteCopies, err = encodeValue(cached.incompleteCopies)
	return exported, err
}

func (c *Catalog) copyCache(ctx context.Context, client *transport.Client, address string) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	copied, err := protocol.CopyCatalog.Call(ctx, client, address, &protocol.CopyCatalogRequest{Watermark: uint64(c.meta.CatalogWatermark())})
	if err != nil || copied.LockSnapshot == nil || len(copied.IncompleteCopies) == 0 {
		return err
	}
	// GetSnapshot may be called with the timestamps of the copy, so the watermark must be as recent as those.
	if _, err := c.meta.GetTimestamp(ctx); err != nil {
		return err
	}
	snapshot := newSnapshot(protocol.Timestamp(copied.Version))
	for _, encoded := range copied.Relations {
		relation, err := decodeRelation(encoded)
		if err != nil {
			return err
		}
		snapshot.add(relation)
	}
	if err := decodeValue(copied.IncompleteCopies, &snapshot.incompleteCopies); err != nil {
		return err
	}
	if err := snapshot.addStoredRoles(copied.Roles); err != nil {
		return err
	}
	c.Counters.discardRowIDs() // As in loadSnapshot.
	c.recordRead(snapshot.version, protocol.Timestamp(copied.FirstRead), snapshot)
	c.recordRead(snapshot.version, protocol.Timestamp(copied.LastRead), snapshot)
	observed := copied.LockSnapshot
	c.recordLockSnapshot(&LockSnapshot{
		watermark: protocol.Timestamp(observed.Watermark), startTS: protocol.Timestamp(observed.StartTs), EndTS: protocol.Timestamp(observed.EndTs),
		Holder: protocol.Timestamp(observed.Holder), isSettled: observed.IsSettled,
		lockedIDs: convertIDs[keys.TableID](observed.LockedIds), intendedIDs: convertIDs[keys.TableID](observed.IntendedIds),
		intentHolders: convertIDs[protocol.Timestamp](observed.IntentHolders),
	})
	return nil
}

func convertIDs[To, From ~uint32 | ~uint64](ids []From) []To {
	converted := make([]To, len(ids))
	for i, id := range ids {
		converted[i] = To(id)
	}
	return converted
}
