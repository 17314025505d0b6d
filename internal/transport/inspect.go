package transport

import (
	"bytes"
	"encoding/binary"
)

// FindRequests returns the method's requests in the bytes of one Write to a dialed connection,
// which holds whole frames. It lets a Network inject a fault at a chosen message.
func (m Method[Request, Response]) FindRequests(written []byte) (requests []*Request) {
	for reader := newFrameReader(bytes.NewReader(written), responseBufferSize); ; {
		header, payload, err := reader.readFrame()
		if err != nil {
			return requests
		}
		if request := new(Request); header.kind.isRequest() && header.method == m.id && any(request).(message).UnmarshalVT(payload) == nil {
			requests = append(requests, request)
		}
	}
}

// GetID returns the ID that EncodeRequest gives the method's requests.
func (m Method[Request, Response]) GetID() uint32 { return uint32(m.id) }

// Frame is one encoded message of a dialed connection.
type Frame []byte

// SplitFrames returns the frames in the bytes of one Write to a dialed connection, or nil if that
// is the handshake. It lets a Network reorder, duplicate and drop messages.
func SplitFrames(written []byte) (frames []Frame) {
	for len(written) >= frameHeaderSize {
		size := frameHeaderSize + int(binary.LittleEndian.Uint32(written))
		if size > len(written) {
			return nil
		}
		frames, written = append(frames, written[:size]), written[size:]
	}
	return frames
}

// IsStreamMessage reports whether the frame belongs to a Stream.
func (f Frame) IsStreamMessage() bool { return frameKind(f[frameKindOffset]) == frameStream }

// DuplicateRequest returns a second call with the request in frame, whose response the client
// discards. It returns nil if frame is not a request of the method.
func (m Method[Request, Response]) DuplicateRequest(frame Frame) Frame {
	if frameKind(frame[frameKindOffset]) != frameRequest || methodID(binary.LittleEndian.Uint32(frame[frameMethodOffset:])) != m.id {
		return nil
	}
	duplicate := bytes.Clone(frame)
	binary.LittleEndian.PutUint64(duplicate[frameCallIDOffset:], ^binary.LittleEndian.Uint64(frame[frameCallIDOffset:]))
	return duplicate
}
