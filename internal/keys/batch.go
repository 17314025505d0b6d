package keys

import (
	"encoding/binary"
	"slices"
)

// The primary key of a batch is a row's key, batchMarker, the ID of the batch's gateway and its start_ts.
const batchMarker, batchSuffixLength = 0xff, 17

// AppendBatchSuffix returns the primary key of a batch: a key next to rowKey that no row has.
func AppendBatchSuffix(rowKey Key, gatewayID, startTS uint64) Key {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(slices.Clip(rowKey), batchMarker), gatewayID), startTS)
}

// IsBatchKey reports whether primaryKey is that of the batch at startTS.
func IsBatchKey(primaryKey Key, startTS uint64) bool {
	suffix := primaryKey[max(len(primaryKey)-batchSuffixLength, 0):]
	return len(suffix) == batchSuffixLength && suffix[0] == batchMarker && binary.BigEndian.Uint64(suffix[9:]) == startTS
}

// DecodeBatchGateway returns the gateway that primaryKey names, or 0 if it is not that of the batch at startTS.
func DecodeBatchGateway(primaryKey Key, startTS uint64) (gatewayID uint64) {
	if !IsBatchKey(primaryKey, startTS) {
		return 0
	}
	return binary.BigEndian.Uint64(primaryKey[len(primaryKey)-batchSuffixLength+1:])
}
