package pgwire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
)

// maxBufferedParameterCount bounds the lists that a connection keeps for its next Bind.
const maxBufferedParameterCount = 64

// bufferedMessages decodes the messages of a pipeline in the input buffer. pgproto3 would copy each
// to a buffer of its own, which is in no cache with thousands of connections, and allocate the lists of each Bind.
type bufferedMessages struct {
	bind     pgproto3.Bind
	describe pgproto3.Describe
	execute  pgproto3.Execute
	sync     pgproto3.Sync
}

// decode returns a message that refers to body and is valid until the next call. It returns nil for
// other types and unusual or invalid messages, which are left to pgproto3.
func (m *bufferedMessages) decode(messageType byte, body []byte) pgproto3.FrontendMessage {
	switch {
	case messageType == 'B' && m.decodeBind(body):
		return &m.bind
	case messageType == 'D' && m.describe.Decode(body) == nil:
		return &m.describe
	case messageType == 'E' && len(body) == 5 && body[0] == 0:
		m.execute.MaxRows = binary.BigEndian.Uint32(body[1:])
		return &m.execute
	case messageType == 'S' && len(body) == 0:
		return &m.sync
	default:
		return nil
	}
}

func (m *bufferedMessages) decodeBind(body []byte) (isDecoded bool) {
	portal, body, _ := bytes.Cut(body, []byte{0})
	statement, body, _ := bytes.Cut(body, []byte{0})
	bind := &m.bind
	bind.ParameterFormatCodes, body = appendFormatCodes(bind.ParameterFormatCodes[:0], body)
	if len(body) < 2 || binary.BigEndian.Uint16(body) > maxBufferedParameterCount {
		return false
	}
	count := int(binary.BigEndian.Uint16(body))
	bind.Parameters, body = slices.Grow(bind.Parameters[:0], count)[:count], body[2:]
	for i := range bind.Parameters {
		if len(body) < 4 {
			return false
		}
		switch length, rest := int(int32(binary.BigEndian.Uint32(body))), body[4:]; {
		case length == -1:
			bind.Parameters[i], body = nil, rest
		case length >= 0 && length <= len(rest):
			bind.Parameters[i], body = rest[:length:length], rest[length:]
		default:
			return false
		}
	}
	// The portal retains this list.
	bind.ResultFormatCodes, body = appendFormatCodes([]int16{}, body)
	bind.DestinationPortal, bind.PreparedStatement = string(portal), string(statement)
	return body != nil
}

// appendFormatCodes appends the list at the start of body to codes. rest is nil if that is incomplete or too long.
func appendFormatCodes(codes []int16, body []byte) (extended []int16, rest []byte) {
	if len(body) < 2 {
		return codes, nil
	}
	count := int(binary.BigEndian.Uint16(body))
	if body = body[2:]; count > maxBufferedParameterCount || len(body) < 2*count {
		return codes, nil
	}
	codes = slices.Grow(codes, count)
	for i := range count {
		codes = append(codes, int16(binary.BigEndian.Uint16(body[2*i:])))
	}
	return codes, body[2*count:]
}
