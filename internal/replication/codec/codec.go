// Package codec is the varint encoding that Raft messages, commands, journal records and snapshots share.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

// AppendUvarints appends each value.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends value after its length.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendEntries encodes consecutive entries without their indexes.
func AppendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(entries)))
	for _, entry := range entries {
		buffer = AppendBytes(AppendUvarints(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.Data)
	}
	return buffer
}

var errTruncatedInput = errors.New("input ends inside a value")

// Decoder reads varints and byte strings. After an error, it has no input and returns zero values.
type Decoder struct {
	Input []byte
	Err   error
}

// ReadUvarint reads one value of AppendUvarints.
func (d *Decoder) ReadUvarint() uint64 {
	value, length := binary.Uvarint(d.Input)
	if length <= 0 {
		d.Input, d.Err = nil, errTruncatedInput
		return 0
	}
	d.Input = d.Input[length:]
	return value
}

// ReadBytes returns a part of the input.
func (d *Decoder) ReadBytes() []byte {
	length := d.ReadUvarint()
	if length > uint64(len(d.Input)) {
		d.Input, d.Err = nil, errTruncatedInput
		return nil
	}
	value := d.Input[:length:length]
	d.Input = d.Input[length:]
	return value
}

// ReadEntries reads the result of AppendEntries.
func (d *Decoder) ReadEntries(firstIndex uint64) (entries []*raftpb.Entry) {
	for count := d.ReadUvarint(); count > 0 && d.Err == nil; count-- {
		term, entryType := d.ReadUvarint(), raftpb.EntryType(d.ReadUvarint())
		// The data is copied, because the state machine may retain it long after the rest of the input.
		entries = append(entries, NewEntry(term, firstIndex+uint64(len(entries)), entryType, bytes.Clone(d.ReadBytes())))
	}
	return entries
}

// NewEntry allocates an entry together with the targets of its pointer fields.
func NewEntry(term, index uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	block := &struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}{term: term, index: index, entryType: entryType}
	entry := &block.entry
	entry.Term, entry.Index, entry.Type, entry.Data = &block.term, &block.index, &block.entryType, data
	return entry
}
