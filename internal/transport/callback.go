package transport

import (
	"context"
	"errors"
	"fmt"
)

// Callback is a call from a handler back to the caller that it serves. It reaches a node that has no
// server, and needs no connection of its own:
//
//	response, err := Get.Call(Lookup.Offer(ctx, serve), client, address, request) // The caller.
//	answer, err := Lookup.Call(ctx, question)                                     // The handler of Get.
type Callback[Request, Response any] struct {
	endpoint
}

// NewCallback declares a callback. The name identifies it on the wire.
func NewCallback[Request, Response any, _ messagePointer[Request], _ messagePointer[Response]](name string) Callback[Request, Response] {
	return Callback[Request, Response]{newEndpoint(name, ClassDefault)}
}

// CallbackError ends a call whose caller has failed to serve a callback.
type CallbackError struct {
	Cause error
}

func (e *CallbackError) Error() string { return e.Cause.Error() }

func (e *CallbackError) Unwrap() error { return e.Cause }

type (
	offerKey  struct{}
	callerKey struct{}
)

type offeredCallback struct {
	id    methodID
	serve handler
}

func findOfferedCallback(ctx context.Context) *offeredCallback {
	offered, _ := ctx.Value(offerKey{}).(*offeredCallback)
	return offered
}

// Offer returns a context whose calls serve the callback, on their own goroutines. It replaces an
// earlier offer of any callback.
func (b Callback[Request, Response]) Offer(ctx context.Context, serve func(context.Context, *Request) (*Response, error)) context.Context {
	return context.WithValue(ctx, offerKey{}, &offeredCallback{id: b.id, serve: newHandler(endpoint{}, serve)})
}

// IsOffered reports whether ctx belongs to a handler whose caller serves a callback.
func (Callback[Request, Response]) IsOffered(ctx context.Context) bool {
	return ctx.Value(callerKey{}) != nil
}

// Call asks the caller of the handler that ctx belongs to. The callbacks of one handler run one at a
// time, and each lasts until its response or the end of the handler's own context. The handler must
// not return before they have ended.
func (b Callback[Request, Response]) Call(ctx context.Context, request *Request) (*Response, error) {
	target, isOffered := ctx.Value(callerKey{}).(*caller)
	if !isOffered {
		return nil, fmt.Errorf("%s: the caller serves no callback", b.name)
	}
	response := new(Response)
	payload, err := target.call(b.id, any(request).(message))
	if err == nil {
		err = any(response).(message).UnmarshalVT(payload)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", b.name, err)
	}
	return response, nil
}

// caller is the server's side of a call that serves callbacks.
type caller struct {
	connection *serverConnection
	callID     uint64
	// ctx is the handler's context.
	ctx context.Context
	// slot is held during a callback.
	slot chan struct{}
}

func (c *caller) call(method methodID, request message) ([]byte, error) {
	c.slot <- struct{}{}
	defer func() { <-c.slot }()
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	connection, responses := c.connection, make(chan []byte, 1)
	connection.mutex.Lock()
	connection.callbacks[c.callID] = responses
	connection.mutex.Unlock()
	defer connection.removeCallback(c.callID)
	if err := connection.queue.push(c.ctx, connection.ctx, frameHeader{kind: frameCallback, method: method, callID: c.callID}, request); err != nil {
		return nil, err
	}
	select {
	case payload := <-responses:
		return payload, nil
	case <-c.ctx.Done():
		return nil, c.ctx.Err()
	}
}

func (c *serverConnection) removeCallback(callID uint64) chan []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	responses := c.callbacks[callID]
	delete(c.callbacks, callID)
	return responses
}

// serveCallback answers request, and has the call's next frame go to results. The handler sends none
// in between, unless its context has ended, which means that the call has too.
func (c *clientConnection) serveCallback(
	ctx context.Context, callID uint64, results chan callResult, offered *offeredCallback, request callResult,
) error {
	if offered == nil || offered.id != request.method {
		return &CallbackError{Cause: errors.New("the handler has called a callback that was not offered")}
	}
	response, err := offered.serve(ctx, request.payload)
	if err != nil {
		return &CallbackError{Cause: err}
	}
	c.mutex.Lock()
	c.calls[callID] = results
	c.mutex.Unlock()
	return c.queue.push(ctx, c.ctx, frameHeader{kind: frameCallbackResponse, callID: callID}, response)
}
