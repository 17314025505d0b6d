// Package feed is a client of a pgoutput stream, for workloads and tests.
package feed

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// ErrMalformedStream reports messages that no correct server sends.
var ErrMalformedStream = errors.New("malformed replication stream")

// Row has the text of each column, or nil for NULL.
type Row []*string

// String separates the values by "|".
func (r Row) String() string {
	texts := make([]string, len(r))
	for i, value := range r {
		if texts[i] = "NULL"; value != nil {
			texts[i] = *value
		}
	}
	return strings.Join(texts, "|")
}

// Change is an insert, an update, a delete or a truncation.
type Change struct {
	Type     pglogrepl.MessageType
	Relation *pglogrepl.RelationMessage
	// Previous is nil unless the message has the replica identity, and Row for a delete or a truncation.
	Previous, Row Row
}

func (c Change) String() string {
	text := c.Type.String() + " " + c.Relation.RelationName
	if c.Previous != nil {
		text += " old " + c.Previous.String()
	}
	if c.Row != nil {
		text += " " + c.Row.String()
	}
	return text
}

// Transaction is a commit, or without changes a keepalive.
type Transaction struct {
	Changes []Change
	// EndLSN is the position after it.
	EndLSN     pglogrepl.LSN
	CommitTime time.Time
}

// Consumer is a replication connection. It is not safe for concurrent use.
type Consumer struct {
	*pgconn.PgConn
	relations map[uint32]*pglogrepl.RelationMessage
	// receivedLSN is the end of the last transaction or keepalive, and confirmedLSN the last argument of Confirm.
	receivedLSN, confirmedLSN pglogrepl.LSN
}

// Connect opens a replication connection with the other parameters of config.
func Connect(ctx context.Context, config *pgconn.Config) (*Consumer, error) {
	config = config.Copy()
	config.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Consumer{PgConn: conn, relations: map[uint32]*pglogrepl.RelationMessage{}}, nil
}

// Start begins the stream of a slot at startLSN, or at the slot's position if that is later.
func (c *Consumer) Start(ctx context.Context, slotName string, startLSN pglogrepl.LSN, publicationNames string) error {
	c.receivedLSN = startLSN
	return pglogrepl.StartReplication(ctx, c.PgConn, slotName, startLSN, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", fmt.Sprintf("publication_names '%s'", publicationNames)},
	})
}

// Confirm lets the slot advance to lsn.
func (c *Consumer) Confirm(ctx context.Context, lsn pglogrepl.LSN) error {
	c.confirmedLSN = lsn
	return pglogrepl.SendStandbyStatusUpdate(ctx, c.PgConn, pglogrepl.StandbyStatusUpdate{WALWritePosition: lsn})
}

// Receive returns the next transaction, or the next keepalive outside of one. After an error, the consumer must be closed.
func (c *Consumer) Receive(ctx context.Context) (received Transaction, err error) {
	for isOpen := false; received.EndLSN == 0 && err == nil; {
		var message pgproto3.BackendMessage
		message, err = c.ReceiveMessage(ctx)
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyData:
			if len(message.Data) > 0 && message.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
				err = c.handleKeepalive(ctx, message.Data[1:], &received, isOpen)
			} else if isOpen, err = c.handleData(message.Data, &received, isOpen); err != nil {
				err = fmt.Errorf("%w: %w", ErrMalformedStream, err)
			}
		}
	}
	if err != nil {
		return Transaction{}, err
	} else if received.EndLSN < c.receivedLSN || received.EndLSN == c.receivedLSN && len(received.Changes) > 0 {
		return Transaction{}, fmt.Errorf("%w: position %d with %d changes follows %d", ErrMalformedStream, received.EndLSN, len(received.Changes), c.receivedLSN)
	}
	c.receivedLSN = received.EndLSN
	return received, nil
}

func (c *Consumer) handleKeepalive(ctx context.Context, payload []byte, received *Transaction, isOpen bool) error {
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(payload)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedStream, err)
	} else if !isOpen {
		received.EndLSN = keepalive.ServerWALEnd
	}
	if keepalive.ReplyRequested {
		return c.Confirm(ctx, c.confirmedLSN)
	}
	return nil
}

// handleData reports whether a transaction is open after the XLogData message in payload.
func (c *Consumer) handleData(payload []byte, received *Transaction, wasOpen bool) (isOpen bool, err error) {
	data, err := pglogrepl.ParseXLogData(payload[min(len(payload), 1):])
	if err != nil {
		return false, err
	}
	message, err := pglogrepl.Parse(data.WALData)
	if err != nil {
		return false, err
	} else if isBegin := message.Type() == pglogrepl.MessageTypeBegin; isBegin == wasOpen {
		return false, fmt.Errorf("unexpected %s message", message.Type())
	}
	addChange := func(relationID uint32, previous, row *pglogrepl.TupleData) {
		if c.relations[relationID] == nil {
			err = fmt.Errorf("no Relation message has described %d", relationID)
		}
		received.Changes = append(received.Changes, Change{Type: message.Type(), Relation: c.relations[relationID], Previous: convertTuple(previous), Row: convertTuple(row)})
	}
	switch message := message.(type) {
	case *pglogrepl.RelationMessage:
		c.relations[message.RelationID] = message
	case *pglogrepl.InsertMessage:
		addChange(message.RelationID, nil, message.Tuple)
	case *pglogrepl.UpdateMessage:
		addChange(message.RelationID, message.OldTuple, message.NewTuple)
	case *pglogrepl.DeleteMessage:
		addChange(message.RelationID, message.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		for _, id := range message.RelationIDs {
			addChange(id, nil, nil)
		}
	case *pglogrepl.CommitMessage:
		received.EndLSN, received.CommitTime = message.TransactionEndLSN, message.CommitTime
		return false, nil
	}
	return true, err
}

func convertTuple(tuple *pglogrepl.TupleData) (row Row) {
	if tuple == nil {
		return nil
	}
	row, texts := make(Row, len(tuple.Columns)), make([]string, len(tuple.Columns))
	for i, column := range tuple.Columns {
		if column.DataType != pglogrepl.TupleDataTypeNull {
			texts[i], row[i] = string(column.Data), &texts[i]
		}
	}
	return row
}
