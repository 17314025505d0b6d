package pgwire

import (
	"bufio"
	"encoding/binary"
	"io"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/admission"
)

const (
	// messageHeaderBytes is the type and the length of a message.
	messageHeaderBytes = 5
	inputBufferBytes   = 8 << 10
	// connectionBytes estimates the stack, the buffers and the session of an idle connection.
	connectionBytes = 48 << 10
	// A message above maxUnchargedMessageBytes is charged memoryPerMessageByte times, for its buffer, whose
	// size is a power of two, and for its decoded copy.
	maxUnchargedMessageBytes, memoryPerMessageByte = 16 << 10, 3
)

// messageReader gives pgproto3 one message at a time. pgproto3 allocates a message's buffer as soon as it
// has read the length, so the connection must see that length first.
type messageReader struct {
	input *bufio.Reader
	// remainingBytes of the current message have not been read.
	remainingBytes int
}

func (r *messageReader) Read(buffer []byte) (int, error) {
	if r.remainingBytes <= 0 {
		return 0, io.ErrUnexpectedEOF
	}
	count, err := r.input.Read(buffer[:min(len(buffer), r.remainingBytes)])
	r.remainingBytes -= count
	return count, err
}

// beginMessage waits for the header of the next message, and returns its type.
func (r *messageReader) beginMessage() (messageType byte, err error) {
	header, err := r.input.Peek(messageHeaderBytes)
	if err != nil {
		return 0, err
	}
	r.remainingBytes = max(1+int(binary.BigEndian.Uint32(header[1:])), messageHeaderBytes)
	return header[0], nil
}

// refusedMessage stands for a message that was skipped because the gateway has no memory for it.
type refusedMessage struct {
	pgproto3.FrontendMessage
	isQuery bool
	err     error
}

// receive returns the next message of a session, once the pool has memory for it.
func (c *connection) receive() (pgproto3.FrontendMessage, error) {
	c.messageMemory.Clear()
	messageType, err := c.messages.beginMessage()
	if err != nil {
		return nil, err
	}
	if input, size := c.messages.input, c.messages.remainingBytes; size <= input.Buffered() {
		encoded, _ := input.Peek(size) // Neither call fails for buffered bytes.
		// beginMessage rounds up an invalid length.
		if message := c.buffered.decode(messageType, encoded[messageHeaderBytes:]); message != nil && int(binary.BigEndian.Uint32(encoded[1:])) == size-1 {
			_, _ = input.Discard(size)
			return message, nil
		}
	}
	if size := c.messages.remainingBytes; size > maxUnchargedMessageBytes && size <= messageHeaderBytes+maxMessageBytes {
		demand := admission.Demand{SizeBytes: memoryPerMessageByte * int64(size), StartTime: time.Now()}
		if refusal := c.messageMemory.Reserve(c.session.Context(), demand); refusal != nil {
			_, err := c.messages.input.Discard(size)
			return &refusedMessage{isQuery: messageType == 'Q', err: refusal}, err
		}
	}
	return c.backend.Receive()
}

func (c *connection) handleRefusal(message *refusedMessage) {
	if message.isQuery && !c.runQueue(false) {
		return
	}
	if c.reportError(message.err); message.isQuery {
		c.finishExchange()
	}
}
