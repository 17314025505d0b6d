package harness

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

func (c Client) SendMessages(parts ...any) {
	frontend := c.PgConn().Frontend()
	for _, message := range ListMessages(parts...) {
		frontend.Send(message)
	}
	require.NoError(c.T, frontend.Flush())
}

// CopyInto replaces pgx's CopyFrom, which can wait for a mutex and so stop a virtual clock.
func (c Client) CopyInto(sql string, data []byte) {
	c.T.Helper()
	responses := c.ListResponses(NewQuery(sql), &pgproto3.CopyData{Data: data}, &pgproto3.CopyDone{})
	require.Len(c.T, responses, 1)
	require.Regexp(c.T, `^COPY \d+$`, responses[0])
}

// RunPipeline sends statements with one Sync, and returns their results.
func (c Client) RunPipeline(statements ...string) ([]*pgconn.Result, error) {
	var batch pgconn.Batch
	for _, sql := range statements {
		batch.ExecParams(sql, nil, nil, nil, nil)
	}
	return c.PgConn().ExecBatch(c.T.Context(), &batch).ReadAll()
}

func (c Client) SendPipeline(statements ...string) error {
	_, err := c.RunPipeline(statements...)
	return err
}

// DescribeMessage omits what may differ from PostgreSQL: the wording of messages, and object IDs of tables.
func DescribeMessage(message pgproto3.BackendMessage) string {
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		if position, _, _ := strings.Cut(message.Where, ":"); strings.HasPrefix(position, "COPY") {
			position, _, _ = strings.Cut(position, ", column")
			return "error " + message.Code + " at " + position
		}
		return "error " + message.Code
	case *pgproto3.NoticeResponse:
		return message.Severity
	case *pgproto3.RowDescription:
		var description bytes.Buffer
		for _, field := range message.Fields {
			fmt.Fprintf(&description, "%s:%d:%d:%d:%d ", field.Name, field.DataTypeOID, field.DataTypeSize, field.TypeModifier, field.Format)
		}
		return description.String()
	case *pgproto3.DataRow:
		return formatRow(message.Values)
	case *pgproto3.CommandComplete:
		return string(message.CommandTag)
	case *pgproto3.CopyData:
		return fmt.Sprintf("%q", message.Data)
	case *pgproto3.ReadyForQuery:
		return "ready " + string(message.TxStatus)
	default:
		return fmt.Sprintf("%T%v", message, message)
	}
}

func NewExecution(sql string, parameters ...string) []pgproto3.FrontendMessage {
	bind := &pgproto3.Bind{}
	for _, parameter := range parameters {
		bind.Parameters = append(bind.Parameters, []byte(parameter))
	}
	return []pgproto3.FrontendMessage{&pgproto3.Parse{Query: sql}, bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}}
}

type MessageList = []pgproto3.FrontendMessage

// ListMessages flattens its arguments. A string is an execution in the extended protocol.
func ListMessages(parts ...any) (messages MessageList) {
	for _, part := range parts {
		switch part := part.(type) {
		case string:
			messages = append(messages, NewExecution(part)...)
		case MessageList:
			messages = append(messages, part...)
		default:
			messages = append(messages, part.(pgproto3.FrontendMessage))
		}
	}
	return messages
}

func RecordResponses(t *testing.T, frontend *pgproto3.Frontend, messages MessageList) (transcript []string) {
	for _, message := range messages {
		frontend.Send(message)
	}
	require.NoError(t, frontend.Flush())
	for len(transcript) == 0 || transcript[len(transcript)-1] != formatRow([][]byte{[]byte("end")}) {
		message, err := frontend.Receive()
		require.NoError(t, err, transcript)
		if failure, isError := message.(*pgproto3.ErrorResponse); isError {
			failure.Where = ""
		}
		transcript = append(transcript, DescribeMessage(message))
	}
	return transcript
}

// ListResponses sends messages, of which only the last ends an exchange, and returns the rows, command tags and errors.
func (c Client) ListResponses(parts ...any) (responses []string) {
	c.T.Helper()
	c.SendMessages(parts...)
	for {
		message, err := c.PgConn().Frontend().Receive()
		require.NoError(c.T, err)
		switch message := message.(type) {
		case *pgproto3.ReadyForQuery:
			return responses
		case *pgproto3.ErrorResponse:
			responses = append(responses, strings.TrimSpace("error "+message.Code+" "+message.ConstraintName))
		case *pgproto3.DataRow, *pgproto3.CommandComplete:
			responses = append(responses, DescribeMessage(message))
		}
	}
}

func NewQuery(sql string) *pgproto3.Query { return &pgproto3.Query{String: sql} }
