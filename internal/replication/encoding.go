package replication

import (
	"bytes"
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
)

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// appendTo encodes the envelope. Raft's own protobuf encoding uses reflection and costs several times more.
func (e *envelope) appendTo(buffer []byte) []byte {
	m := e.message
	buffer = appendUvarints(buffer, uint64(e.kind), uint64(e.regionID), encodeBool(e.isBackground), uint64(e.epoch), e.idleIndex,
		e.truncationIndex, uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(),
		m.GetCommit(), m.GetRejectHint(), encodeBool(m.GetReject()))
	return appendEntries(appendBytes(buffer, m.Context), m.Entries)
}

// appendEntries encodes consecutive entries without their indexes.
func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(entries)))
	for _, entry := range entries {
		buffer = appendBytes(appendUvarints(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return buffer
}

var errTruncatedInput = errors.New("input ends inside a value")

// decoder reads varints and byte strings. After an error, it has no input and returns zero values.
type decoder struct {
	input []byte
	err   error
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.input)
	if length <= 0 {
		d.input, d.err = nil, errTruncatedInput
		return 0
	}
	d.input = d.input[length:]
	return value
}

// readBytes returns a part of the input.
func (d *decoder) readBytes() []byte {
	length := d.readUvarint()
	if length > uint64(len(d.input)) {
		d.input, d.err = nil, errTruncatedInput
		return nil
	}
	value := d.input[:length:length]
	d.input = d.input[length:]
	return value
}

func (d *decoder) readEnvelope() envelope {
	e := envelope{
		kind:            envelopeKind(d.readUvarint()),
		regionID:        protocol.RegionID(d.readUvarint()),
		isBackground:    d.readUvarint() != 0,
		epoch:           protocol.Epoch(d.readUvarint()),
		idleIndex:       d.readUvarint(),
		truncationIndex: d.readUvarint(),
		message: newMessage(messageValues{
			messageType: raftpb.MessageType(d.readUvarint()),
			from:        d.readUvarint(),
			to:          d.readUvarint(),
			term:        d.readUvarint(),
			logTerm:     d.readUvarint(),
			index:       d.readUvarint(),
			commit:      d.readUvarint(),
			rejectHint:  d.readUvarint(),
			reject:      d.readUvarint() != 0,
		}),
	}
	m := e.message
	m.Context = append([]byte(nil), d.readBytes()...)
	m.Entries = d.readEntries(m.GetIndex() + 1)
	return e
}

func (d *decoder) readEntries(firstIndex uint64) (entries []*raftpb.Entry) {
	for count := d.readUvarint(); count > 0 && d.err == nil; count-- {
		term, entryType := d.readUvarint(), raftpb.EntryType(d.readUvarint())
		// The data is copied, because the state machine may retain it long after the rest of the input.
		entries = append(entries, newEntry(term, firstIndex+uint64(len(entries)), entryType, bytes.Clone(d.readBytes())))
	}
	return entries
}
