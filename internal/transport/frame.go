package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"tessel/internal/clusterversion"
)

// MaxMessageSize is the largest encoded message, in bytes.
const MaxMessageSize = 256 << 20

// handshake opens every connection. Its last byte is the newest cluster version of the sender's binary.
const handshake = "tessel\x00" + string(rune(clusterversion.Newest))

var errWireVersion = errors.New("incompatible wire format")

const (
	frameKindOffset, frameMethodOffset, frameCallIDOffset = 4, 5, 9
	frameClusterIDOffset, frameNodeIDOffset               = 17, 25

	frameHeaderSize = 33
	// Most responses are small, and a gateway has connections to thousands of stores.
	requestBufferSize, responseBufferSize = 32 << 10, 4 << 10
)

type frameKind uint8

const (
	frameRequest frameKind = iota + 1
	frameResponse
	frameError     // The payload is the ErrorCode and the text of the handler's error.
	frameUnhandled // The server has no handler for the method.
	frameCancel
	frameStream
	framePing
	framePong
	frameRequestWithCallback // A request whose caller serves a callback.
	frameCallback            // From the handler of a call to its caller.
	frameCallbackResponse
	frameRefused // The request was for another cluster or node.
)

func (k frameKind) isRequest() bool { return k == frameRequest || k == frameRequestWithCallback }

// frameHeader follows the payload's length, in little-endian byte order.
type frameHeader struct {
	kind   frameKind
	method methodID
	callID uint64
	// clusterID is the sender's, and nodeID the intended receiver's. Either may be 0.
	clusterID, nodeID uint64
}

// textPayload is a payload of plain text. The empty value is a frame without a payload.
type textPayload string

func (p textPayload) SizeVT() int { return len(p) }

func (p textPayload) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, p), nil }

type encoder interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func appendFrame(buffer []byte, header frameHeader, payload encoder, payloadSize int) ([]byte, error) {
	frame := slices.Grow(buffer, frameHeaderSize+payloadSize)
	frame = binary.LittleEndian.AppendUint32(frame, uint32(payloadSize))
	frame = append(frame, byte(header.kind))
	frame = binary.LittleEndian.AppendUint32(frame, uint32(header.method))
	frame = binary.LittleEndian.AppendUint64(frame, header.callID)
	frame = binary.LittleEndian.AppendUint64(frame, header.clusterID)
	frame = binary.LittleEndian.AppendUint64(frame, header.nodeID)
	end := len(frame) + payloadSize
	if _, err := payload.MarshalToSizedBufferVT(frame[len(frame):end]); err != nil {
		return buffer, err
	}
	return frame[:end], nil
}

type frameReader struct {
	input *bufio.Reader
	// buffer backs the payloads that readFrame lends out.
	buffer []byte
}

func newFrameReader(input io.Reader, bufferSize int) *frameReader {
	return &frameReader{input: bufio.NewReaderSize(input, bufferSize)}
}

func (r *frameReader) readHandshake(conn net.Conn) error {
	var received [len(handshake)]byte
	if _, err := io.ReadFull(r.input, received[:]); err != nil {
		return err
	}
	if last := len(handshake) - 1; string(received[:last]) != handshake[:last] {
		return fmt.Errorf("handshake %q from %s is not the expected %q", received, conn.RemoteAddr(), handshake)
	} else if !clusterversion.IsCompatible(clusterversion.Version(received[last])) {
		return fmt.Errorf("%w: %s uses version %d, and this binary version %d", errWireVersion, conn.RemoteAddr(), received[last], handshake[last])
	}
	return nil
}

// readFrame returns the next frame. The payload of a stream frame is valid until the next call;
// other payloads belong to the caller.
func (r *frameReader) readFrame() (frameHeader, []byte, error) {
	encoded, err := r.input.Peek(frameHeaderSize)
	if err != nil {
		return frameHeader{}, nil, err
	}
	size := int(binary.LittleEndian.Uint32(encoded))
	header := frameHeader{
		kind:      frameKind(encoded[frameKindOffset]),
		method:    methodID(binary.LittleEndian.Uint32(encoded[frameMethodOffset:])),
		callID:    binary.LittleEndian.Uint64(encoded[frameCallIDOffset:]),
		clusterID: binary.LittleEndian.Uint64(encoded[frameClusterIDOffset:]),
		nodeID:    binary.LittleEndian.Uint64(encoded[frameNodeIDOffset:]),
	}
	if size > MaxMessageSize {
		return header, nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, MaxMessageSize)
	}
	if _, err := r.input.Discard(frameHeaderSize); err != nil {
		return header, nil, err
	}
	var payload []byte
	if header.kind == frameStream && size <= retainedBufferSize {
		r.buffer = slices.Grow(r.buffer[:0], size)
		payload = r.buffer[:size]
	} else {
		payload = make([]byte, size)
	}
	_, err = io.ReadFull(r.input, payload)
	return header, payload, err
}
