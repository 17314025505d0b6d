package catalog

import (
	"context"
	"maps"
	"slices"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/txn"
)

// The statistics of all tables can exceed a gateway's memory. So they are no part of an Image, and pass through a backup and a restore as single rows.

// encodedCBOR is a value that is neither decoded nor copied. It refers to the decoder's input.
type encodedCBOR []byte

// MarshalCBOR implements cbor.Marshaler.
func (e encodedCBOR) MarshalCBOR() ([]byte, error) { return e, nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (e *encodedCBOR) UnmarshalCBOR(encoded []byte) error {
	*e = encoded
	return nil
}

// GetStatisticsSpan returns the keys of the statistics of all tables.
func GetStatisticsSpan() keys.Span { return keys.TableSpan(statisticsTableID) }

// ReadStatistics calls visit with the stored statistics that reader sees for each table of image.
func ReadStatistics(ctx context.Context, reader *txn.Transaction, image *Image, visit func(txn.Row) error) error {
	for _, relation := range image.Relations {
		if relation.Table == nil {
			continue
		}
		key := newSystemKey(statisticsTableID, relation.Table.ID)
		value, err := reader.Get(ctx, key)
		if err == nil && value != nil {
			err = visit(txn.Row{Key: key, Value: value})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VisitInlineStatistics is ReadStatistics for those that releases up to 0.5.1 have stored in the image itself.
func (i *Image) VisitInlineStatistics(visit func(txn.Row) error) error {
	for _, id := range slices.Sorted(maps.Keys(i.Statistics)) {
		if err := visit(txn.Row{Key: newSystemKey(statisticsTableID, id), Value: append([]byte{formatVersion}, i.Statistics[id]...)}); err != nil {
			return err
		}
	}
	return nil
}

// HasStatisticsKey reports whether a key of GetStatisticsSpan is that of one of the image's tables.
func (r *Restoration) HasStatisticsKey(key keys.Key) bool { return r.storageIDs[getSystemKeyID(key)] }

// WriteStatistics commits rows with such keys. It precedes Publish. If the restore fails, they are deleted with its rows.
func (r *Restoration) WriteStatistics(ctx context.Context, rows []txn.Row) error {
	return r.WriteRows(ctx, func(transaction *txn.Transaction) error {
		for _, row := range rows {
			var stored struct {
				SampleTS  protocol.Timestamp
				SizeBytes uint64
				Table     encodedCBOR
			}
			if err := decodeValue(row.Value, &stored); err != nil {
				return err
			}
			// The timestamps of another cluster are not ordered with this one's.
			stored.SampleTS = transaction.ReadTS()
			if err := writeStatistics(transaction, r.newIDs[getSystemKeyID(row.Key)], stored.SampleTS, stored); err != nil {
				return err
			}
		}
		return nil
	})
}
