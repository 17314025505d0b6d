package meta

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"tessel/internal/keys"
	"tessel/internal/meta/owners"
	"tessel/internal/meta/placement"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/routing"
	"tessel/internal/storage"
	"tessel/internal/syncutil"
)

// recordKind is the second byte of a record's engine key. The record's ID follows.
type recordKind byte

const (
	clusterRecord recordKind = iota + 1
	gcRecord
	nodeRecord
	regionRecord
	abandonmentRecord
)

var errSingleRegion = errors.New("the meta group does not split or merge")

func encodeRecordKey(kind recordKind, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{storage.MinStateMachinePrefix, byte(kind)}, id)
}

// stateMachine loads the state of the meta group's only region.
type stateMachine struct {
	engine          *storage.Engine
	regionSizeBytes uint64
	peerAddresses   *sync.Map
}

func (stateMachine) EngineSpans(keys.Span) []keys.Span {
	return []keys.Span{keys.PrefixSpan([]byte{storage.MinStateMachinePrefix})}
}

func (m stateMachine) Load(*protocol.RegionDescriptor, []byte) (replication.RegionMachine, error) {
	loaded := newState(m.regionSizeBytes, m.peerAddresses)
	span := m.EngineSpans(keys.FullSpan())[0]
	err := storage.ScanSpan(m.engine, span, func(key, value []byte) error {
		if err := loaded.loadRecord(recordKind(key[1]), value); err != nil {
			return fmt.Errorf("load the meta record %x: %w", key, err)
		}
		return nil
	})
	return loaded, err
}

// state is the replicated state, with indexes derived from it.
type state struct {
	// catalogWatermark mirrors cluster.CatalogWatermark, so that the oracle takes no lock.
	catalogWatermark atomic.Uint64
	// abandonmentEpoch mirrors the last epoch of abandonmentLog in the same way.
	abandonmentEpoch atomic.Uint64
	// retentionNanoseconds mirrors cluster.RetentionNanoseconds in the same way.
	retentionNanoseconds atomic.Int64
	// peerAddresses maps the protocol.NodeID of a meta node to its address.
	peerAddresses *sync.Map
	// nodeChanges and routeChanges fire after a version has been assigned.
	nodeChanges, routeChanges syncutil.Broadcast

	// mutex guards the fields below. Messages that handlers return are replaced, never modified.
	mutex          sync.Mutex
	cluster        *protocol.ClusterRecord
	gc             *protocol.GCRecord
	abandonmentLog *protocol.AbandonmentLog

	nodes map[protocol.NodeID]*protocol.NodeRecord
	// gateways has those of nodes that are gateways.
	gateways map[protocol.NodeID]*protocol.Node
	// endpoints maps each endpoint to the node that is not replaced.
	endpoints       map[endpoint]protocol.NodeID
	storesByVersion btree.Map[uint64, *protocol.Node]

	// table, regions, regionsByVersion and scheduler hold the same regions.
	table            routing.Table
	regions          map[protocol.RegionID]*protocol.RegionRecord
	regionsByVersion btree.Map[uint64, *protocol.RegionRecord]
	scheduler        *placement.Scheduler
	// fingerprints has the sum of the fingerprints of each store's regions.
	fingerprints map[protocol.NodeID]uint64
	lostGateways lostGateways
	owners       owners.Set
	// voterCounts and leaderCounts follow the routing table. The scheduler's counts anticipate running operators.
	voterCounts, leaderCounts map[protocol.NodeID]int
	// copiedSnapshotsVersion is the highest that a store has synced, and snapshotCopies fires when it rises. It is not part of the stored state.
	copiedSnapshotsVersion uint64
	snapshotCopies         syncutil.Broadcast
	// recentChanges is oldest first. It is not part of the stored state.
	recentChanges []*protocol.CompletedChange
	// removedParents has the split regions whose child was reported first, until their own report. It affects only recentChanges.
	removedParents map[protocol.RegionID]bool
	// retentionSamples has the last two values of cluster.RetentionWindow, as of when this replica applied or loaded them.
	// The last reservation of a term may be applied only after the next election.
	retentionSamples [2][]retentionSample
	// gcRoundTime is when this replica last applied the start of a round of garbage collection, or was loaded.
	gcRoundTime time.Time

	// writer receives the changed records while a command is applied.
	writer recordWriter
}

func newState(regionSizeBytes uint64, peerAddresses *sync.Map) *state {
	created := &state{
		peerAddresses:  peerAddresses,
		cluster:        &protocol.ClusterRecord{ChangeCounts: &protocol.RegionChangeCounts{}},
		gc:             &protocol.GCRecord{},
		nodes:          map[protocol.NodeID]*protocol.NodeRecord{},
		gateways:       map[protocol.NodeID]*protocol.Node{},
		endpoints:      map[endpoint]protocol.NodeID{},
		regions:        map[protocol.RegionID]*protocol.RegionRecord{},
		removedParents: map[protocol.RegionID]bool{},
		fingerprints:   map[protocol.NodeID]uint64{},
		lostGateways:   lostGateways{},
		gcRoundTime:    time.Now(),
		voterCounts:    map[protocol.NodeID]int{},
		leaderCounts:   map[protocol.NodeID]int{},
	}
	created.scheduler = placement.NewScheduler(&created.table, regionSizeBytes)
	return created
}

func (s *state) loadRecord(kind recordKind, value []byte) error {
	switch kind {
	case clusterRecord:
		err := s.cluster.UnmarshalVT(value)
		s.catalogWatermark.Store(s.cluster.CatalogWatermark)
		s.applyRetention(s.cluster.RetentionNanoseconds)
		s.applyRetentionWindow(s.cluster.RetentionWindow)
		return err
	case gcRecord:
		err := s.gc.UnmarshalVT(value)
		s.scheduler.SetDroppedSpans(s.getDroppedSpans(), time.Now())
		return err
	case abandonmentRecord:
		s.abandonmentLog = &protocol.AbandonmentLog{}
		err := s.abandonmentLog.UnmarshalVT(value)
		s.abandonmentEpoch.Store(s.abandonmentLog.GetLastEpoch())
		return err
	case nodeRecord:
		record := &protocol.NodeRecord{}
		if err := record.UnmarshalVT(value); err != nil {
			return err
		}
		s.indexNode(record)
	case regionRecord:
		record := &protocol.RegionRecord{}
		if err := record.UnmarshalVT(value); err != nil {
			return err
		}
		region, _ := s.table.Insert(record.Status.Route)
		s.indexRegion(region, record)
	default:
		return fmt.Errorf("unknown record kind %d", kind)
	}
	return nil
}

// recordWriter keeps the first error, so that the commands need not check each write.
type recordWriter struct {
	batch *pebble.Batch
	err   error
}

func (w *recordWriter) put(kind recordKind, id uint64, record interface{ MarshalVT() ([]byte, error) }) {
	value, err := record.MarshalVT()
	w.err = errors.Join(w.err, err, w.batch.Set(encodeRecordKey(kind, id), value, nil))
}

// extend appends the repeated fields of suffix to a record. Pebble's default merger concatenates values, and
// the concatenation of two Protobuf messages encodes their merge.
func (w *recordWriter) extend(kind recordKind, id uint64, suffix interface{ MarshalVT() ([]byte, error) }) {
	value, err := suffix.MarshalVT()
	w.err = errors.Join(w.err, err, w.batch.Merge(encodeRecordKey(kind, id), value, nil))
}

func (w *recordWriter) delete(kind recordKind, id uint64) {
	w.err = errors.Join(w.err, w.batch.Delete(encodeRecordKey(kind, id), nil))
}

// Apply changes the in-memory state at once: the command is committed, so it may be seen.
func (s *state) Apply(batch *replication.ApplyBatch, entry replication.Command) (result any, err error) {
	command := &protocol.MetaCommand{}
	if err := command.UnmarshalVT(entry.Data); err != nil {
		return nil, fmt.Errorf("decode the meta command at index %d: %w", entry.Index, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writer = recordWriter{batch: batch.Batch}
	if result, err = s.applyCommand(command); err != nil {
		return nil, fmt.Errorf("apply the meta command at index %d: %w", entry.Index, err)
	}
	s.writer.put(clusterRecord, 0, s.cluster)
	return result, s.writer.err
}

// applyCommand returns a []any for a batch.
func (s *state) applyCommand(command *protocol.MetaCommand) (result any, err error) {
	switch kind := command.Kind.(type) {
	case *protocol.MetaCommand_Batch:
		results := make([]any, len(kind.Batch.Commands))
		for i := 0; i < len(results) && err == nil; i++ {
			results[i], err = s.applyCommand(kind.Batch.Commands[i])
		}
		return results, err
	case *protocol.MetaCommand_Heartbeat:
		result = s.applyHeartbeat(kind.Heartbeat)
	case *protocol.MetaCommand_SetClusterId:
		if s.cluster.ClusterId == 0 {
			s.cluster.ClusterId = kind.SetClusterId
		}
	case *protocol.MetaCommand_RaiseTimestampLimit:
		s.raiseTimestampLimit(kind.RaiseTimestampLimit)
		s.applyRetentionWindow(command.RetentionWindow)
	case *protocol.MetaCommand_SetRetention:
		s.applyRetention(kind.SetRetention)
	case *protocol.MetaCommand_RaiseClusterVersion:
		s.applyClusterVersion(kind.RaiseClusterVersion)
	case *protocol.MetaCommand_RaiseCatalogWatermark:
		s.raiseCatalogWatermark(kind.RaiseCatalogWatermark)
	case *protocol.MetaCommand_AllocateRegionIds:
		result = protocol.RegionID(s.cluster.LastRegionId + 1)
		s.cluster.LastRegionId += uint64(kind.AllocateRegionIds)
	case *protocol.MetaCommand_RaiseLastRegionId:
		s.cluster.LastRegionId = max(s.cluster.LastRegionId, kind.RaiseLastRegionId)
	case *protocol.MetaCommand_MarkCountersUnverified:
		s.markCountersUnverified(command.TimeMicroseconds)
	case *protocol.MetaCommand_AddClockLead:
	case *protocol.MetaCommand_Abandon:
		result = s.applyAbandonment(kind.Abandon)
	case *protocol.MetaCommand_UpdateNodes:
		s.applyNodeUpdates(kind.UpdateNodes)
	case *protocol.MetaCommand_SetStoreMode:
		result = s.applyStoreMode(kind.SetStoreMode)
	case *protocol.MetaCommand_CreateFirstRegion:
		s.applyFirstRegion(kind.CreateFirstRegion)
	case *protocol.MetaCommand_UpdateRegions:
		s.applyRegionUpdates(kind.UpdateRegions)
	case *protocol.MetaCommand_DropSpan:
		s.applyDrop(kind.DropSpan)
	case *protocol.MetaCommand_CreateSnapshot:
		result = s.applySnapshotCreation(kind.CreateSnapshot)
	case *protocol.MetaCommand_DropSnapshot:
		s.applySnapshotDrop(kind.DropSnapshot)
	case *protocol.MetaCommand_SwapHistoryHold:
		result = s.applyHoldSwap(kind.SwapHistoryHold)
	case *protocol.MetaCommand_RaiseSafePoint:
		s.applySafePoint(kind.RaiseSafePoint)
	case *protocol.MetaCommand_RaiseOutcomeHorizon:
		s.gc.OutcomeHorizon = max(s.gc.OutcomeHorizon, kind.RaiseOutcomeHorizon)
		s.writer.put(gcRecord, 0, s.gc)
	default:
		return nil, errors.New("this version does not know its kind")
	}
	return result, nil
}

func (s *state) allocateVersion() uint64 {
	s.cluster.LastVersion++
	return s.cluster.LastVersion
}

// inspect calls read with the state locked.
func (s *state) inspect(read func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	read()
}

func (*state) FinishBatch(*replication.ApplyBatch) error { return nil }

func (*state) Publish() {}

func (*state) Discard() error { return nil }

func (*state) Split(*replication.ApplyBatch, []*protocol.RegionDescriptor) ([]replication.RegionMachine, error) {
	return nil, errSingleRegion
}

func (*state) Merge(*replication.ApplyBatch, *protocol.RegionDescriptor, replication.RegionMachine) error {
	return errSingleRegion
}

func (s *state) raiseCatalogWatermark(watermark uint64) {
	s.cluster.CatalogWatermark = max(s.cluster.CatalogWatermark, watermark)
	s.catalogWatermark.Store(s.cluster.CatalogWatermark)
}
