package transport

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"
)

// Class selects one of the independent connections to a node.
type Class uint8

// The connection classes.
const (
	ClassControl Class = iota // Small, urgent messages: liveness, timestamps, read barriers.
	ClassRaft                 // Log replication.
	ClassDefault              // Transactions, point reads and administration.
	ClassBulk                 // Snapshots and query fragments.
)

// ErrNotSent marks a failed call whose request certainly did not reach the server.
var ErrNotSent = errors.New("request not sent")

// message is the part of vtprotobuf's generated code that frames need.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(buffer []byte) error
}

type messagePointer[T any] interface {
	*T
	message
}

// methodID is the CRC-32 of a method's or stream's name.
type methodID uint32

type endpoint struct {
	name  string
	id    methodID
	class Class
	// nodeID is the only node that may receive the messages, or 0.
	nodeID uint64
	// isCompressed is set by WithCompression.
	isCompressed bool
	// maxDelay is how long a stream message may wait to share a write with another frame.
	maxDelay time.Duration
}

func newEndpoint(name string, class Class) endpoint {
	return endpoint{name: name, id: methodID(crc32.ChecksumIEEE([]byte(name))), class: class}
}

// Method is a unary call. Request and Response are vtprotobuf message types.
type Method[Request, Response any] struct {
	endpoint
}

// NewMethod declares a call. The name identifies it on the wire.
func NewMethod[Request, Response any, _ messagePointer[Request], _ messagePointer[Response]](
	name string, class Class,
) Method[Request, Response] {
	return Method[Request, Response]{newEndpoint(name, class)}
}

// Call sends request to the server at address and waits for its response. It does not retain request.
func (m Method[Request, Response]) Call(
	ctx context.Context, client *Client, address string, request *Request,
) (*Response, error) {
	response := new(Response)
	var payload []byte
	sent, err := m.compressMessage(any(request).(message))
	if err == nil {
		payload, err = client.call(ctx, address, m.endpoint, sent)
	}
	if err == nil {
		err = m.decodeMessage(payload, any(response).(message))
	}
	if err != nil {
		return nil, fmt.Errorf("%s to %s: %w", m.name, address, err)
	}
	return response, nil
}

// Handle registers the method's handler, which runs concurrently with other calls. It may be
// called while the server is serving; earlier calls fail with ErrNotSent.
func (m Method[Request, Response]) Handle(server *Server, handle func(context.Context, *Request) (*Response, error)) {
	server.register(m.endpoint, newHandler(m.endpoint, handle))
}

func newHandler[Request, Response any](target endpoint, handle func(context.Context, *Request) (*Response, error)) handler {
	return func(ctx context.Context, payload []byte) (message, error) {
		request := new(Request)
		if err := target.decodeMessage(payload, any(request).(message)); err != nil {
			return nil, err
		}
		response, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return target.compressMessage(any(response).(message))
	}
}

// Stream is a one-way flow of messages. Messages that arrive on one connection arrive in order;
// those in flight when it fails are lost.
type Stream[Message any] struct {
	endpoint
}

// NewStream declares a stream. The name identifies it on the wire.
func NewStream[Message any, _ messagePointer[Message]](name string, class Class) Stream[Message] {
	return Stream[Message]{newEndpoint(name, class)}
}

// Send queues message without blocking and without retaining it. It returns false if it dropped
// the message, because the peer is unreachable or the send queue is full.
func (s Stream[Message]) Send(client *Client, address string, value *Message) bool {
	return client.send(address, s.endpoint, any(value).(message))
}

// Within returns a stream whose messages leave with the next other frame of their connection, or after maxDelay.
func (s Stream[Message]) Within(maxDelay time.Duration) Stream[Message] {
	s.maxDelay = maxDelay
	return s
}

// Handle registers the stream's handler. The handler runs on the connection's reader, so it must not block.
func (s Stream[Message]) Handle(server *Server, handle func(*Message)) {
	s.register(server, func(_ context.Context, value *Message) { handle(value) })
}

func (s Stream[Message]) register(server *Server, handle func(context.Context, *Message)) {
	server.register(s.endpoint, func(ctx context.Context, payload []byte) (message, error) {
		value := new(Message)
		if err := any(value).(message).UnmarshalVT(payload); err != nil {
			return nil, err
		}
		handle(ctx, value)
		return nil, nil
	})
}
