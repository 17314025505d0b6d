package system

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/transport"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// maxPresplitRegionCount keeps the keys of one call within a message.
const maxPresplitRegionCount = 2_000_000

// splitAt starts a region at one key. Its arguments are the table and leading primary key values.
func splitAt(state State, arguments []types.Datum) error {
	arrays := []types.Datum{arguments[0]}
	for _, value := range arguments[1:] {
		arrays = append(arrays, types.NewArray([]types.Datum{value}))
	}
	return splitAtKeys(state, arrays)
}

// splitAtKeys starts a region at each of many keys. Its arguments are the table and one text array for each leading primary key column.
func splitAtKeys(state State, arguments []types.Datum) error {
	relation, err := resolveTable(state, arguments[0].Text())
	if err != nil {
		return err
	}
	table, arrays := relation.Table, make([][]types.Datum, len(arguments)-1)
	for i := range arrays {
		arrays[i] = arguments[i+1].Elements()
	}
	if len(arrays) > len(table.PrimaryKey) {
		return sqlerror.New(sqlerror.InvalidParameterValue, "%d key values are given, but the primary key of %q has %d columns",
			len(arrays), table.Name, len(table.PrimaryKey))
	}
	keyCount := len(arrays[0])
	if keyCount > maxPresplitRegionCount || slices.ContainsFunc(arrays, func(array []types.Datum) bool {
		return len(array) != keyCount || slices.ContainsFunc(array, types.Datum.IsNull)
	}) {
		return sqlerror.New(sqlerror.InvalidParameterValue,
			"the arrays of key values must have the same length, of at most %d, and no NULL", maxPresplitRegionCount)
	}
	splitKeys, keyValues := make([]keys.Key, keyCount), make([]types.Datum, len(arrays))
	totalBytes := 0
	for keyIndex := range splitKeys {
		for i, array := range arrays {
			columnType := table.Columns[table.PrimaryKey[i]].Type
			if keyValues[i], err = state.Settings().GetInputSettings(nil).ParseText(columnType, array[keyIndex].Text()); err != nil {
				return err
			}
		}
		splitKeys[keyIndex] = relation.Codec().AppendKeyPrefix(nil, keyValues)
		if sizeBytes := len(splitKeys[keyIndex]); sizeBytes > txn.MaxKeyBytes {
			return &txn.TooLargeError{Subject: "key", SizeBytes: sizeBytes, LimitBytes: txn.MaxKeyBytes}
		}
		if totalBytes += len(splitKeys[keyIndex]); totalBytes > transport.MaxMessageSize/4 {
			return &txn.TooLargeError{Subject: "list of keys", SizeBytes: totalBytes, LimitBytes: transport.MaxMessageSize / 4}
		}
	}
	return splitTable(state, relation, splitKeys)
}

// presplitTable cuts the range [low, high) of the first primary key column into regions of equal
// width. Its arguments are the table, the region count, low and high.
func presplitTable(state State, arguments []types.Datum) error {
	relation, err := resolveTable(state, arguments[0].Text())
	if err != nil {
		return err
	}
	regionCount, column := arguments[1].Int(), relation.Table.Columns[relation.Table.PrimaryKey[0]]
	if len(arguments) != 4 || regionCount < 1 || regionCount > maxPresplitRegionCount {
		return sqlerror.New(sqlerror.InvalidParameterValue,
			"expected a table, a region count from 1 to %d, and the low and high values of column %q", maxPresplitRegionCount, column.Name)
	}
	toPosition, toDatum, err := findKeyScale(column.Type)
	if err != nil {
		return err
	}
	var bounds [2]uint64
	for i, argument := range arguments[2:] {
		value, err := state.Settings().GetInputSettings(nil).ParseText(column.Type, argument.Text())
		if err != nil {
			return err
		}
		bounds[i] = toPosition(value)
	}
	if bounds[0] >= bounds[1] {
		return sqlerror.New(sqlerror.InvalidParameterValue, "the low value of column %q must be below the high value", column.Name)
	}
	splitKeys := make([]keys.Key, regionCount)
	for i := range splitKeys {
		high, low := bits.Mul64(bounds[1]-bounds[0], uint64(i))
		offset, _ := bits.Div64(high, low, uint64(regionCount))
		splitKeys[i] = relation.Codec().AppendKeyPrefix(nil, []types.Datum{toDatum(bounds[0] + offset)})
	}
	return splitTable(state, relation, splitKeys)
}

// splitTable starts a region at each of splitKeys, which are those of relation, in each of its row spans.
func splitTable(state State, relation *catalog.Relation, splitKeys []keys.Key) error {
	spans := listRowSpans(state, relation)
	if len(spans)*len(splitKeys) > maxPresplitRegionCount {
		return sqlerror.New(sqlerror.InvalidParameterValue, "%d keys in each of %d partitions exceed %d regions", len(splitKeys), len(spans), maxPresplitRegionCount)
	}
	for _, span := range spans {
		ownKeys := make([]keys.Key, len(splitKeys))
		for i, key := range splitKeys {
			ownKeys[i] = slices.Concat(span.Start, key[keys.TablePrefixLength:])
		}
		if err := state.Cluster().Meta.SplitAt(state.Context(), ownKeys...); err != nil {
			return err
		}
	}
	return nil
}

// listRowSpans returns the span of the table relation, or that of each of its partitions.
func listRowSpans(state State, relation *catalog.Relation) (spans []keys.Span) {
	for _, table := range state.Snapshot().AddPartitions([]*catalog.Relation{relation}) {
		if !table.IsPartitioned() {
			spans = append(spans, keys.TableSpan(table.Table.ID))
		}
	}
	return spans
}

// findKeyScale returns an order-preserving map from the values of a type to integers, and its inverse.
func findKeyScale(keyType types.Type) (toPosition func(types.Datum) uint64, toDatum func(uint64) types.Datum, err error) {
	const signBit = 1 << 63
	switch {
	case keyType.Class() == types.ClassInt:
		return func(value types.Datum) uint64 { return uint64(value.Int()) ^ signBit },
			func(position uint64) types.Datum { return types.NewInt(int64(position ^ signBit)) }, nil
	case keyType == types.UUID:
		return func(value types.Datum) uint64 { return binary.BigEndian.Uint64([]byte(value.Text())) },
			func(position uint64) types.Datum {
				return types.NewString(string(append(binary.BigEndian.AppendUint64(nil, position), make([]byte, 8)...)))
			}, nil
	default:
		return nil, nil, sqlerror.New(sqlerror.FeatureNotSupported, "tessel.presplit on a key column of type %s is not supported", keyType).
			WithHint("Use tessel.split_at_keys.")
	}
}
