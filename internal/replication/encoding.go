package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
)

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// appendTo encodes the envelope. Raft's own protobuf encoding uses reflection and costs several times more.
func (e *envelope) appendTo(buffer []byte) []byte {
	m := e.message
	buffer = codec.AppendUvarints(buffer, uint64(e.kind), uint64(e.regionID), encodeBool(e.isBackground), uint64(e.epoch), e.idleIndex,
		e.truncationIndex, uint64(m.GetType()), m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(),
		m.GetCommit(), m.GetRejectHint(), encodeBool(m.GetReject()))
	return codec.AppendEntries(codec.AppendBytes(buffer, m.Context), m.Entries)
}

func readEnvelope(d *codec.Decoder) envelope {
	e := envelope{
		kind:            envelopeKind(d.ReadUvarint()),
		regionID:        protocol.RegionID(d.ReadUvarint()),
		isBackground:    d.ReadUvarint() != 0,
		epoch:           protocol.Epoch(d.ReadUvarint()),
		idleIndex:       d.ReadUvarint(),
		truncationIndex: d.ReadUvarint(),
		message: newMessage(messageValues{
			messageType: raftpb.MessageType(d.ReadUvarint()),
			from:        d.ReadUvarint(),
			to:          d.ReadUvarint(),
			term:        d.ReadUvarint(),
			logTerm:     d.ReadUvarint(),
			index:       d.ReadUvarint(),
			commit:      d.ReadUvarint(),
			rejectHint:  d.ReadUvarint(),
			reject:      d.ReadUvarint() != 0,
		}),
	}
	m := e.message
	m.Context = append([]byte(nil), d.ReadBytes()...)
	m.Entries = d.ReadEntries(m.GetIndex() + 1)
	return e
}
