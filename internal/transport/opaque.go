package transport

import (
	"context"
	"fmt"
)

// Payload is an encoded request or response.
type Payload []byte

// SizeVT is part of the interface of a message.
func (p *Payload) SizeVT() int { return len(*p) }

// MarshalToSizedBufferVT is part of the interface of a message.
func (p *Payload) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, *p), nil }

// UnmarshalVT is part of the interface of a message. It retains buffer.
func (p *Payload) UnmarshalVT(buffer []byte) error {
	*p = buffer
	return nil
}

// NewOpaqueMethod returns the method with an ID from EncodeRequest, for a node that forwards a call without decoding it.
func NewOpaqueMethod(id uint32, class Class) Method[Payload, Payload] {
	return Method[Payload, Payload]{endpoint{name: fmt.Sprintf("method %d", id), id: methodID(id), class: class}}
}

// GetName returns the name that NewMethod has received.
func (m Method[Request, Response]) GetName() string { return m.name }

// GetClass returns the class of the method's connections.
func (m Method[Request, Response]) GetClass() Class { return m.class }

// EncodeRequest returns what another node needs to make the call.
func (m Method[Request, Response]) EncodeRequest(request *Request) (id uint32, payload Payload, err error) {
	payload, err = encodePayload(any(request).(message))
	return m.GetID(), payload, err
}

func encodePayload(value message) (Payload, error) {
	payload := make(Payload, value.SizeVT())
	_, err := value.MarshalToSizedBufferVT(payload)
	return payload, err
}

// ServeOpaque has handle answer a request from EncodeRequest, and returns the input of DecodeResponse.
func (m Method[Request, Response]) ServeOpaque(ctx context.Context, request Payload, handle func(context.Context, *Request) (*Response, error)) (*Payload, error) {
	response, err := newHandler(m.endpoint, handle)(ctx, request)
	if err != nil {
		return nil, err
	}
	payload, err := encodePayload(response)
	return &payload, err
}

// NewOpaqueStream is NewOpaqueMethod for an ID from EncodeMessage.
func NewOpaqueStream(id uint32) Stream[Payload] {
	return Stream[Payload](NewOpaqueMethod(id, ClassDefault))
}

// EncodeMessage returns what another node needs to send value.
func (s Stream[Message]) EncodeMessage(value *Message) (id uint32, payload Payload, err error) {
	return Method[Message, Message](s).EncodeRequest(value)
}

// DecodeResponse decodes the response that another node has received.
func (m Method[Request, Response]) DecodeResponse(payload Payload) (*Response, error) {
	response := new(Response)
	if err := any(response).(message).UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("%s: %w", m.name, err)
	}
	return response, nil
}
