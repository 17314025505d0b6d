package replication

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/layout"
	"tessel/internal/storage"
)

// mergedTombstone is the lowest allowed replica ID of a region that no longer exists.
const mergedTombstone = protocol.ReplicaID(math.MaxUint64)

// tombstone records that a replica was removed from this node.
type tombstone struct {
	// minReplicaID is the lowest replica ID that may be created.
	minReplicaID protocol.ReplicaID
	// timeline is that of the replica's last epoch.
	timeline uint64
}

func (r *Replica) newTombstone(minReplicaID protocol.ReplicaID) tombstone {
	return tombstone{minReplicaID, getTimeline(r.Region().Epoch)}
}

// getMinReplicaID returns 0 for an epoch of a later timeline, which may have lost the removal.
func (t tombstone) getMinReplicaID(epoch uint64) protocol.ReplicaID {
	if getTimeline(epoch) > t.timeline {
		return 0
	}
	return t.minReplicaID
}

func putTombstone(batch *pebble.Batch, regionID protocol.RegionID, t tombstone) {
	value := binary.AppendUvarint(binary.BigEndian.AppendUint64(nil, uint64(t.minReplicaID)), t.timeline)
	mustSucceed(batch.Set(layout.AppendRegionKey(nil, layout.TombstoneTag, regionID), value, nil), "write a tombstone")
}

func readTombstones(engine *storage.Engine) (map[protocol.RegionID]tombstone, error) {
	tombstones := make(map[protocol.RegionID]tombstone)
	err := storage.ScanSpan(engine.DB, keys.PrefixSpan([]byte{layout.HostPrefix, layout.TombstoneTag}), func(key, value []byte) error {
		timeline, _ := binary.Uvarint(value[8:]) // Format version 2 has none, which gives 0.
		tombstones[protocol.RegionID(binary.BigEndian.Uint64(key[2:]))] = tombstone{protocol.ReplicaID(binary.BigEndian.Uint64(value)), timeline}
		return nil
	})
	return tombstones, err
}
