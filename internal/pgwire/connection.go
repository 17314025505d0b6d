package pgwire

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/admission"
	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
)

// fatalWriteTimeout bounds the attempt to tell a client why its connection ends.
const fatalWriteTimeout = time.Second

// connection is the protocol state of one client.
type connection struct {
	server   *Server
	socket   net.Conn
	reader   *socketReader
	messages messageReader
	buffered bufferedMessages
	backend  *pgproto3.Backend
	output   output
	session  *session.Session

	// rawSocket is socket without TLS.
	rawSocket net.Conn

	// messageMemory holds the last message.
	messageMemory admission.MemoryAccount

	// queue holds the statements that were received and have not run. Each has a position in output.
	queue []session.Request
	// queuedBytes is the size of the parameters that were bound since queue was last empty.
	queuedBytes int
	// lastBind is set from a Bind until the next message other than Describe has been handled.
	lastBind    *boundPortal
	bindStorage boundPortal
	// isReplication is set if the client may send the commands of the replication protocol.
	isReplication bool
	// isSkipping is set from an error in the extended protocol until the next Sync.
	isSkipping bool
	// isIdle is set from a ReadyForQuery outside a transaction until the next message.
	isIdle atomic.Bool
	// fatalError ends the connection.
	fatalError error
	// commandComplete is reused for each command tag.
	commandComplete pgproto3.CommandComplete
}

func (s *Server) serveConnection(ctx context.Context, socket net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c := &connection{server: s, rawSocket: socket, reader: newSocketReader(cancel)}
	c.useSocket(socket)
	// With TLS, this sends close_notify, without which libpq reports that a cancel request has failed.
	defer func() { _ = c.socket.Close() }()
	defer c.reader.stopWatching()

	if err := c.serve(ctx); err != nil && sqlerror.GetCode(err) != sqlerror.ConnectionFailure {
		s.logger.Info("closing SQL connection", "client", socket.RemoteAddr().String(), "sqlstate", sqlerror.GetCode(err))
		if c.output.err != nil {
			c.output = output{socket: c.socket}
		} else if len(c.queue) > 0 {
			// Queued statements have not run, so only the responses before them, such as that of a COMMIT, are valid.
			c.queue[0].Writer.DiscardFollowing()
		}
		c.output.send(newErrorResponse("FATAL", err))
		_ = socket.SetWriteDeadline(time.Now().Add(fatalWriteTimeout))
		_ = c.output.flush()
	}
}

func (c *connection) serve(ctx context.Context) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.logger.Error("panic in SQL connection", "cause", cause, "stack", string(debug.Stack()))
			err = sqlerror.New(sqlerror.InternalError, "internal error: %v", cause)
		}
	}()
	if err := c.startSession(ctx); err != nil || c.session == nil {
		return err
	}
	defer c.session.Close()
	c.reader.beforeRead = c.session.DiscardSpareSnapshot
	c.output.getTimeout = c.session.GetStallTimeout
	if err := c.server.register(c); err != nil {
		return err
	}
	defer c.server.unregister(c)
	c.messageMemory.Pool = c.server.engine.GetMemoryPool()
	defer c.messageMemory.Clear()
	memory := admission.MemoryAccount{Pool: c.messageMemory.Pool}
	defer memory.Clear()
	if err := memory.Resize(connectionBytes); err != nil {
		return err
	}
	defer context.AfterFunc(c.session.Context(), c.interrupt)()

	key := c.session.GetKey()
	c.output.send(&pgproto3.AuthenticationOk{})
	c.output.send(&pgproto3.BackendKeyData{ProcessID: key.ProcessID, SecretKey: key.Secret[:]})
	c.sendReadyForQuery()
	for c.fatalError == nil && c.output.err == nil && !c.isTerminated() {
		message, err := c.receiveMessage(c.session.GetIdleTimeout())
		if c.isTerminated() {
			break
		}
		if c.isIdle.Swap(false) && c.server.isDraining.Load() {
			return newShutdownError()
		}
		if _, isTerminate := message.(*pgproto3.Terminate); err != nil || isTerminate {
			return err
		}
		c.handleMessage(message)
	}
	if c.isTerminated() {
		// The queued statements fail, and the client learns the results of the earlier ones, such as a COMMIT.
		c.runQueue(false)
		c.flushOutput()
		return context.Cause(c.session.Context())
	}
	return errors.Join(c.fatalError, c.output.err)
}

func (c *connection) isTerminated() bool {
	ctx := c.session.Context()
	if ctx.Err() == nil {
		return false
	}
	cause := context.Cause(ctx)
	return errors.Is(cause, session.ErrTerminated) || errors.Is(cause, session.ErrAdvisoryLocksLost) || errors.Is(cause, session.ErrTemporarySchemaLost)
}

// interrupt ends the wait of a terminated session for input, so that its client gets the reason. It
// closes a connection that has not ended soon after, such as one that waits for its client to read.
func (c *connection) interrupt() {
	if c.isTerminated() {
		_ = c.socket.SetReadDeadline(time.Now()) // It fails only on a closed socket.
		c.scheduleClose()
	}
}

// scheduleClose lets a running commit end first, because a client that has lost its connection reads to learn the outcome.
func (c *connection) scheduleClose() {
	next := c.reader.onDisconnect
	if c.session.IsCommitting() {
		next = c.scheduleClose
	}
	time.AfterFunc(fatalWriteTimeout, next)
}

// receiveMessage returns the next message, which is valid until the next call. An error is fatal.
// Unless idleTimeout is 0, it bounds the time without input.
func (c *connection) receiveMessage(idleTimeout time.Duration) (pgproto3.FrontendMessage, error) {
	c.reader.idleTimeout = idleTimeout
	message, err := c.receive()
	switch {
	case err == nil:
		return message, nil
	case idleTimeout > 0 && errors.Is(err, os.ErrDeadlineExceeded):
		c.fatalError = sqlerror.New(sqlerror.IdleInTransactionSessionTimeout, "terminating connection due to idle-in-transaction timeout")
	default:
		c.fatalError = convertReceiveError(err)
	}
	return nil, c.fatalError
}

func convertReceiveError(err error) error {
	if tooLong, ok := errors.AsType[*pgproto3.ExceededMaxBodyLenErr](err); ok {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "message of %d bytes exceeds the limit of %d bytes",
			tooLong.ActualBodyLen, tooLong.MaxExpectedBodyLen)
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	if isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		// The cause is not wrapped, so that COPY cannot mistake it for the end of its data.
		return sqlerror.New(sqlerror.ConnectionFailure, "connection to client lost: %v", err)
	}
	return sqlerror.Wrap(sqlerror.ProtocolViolation, err)
}

func (c *connection) sendReadyForQuery() {
	c.session.ReportChangedParameters(func(name, value string) {
		c.output.send(&pgproto3.ParameterStatus{Name: name, Value: value})
	})
	c.output.send(&pgproto3.ReadyForQuery{TxStatus: byte(c.session.GetStatus())})
	c.flushOutput()
	isIdle := c.session.GetStatus() == session.Idle
	if c.isIdle.Store(isIdle); isIdle {
		c.output.recycleResults()
	}
}

// flushOutput sends all responses. A failure stays in output.err and ends the connection.
func (c *connection) flushOutput() {
	if _ = c.output.flush(); c.lastBind != nil {
		c.lastBind.isSent = true
	}
}
