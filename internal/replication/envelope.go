package replication

import (
	"bytes"
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
)

// envelopeKind tells a Raft message from the notices that hosts exchange about replicas.
type envelopeKind uint8

const (
	raftMessage envelopeKind = iota
	// leaderInquiry comes from a replica without a leader, and carries its term and commit position.
	leaderInquiry
	// slowLeader wakes the followers of a leader whose disk is slow, so that they can replace it.
	slowLeader
	// replicaMissing means that the sender needs a snapshot before it can take part.
	replicaMissing
	// replicaRemoved means that the receiver is no longer a member of its region.
	replicaRemoved
	// regionMerged means that the receiver's region was merged into its left neighbor.
	regionMerged
)

// envelope is a message between two replicas of a region. A notice uses some fields of message.
type envelope struct {
	kind     envelopeKind
	regionID protocol.RegionID
	// isBackground marks a message that nobody waits for; see background.go.
	isBackground bool
	// epoch is that of the sender's descriptor.
	epoch protocol.Epoch
	// idleIndex is the log index at which a heartbeat proposes to go idle, or its response agrees to; or 0.
	idleIndex uint64
	// truncationIndex is the index through which the leader allows the log to be truncated.
	truncationIndex uint64
	message         *raftpb.Message
	// peer is the other node: the destination before sending and the source after receiving.
	// It is nil for a message from the local node.
	peer *peer
}

// messageValues holds the scalar fields of a Raft message.
type messageValues struct {
	messageType                                        raftpb.MessageType
	from, to, term, logTerm, index, commit, rejectHint uint64
	reject                                             bool
}

// newMessage allocates a message together with the targets of its pointer fields.
func newMessage(values messageValues) *raftpb.Message {
	block := &struct {
		message raftpb.Message
		values  messageValues
	}{values: values}
	m, v := &block.message, &block.values
	m.Type, m.From, m.To, m.Term, m.LogTerm = &v.messageType, &v.from, &v.to, &v.term, &v.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &v.index, &v.commit, &v.rejectHint, &v.reject
	return m
}

// newEntry allocates an entry together with the targets of its pointer fields.
func newEntry(term, index uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	block := &struct {
		entry       raftpb.Entry
		term, index uint64
		entryType   raftpb.EntryType
	}{term: term, index: index, entryType: entryType}
	entry := &block.entry
	entry.Term, entry.Index, entry.Type, entry.Data = &block.term, &block.index, &block.entryType, data
	return entry
}

// newNotice returns the envelope that answers request with a notice.
func newNotice(kind envelopeKind, request *envelope) envelope {
	message := newMessage(messageValues{from: request.message.GetTo(), to: request.message.GetFrom()})
	return envelope{kind: kind, regionID: request.regionID, message: message, peer: request.peer}
}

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
