package pgwire

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
)

const (
	// startupTimeout bounds the time from accepting a connection to the start of its session.
	startupTimeout = 10 * time.Second
	// maxStartupMessageBytes bounds a message of a client that has not authenticated.
	maxStartupMessageBytes = 4 << 10
	// startupHeaderBytes is the length and the version, or request code, of a first message.
	startupHeaderBytes = 8
	// maxEncryptionRequestCount allows one request each for GSSAPI and TLS.
	maxEncryptionRequestCount = 2
)

// startSession authenticates the client and sets c.session, unless the client only came to cancel a statement.
func (c *connection) startSession(ctx context.Context) error {
	defer func() { <-c.server.startupPermits }()
	startupCtx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	// SetDeadline fails only on a closed socket, whose next use fails too.
	_ = c.socket.SetDeadline(time.Now().Add(startupTimeout))
	defer func() { _ = c.socket.SetDeadline(time.Time{}) }()

	parameters, err := c.receiveStartup(startupCtx)
	if err != nil || parameters == nil {
		return err
	}
	role, err := c.authenticate(startupCtx, parameters["user"])
	if err != nil {
		return err
	}
	if c.isReplication, err = session.TakeReplicationParameter(role, parameters); err != nil {
		return err
	}
	c.backend.SetMaxBodyLen(maxMessageBytes)
	c.session, err = c.server.engine.NewSession(ctx, role, c.socket.RemoteAddr().String(), parameters)
	return err
}

// useSocket directs all further messages through socket. It drops buffered input, so that bytes
// which were sent before a TLS handshake cannot pass for encrypted ones.
func (c *connection) useSocket(socket net.Conn) {
	c.socket, c.reader.socket, c.output.socket = socket, socket, socket
	c.messages = messageReader{input: bufio.NewReaderSize(c.reader, inputBufferBytes)}
	c.backend = pgproto3.NewBackend(&c.messages, socket)
	c.backend.SetMaxBodyLen(maxStartupMessageBytes)
}

func (c *connection) isEncrypted() bool {
	_, isTLS := c.socket.(*tls.Conn)
	return isTLS
}

// receiveStartup returns the client's startup parameters, or nil after a cancel request.
func (c *connection) receiveStartup(ctx context.Context) (map[string]string, error) {
	for range maxEncryptionRequestCount + 1 {
		message, err := c.receiveStartupMessage()
		if err != nil {
			return nil, convertReceiveError(err)
		}
		switch message := message.(type) {
		case *pgproto3.CancelRequest:
			// libpq before version 17 sends it without TLS.
			c.server.engine.GetActivity().HandleCancelRequest(ctx, message.ProcessID, message.SecretKey)
			return nil, nil
		case *pgproto3.StartupMessage:
			c.negotiateVersion(message)
			return message.Parameters, nil
		default:
			if err := c.negotiateEncryption(message); err != nil {
				return nil, sqlerror.Wrap(sqlerror.ConnectionFailure, err)
			}
		}
	}
	return nil, sqlerror.New(sqlerror.ProtocolViolation, "expected a startup message after the encryption requests")
}

// receiveStartupMessage presents each minor version above 3.0 as 3.2, the only other one that pgproto3
// decodes. The protocol requires a server to negotiate them all down.
func (c *connection) receiveStartupMessage() (pgproto3.FrontendMessage, error) {
	c.useSocket(c.socket)
	header := make([]byte, startupHeaderBytes)
	if _, err := io.ReadFull(c.reader, header); err != nil {
		return nil, err
	}
	if version := binary.BigEndian.Uint32(header[4:]); version>>16 == 3 && version != pgproto3.ProtocolVersion30 {
		binary.BigEndian.PutUint32(header[4:], pgproto3.ProtocolVersion32)
	}
	c.reader.unread(header)
	c.messages.remainingBytes = max(int(binary.BigEndian.Uint32(header)), startupHeaderBytes)
	return c.backend.ReceiveStartupMessage()
}

// negotiateEncryption accepts the first request for TLS if the server has a certificate, and declines any other.
func (c *connection) negotiateEncryption(request pgproto3.FrontendMessage) error {
	if _, isTLS := request.(*pgproto3.SSLRequest); !isTLS || c.server.tlsConfig == nil || c.isEncrypted() {
		_, err := c.socket.Write([]byte{'N'})
		return err
	}
	if _, err := c.socket.Write([]byte{'S'}); err != nil {
		return err
	}
	encrypted := tls.Server(c.socket, c.server.tlsConfig)
	c.useSocket(encrypted)
	return encrypted.Handshake()
}

// negotiateVersion declines a newer minor version, and declines and removes protocol extensions.
func (c *connection) negotiateVersion(startup *pgproto3.StartupMessage) {
	var extensions []string
	for _, name := range slices.Sorted(maps.Keys(startup.Parameters)) {
		if strings.HasPrefix(name, "_pq_.") {
			extensions = append(extensions, name)
			delete(startup.Parameters, name)
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		c.output.send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
}
