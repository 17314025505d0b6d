package changefeed

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"

	"tessel/internal/changefeed/slot"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/types"
)

// This file encodes version 1 of PostgreSQL's logical replication messages. pglogrepl only decodes them.

// The markers of tuples.
const (
	newTuple, keyTuple, oldTuple = 'N', 'K', 'O'
)

// appendTime appends the microseconds since 2000.
func appendTime(buffer []byte, t time.Time) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(types.TimestampFromTime(t)))
}

func appendString(buffer []byte, text string) []byte { return append(append(buffer, text...), 0) }

func appendBegin(buffer []byte, commitTS protocol.Timestamp) []byte {
	// The transaction ID comes from the commit's time. The IDs below firstTransactionID have special meanings.
	const firstTransactionID = 3
	buffer = appendTime(binary.BigEndian.AppendUint64(append(buffer, byte(pglogrepl.MessageTypeBegin)), uint64(commitTS)), commitTS.Time())
	return binary.BigEndian.AppendUint32(buffer, max(uint32(commitTS.Time().UnixMicro()), firstTransactionID))
}

func appendCommit(buffer []byte, commitTS protocol.Timestamp) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(pglogrepl.MessageTypeCommit), 0), uint64(commitTS))
	return appendTime(binary.BigEndian.AppendUint64(buffer, uint64(slot.ToLSN(commitTS))), commitTS.Time())
}

func appendTruncate(buffer []byte, tables []*table) []byte {
	buffer = append(binary.BigEndian.AppendUint32(append(buffer, byte(pglogrepl.MessageTypeTruncate)), uint32(len(tables))), 0)
	for _, truncated := range tables {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(truncated.GetOID()))
	}
	return buffer
}

func (t *table) appendHeader(buffer []byte, messageType pglogrepl.MessageType) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(messageType)), uint32(t.GetOID()))
}

func (t *table) isIdentity(ordinal int) bool {
	return t.identityOrdinals == nil || slices.Contains(t.identityOrdinals, ordinal)
}

// encodeRelation gives a column with a domain its base type, and one with an enum the type's OID in pg_type.
func encodeRelation(snapshot *catalog.Snapshot, t *table) []byte {
	identityCode := byte('d')
	if t.identityOrdinals == nil {
		identityCode = 'f'
	}
	buffer := append(appendString(appendString(t.appendHeader(nil, pglogrepl.MessageTypeRelation), t.Schema), t.Name), identityCode)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(t.ordinals)))
	for _, ordinal := range t.ordinals {
		column, flags := t.Table.Columns[ordinal], byte(0)
		if t.isIdentity(ordinal) {
			flags = 1
		}
		buffer = binary.BigEndian.AppendUint32(appendString(append(buffer, flags), column.Name), uint32(snapshot.GetTypeOID(column.Type)))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(column.Type.Typmod()))
	}
	return buffer
}

// valueFormat is the representation of the values in tuples.
type valueFormat struct {
	isBinary bool
	zone     *time.Location
}

// appendTuple sends NULL for the columns of a keyTuple that are not in the replica identity.
func (f valueFormat) appendTuple(buffer []byte, marker byte, t *table, row []types.Datum) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, marker), uint16(len(t.ordinals)))
	for _, ordinal := range t.ordinals {
		if row[ordinal].IsNull() || marker == keyTuple && !t.isIdentity(ordinal) {
			buffer = append(buffer, pglogrepl.TupleDataTypeNull)
			continue
		}
		start := len(buffer) + 5
		if valueType := t.Table.Columns[ordinal].Type; f.isBinary {
			buffer = types.AppendBinary(append(buffer, pglogrepl.TupleDataTypeBinary, 0, 0, 0, 0), valueType, row[ordinal])
		} else {
			buffer = types.AppendText(append(buffer, pglogrepl.TupleDataTypeText, 0, 0, 0, 0), valueType, row[ordinal], f.zone)
		}
		binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	}
	return buffer
}

func (f valueFormat) appendIdentity(buffer []byte, t *table, row []types.Datum) []byte {
	if t.identityOrdinals == nil {
		return f.appendTuple(buffer, oldTuple, t, row)
	}
	return f.appendTuple(buffer, keyTuple, t, row)
}

// appendChange appends an insert if previous is nil, a delete if row is nil, and otherwise an update.
func (f valueFormat) appendChange(buffer []byte, t *table, previous, row []types.Datum, mayChangeIdentity bool) []byte {
	switch {
	case previous == nil:
		buffer = t.appendHeader(buffer, pglogrepl.MessageTypeInsert)
	case row == nil:
		return f.appendIdentity(t.appendHeader(buffer, pglogrepl.MessageTypeDelete), t, previous)
	case mayChangeIdentity || t.identityOrdinals == nil:
		buffer = f.appendIdentity(t.appendHeader(buffer, pglogrepl.MessageTypeUpdate), t, previous)
	default:
		buffer = t.appendHeader(buffer, pglogrepl.MessageTypeUpdate)
	}
	return f.appendTuple(buffer, newTuple, t, row)
}
