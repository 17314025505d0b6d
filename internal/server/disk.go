package server

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/membership"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/timeutil"
)

// The entries of a data directory, besides the engine's directory, which is named after the node's role.
const (
	segmentDirectory = "segments"
	// discardedPrefix and a node ID name the engine directory that this node had under that ID.
	discardedPrefix = "discarded-"
)

const discardedCheckInterval = 5 * time.Second

// runNodeWithDisk is runNode for a role with an engine. If the disk turns out to be old, it sets
// the engine aside and starts again as a new node.
func runNodeWithDisk(ctx context.Context, config Config, role protocol.NodeRole, start func(context.Context, *node) error) error {
	for {
		var ended *node
		err := runNode(ctx, config, role, func(ctx context.Context, running *node) error {
			ended = running
			return start(ctx, running)
		})
		if _, isAbandoned := errors.AsType[*membership.AbandonedError](err); isAbandoned && ended.member != nil {
			continue // A store saves its rows when it is refused at its start.
		} else if !errors.Is(err, membership.ErrOldDisk) {
			return err
		}
		if err := ended.discardEngine(); err != nil {
			return fmt.Errorf("discard the old data: %w", err)
		}
	}
}

func (n *node) getPath(name string) string { return n.config.FS.PathJoin(n.config.DataDir, name) }

// openEngine opens the engine, and the identity in it. comparer may be nil.
func (n *node) openEngine(
	ctx context.Context, cacheBytes int64, comparer *pebble.Comparer, collectors ...func() pebble.BlockPropertyCollector,
) (*storage.Engine, *membership.Member, error) {
	for _, role := range []protocol.NodeRole{protocol.NodeRole_NODE_ROLE_META, protocol.NodeRole_NODE_ROLE_STORE} {
		if _, err := n.config.FS.Stat(n.getPath(role.Label())); err == nil && role != n.description.Role {
			return nil, nil, fmt.Errorf("the data directory %s belongs to a %s node", n.config.DataDir, role.Label())
		}
	}
	n.limitHeap(ctx, cacheBytes)
	engineConfig := storage.Config{
		FS: n.config.FS, Directory: n.getPath(n.description.Role.Label()), CacheSize: cacheBytes, Comparer: comparer, Logger: n.config.Logger,
		Collectors: collectors, Hooks: n.config.Hooks, NodeName: n.description.Name, StopWaiting: ctx.Done(),
		DiskReserveBytes: n.measureDefaultReserve(),
	}
	n.lowerBackgroundPriority(&engineConfig)
	engine, err := storage.Open(engineConfig)
	if err != nil {
		return nil, nil, err
	}
	n.cleanups = append(n.cleanups, engine.Close)
	identity, err := membership.ReadIdentity(engine)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", n.config.DataDir, err)
	}
	if err := n.startMetaClient(ctx, identity.ClusterId); err != nil {
		return nil, nil, err
	}
	member, err := membership.Open(n.description, engine, n.meta, n.config.Logger)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", n.config.DataDir, err)
	}
	n.tasks.Go(func() error { return n.deleteDiscardedEngines(ctx) })
	n.registerEngineMetrics(engine)
	n.startDiskMonitor(ctx, engine, &member.Conditions)
	return engine, member, nil
}

func (n *node) discardEngine() error {
	fs := n.config.FS
	path := n.getPath(discardedPrefix + strconv.FormatUint(n.description.NodeId, 10))
	n.config.Logger.Warn("the data directory is old: rejoining as a new node", "old_data", path)
	if err := fs.RemoveAll(path); err != nil {
		return err
	}
	return fs.Rename(n.getPath(n.description.Role.Label()), path)
}

// deleteDiscardedEngines deletes each discarded engine once its node has no replicas. Until then it
// may hold the most recent copy of a region that has lost its other replicas.
func (n *node) deleteDiscardedEngines(ctx context.Context) error {
	names, err := n.config.FS.List(n.config.DataDir)
	if err != nil {
		return err
	}
	for _, name := range names {
		id, err := strconv.ParseUint(strings.TrimPrefix(name, discardedPrefix), 10, 64)
		if err != nil || !strings.HasPrefix(name, discardedPrefix) {
			continue
		}
		for isNeeded := true; isNeeded; {
			if !timeutil.Sleep(ctx, discardedCheckInterval) {
				return nil
			}
			isNeeded = n.isNodeListed(ctx, protocol.NodeID(id))
		}
		if err := n.config.FS.RemoveAll(n.getPath(name)); err != nil {
			return fmt.Errorf("delete the discarded data: %w", err)
		}
	}
	return nil
}
