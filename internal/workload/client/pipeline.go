package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// Pipeline is a fixed sequence of prepared statements without result rows. It sends the messages of a pgx.Batch. But pgx keeps
// descriptions, type maps and buffers for each connection, and with thousands of connections each access to those misses the
// CPU's caches. It is safe for concurrent use, on the connections of one database.
type Pipeline struct {
	texts []string
	// descriptions are those of the last Prepare.
	descriptions atomic.Pointer[[]*pgconn.StatementDescription]
}

type argumentEncoder struct {
	builder  pgx.ExtendedQueryBuilder
	types    *pgtype.Map
	messages []byte
}

// describeAndExecute holds both messages for the unnamed portal, without a row limit.
const describeAndExecute, syncMessage = "D\x00\x00\x00\x06P\x00" + "E\x00\x00\x00\x09\x00\x00\x00\x00\x00", "S\x00\x00\x00\x04"

var argumentEncoders = sync.Pool{New: func() any { return &argumentEncoder{types: pgtype.NewMap()} }}

// NewPipeline returns the pipeline of the statements texts. A connection can have only one.
func NewPipeline(texts ...string) *Pipeline { return &Pipeline{texts: texts} }

// Prepare prepares the statements on conn, in one round trip.
func (p *Pipeline) Prepare(ctx context.Context, conn *pgx.Conn) error {
	exchange := conn.PgConn().StartPipeline(ctx)
	descriptions := make([]*pgconn.StatementDescription, len(p.texts))
	for i, text := range p.texts {
		descriptions[i] = &pgconn.StatementDescription{Name: "pipeline_" + strconv.Itoa(i), SQL: text}
		exchange.SendPrepare(descriptions[i].Name, text, nil)
	}
	err := exchange.Sync()
	for i := 0; i < len(descriptions) && err == nil; i++ {
		var result any
		if result, err = exchange.GetResults(); err == nil {
			descriptions[i].ParamOIDs = result.(*pgconn.StatementDescription).ParamOIDs
		}
	}
	if err = errors.Join(err, exchange.Close()); err == nil {
		p.descriptions.Store(&descriptions)
	}
	return err
}

// Send runs the statements on conn, which Prepare has prepared, and returns the first error. arguments has an element for each statement.
// Their messages must fit the socket's buffer. An error that the server has not sent closes conn, and does not satisfy pgconn.SafeToRetry.
func (p *Pipeline) Send(ctx context.Context, conn *pgconn.PgConn, arguments ...[]any) error {
	defer context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })()
	err := p.writeMessages(conn.Conn(), arguments)
	var firstErr error
	for err == nil {
		var message pgproto3.BackendMessage
		switch message, err = conn.ReceiveMessage(context.Background()); message := message.(type) {
		case *pgproto3.ErrorResponse:
			firstErr = cmp.Or(firstErr, error(pgconn.ErrorResponseToPgError(message)))
		case *pgproto3.ReadyForQuery:
			return firstErr
		}
	}
	_ = conn.Close(ctx) // The exchange has failed already.
	if serverErr, isFatal := errors.AsType[*pgconn.PgError](err); isFatal {
		return serverErr
	}
	// pgconn marks a failed read as safe to retry, although the server may have committed.
	return fmt.Errorf("exchange the messages of a pipeline: %v", cmp.Or(ctx.Err(), err)) //nolint:errorlint
}

func (p *Pipeline) writeMessages(socket io.Writer, arguments [][]any) (err error) {
	encoder := argumentEncoders.Get().(*argumentEncoder)
	defer argumentEncoders.Put(encoder)
	encoder.messages = encoder.messages[:0]
	for i, description := range *p.descriptions.Load() {
		if err = encoder.builder.Build(encoder.types, description, arguments[i]); err == nil {
			bind := pgproto3.Bind{PreparedStatement: description.Name, ParameterFormatCodes: encoder.builder.ParamFormats, Parameters: encoder.builder.ParamValues}
			encoder.messages, err = bind.Encode(encoder.messages)
		}
		if err != nil {
			return fmt.Errorf("encode the arguments of %s: %w", description.SQL, err)
		}
		encoder.messages = append(encoder.messages, describeAndExecute...)
	}
	encoder.messages = append(encoder.messages, syncMessage...)
	_, err = socket.Write(encoder.messages)
	return err
}
