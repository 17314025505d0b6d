package server

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/membership"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/replication"
	"tessel/internal/storage"
	"tessel/internal/store/salvage"
)

// saveAbandonedRows returns joinErr. If that refuses an abandoned store, it first saves the rows of each replica whose
// region may have lost writes. The replicas are not open, so each start finds the same rows, and only the first saves them.
func (n *node) saveAbandonedRows(engine *storage.Engine, joinErr error) error {
	abandoned, isAbandoned := errors.AsType[*membership.AbandonedError](joinErr)
	if !isAbandoned {
		return joinErr
	}
	savedKey := []byte{storage.NodeLocalPrefix, 'a'}
	isSaved, err := storage.ReadRecord(engine, savedKey, &protocol.MetaAck{})
	if isSaved || err != nil {
		return errors.Join(joinErr, err)
	}
	rows := mvcc.NewStoreEngine(engine, nil)
	mayHaveLostWrites := func(region *protocol.RegionDescriptor) bool {
		return slices.ContainsFunc(abandoned.Log.GetAbandonments(), func(abandonment *protocol.Abandonment) bool { return abandonment.MayHaveLost(region.Span()) })
	}
	config := replication.Config{NodeID: n.description.ID(), Engine: engine, StateMachine: rows, Logger: n.config.Logger}
	err = replication.ReplayStoredReplicas(config, mayHaveLostWrites, func(region *protocol.RegionDescriptor) error {
		path, err := salvage.SaveRows(engine, rows, region)
		if err == nil {
			n.config.Logger.Warn("saved the rows of a region that has resumed without this store", "region_id", region.ID(), "path", path)
		}
		return err
	})
	if err != nil {
		return errors.Join(joinErr, fmt.Errorf("not all rows are saved, so keep the data directory: %w", err))
	}
	return errors.Join(joinErr, engine.Set(savedKey, nil, pebble.Sync))
}
