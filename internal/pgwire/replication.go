package pgwire

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/changefeed"
	"tessel/internal/sqlerror"
)

var errCopyDone = errors.New("the client has ended the stream")

// handleReplicationCommand reports whether text is a command of the replication protocol, and then runs it.
func (c *connection) handleReplicationCommand(text string) bool {
	command, err := changefeed.ParseCommand(text)
	if command == nil && err == nil {
		return false
	}
	defer c.finishExchange()
	if err != nil {
		c.reportError(err)
		return true
	}
	c.reader.startWatching()
	isStreamed := false
	result, err := c.session.NewSender().Run(command, text, func(ctx context.Context, stream *changefeed.Stream) error {
		isStreamed = true
		return c.serveStream(ctx, stream)
	})
	switch {
	case err != nil && isStreamed:
		c.fatalError = err // The client may be in the middle of a message.
	case err != nil:
		c.reportError(err)
	default:
		if result.Columns != nil {
			c.output.send(describeRows(result.Columns, nil))
			c.output.send(&pgproto3.DataRow{Values: result.Values})
		}
		c.output.send(&pgproto3.CommandComplete{CommandTag: []byte(result.Tag)})
	}
	return true
}

// serveStream returns nil if the client has ended the stream with CopyDone.
func (c *connection) serveStream(ctx context.Context, stream *changefeed.Stream) error {
	c.reader.stopWatching()
	c.output.send(&pgproto3.CopyBothResponse{})
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// SetDeadline fails only on a closed socket, whose reads and writes fail too.
	silence := time.AfterFunc(changefeed.ClientTimeout, func() {
		cancel(sqlerror.New(sqlerror.AdminShutdown, "terminating the replication stream: the client has sent nothing for %s", changefeed.ClientTimeout))
		_ = c.socket.SetWriteDeadline(time.Now().Add(fatalWriteTimeout))
	})
	defer silence.Stop()
	isReceived := make(chan struct{})
	go func() {
		defer close(isReceived)
		cancel(c.receiveFeedback(stream, silence))
	}()
	err := stream.Run(ctx, &streamOutput{connection: c})
	if !errors.Is(err, errCopyDone) {
		_ = c.socket.SetReadDeadline(time.Now())
	}
	if <-isReceived; !errors.Is(err, errCopyDone) {
		return err
	}
	c.output.send(&pgproto3.CopyDone{})
	c.output.send(&pgproto3.CommandComplete{CommandTag: []byte("COPY 0")})
	return nil
}

// receiveFeedback returns the reason for which the client's half of the stream has ended.
func (c *connection) receiveFeedback(stream *changefeed.Stream, silence *time.Timer) error {
	for c.reader.idleTimeout = 0; ; silence.Reset(changefeed.ClientTimeout) {
		message, err := c.receive()
		if errors.Is(err, os.ErrDeadlineExceeded) && c.isTerminated() {
			return context.Cause(c.session.Context())
		} else if err != nil {
			return convertReceiveError(err)
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			if err := stream.HandleFeedback(message.Data); err != nil {
				return err
			}
		case *pgproto3.CopyDone:
			return errCopyDone
		case *pgproto3.Terminate:
			return sqlerror.New(sqlerror.ConnectionFailure, "the client has closed the connection")
		default:
			return sqlerror.New(sqlerror.ProtocolViolation, "unexpected message %T in a replication stream", message)
		}
	}
}

// streamOutput is a changefeed.Output. A gateway that shuts down ends it, because its client can resume on another.
type streamOutput struct {
	*connection
	message pgproto3.CopyData
}

func (o *streamOutput) Send(payload []byte) error {
	o.message.Data = payload
	if o.output.send(&o.message); o.output.isFull() {
		return o.Flush()
	}
	return nil
}

func (o *streamOutput) Flush() error {
	if o.server.isDraining.Load() {
		return newShutdownError()
	}
	o.output.writeBuffer, o.output.tail = o.output.tail, o.output.writeBuffer
	o.output.write()
	return o.output.err
}
