package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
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
	builder pgx.ExtendedQueryBuilder
	types   *pgtype.Map
}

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
func (p *Pipeline) Send(ctx context.Context, conn *pgx.Conn, arguments ...[]any) error {
	var batch pgconn.Batch
	if err := p.encodeBatch(&batch, arguments); err != nil {
		return err
	}
	return conn.PgConn().ExecBatch(ctx, &batch).Close()
}

func (p *Pipeline) encodeBatch(batch *pgconn.Batch, arguments [][]any) error {
	encoder := argumentEncoders.Get().(*argumentEncoder)
	defer argumentEncoders.Put(encoder)
	for i, description := range *p.descriptions.Load() {
		if err := encoder.builder.Build(encoder.types, description, arguments[i]); err != nil {
			return fmt.Errorf("encode the arguments of %s: %w", description.SQL, err)
		}
		batch.ExecStatement(description, encoder.builder.ParamValues, encoder.builder.ParamFormats, nil)
	}
	return nil
}
