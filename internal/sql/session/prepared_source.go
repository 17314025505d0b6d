package session

import (
	"context"
	"unsafe"
	"weak"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/types"
)

// preparedShareDivisor limits the syntax trees and plans of named statements to that fraction of the pool.
// Drivers keep hundreds of statements for each connection, most of which they never run again.
const preparedShareDivisor = 8

// preparedSource is the input from which a named statement that retains no syntax tree is parsed again.
type preparedSource struct {
	sql           string
	declaredTypes []types.Type
	// isPrepareCommand is set if sql is a PREPARE, whose query is the statement.
	isPrepareCommand bool
	// lastParsed lets the queued and logged executions share one syntax tree.
	lastParsed weak.Pointer[statement]
	// chargedUntil is the sessionMemory.settleCount at which the charge for lastParsed ends.
	chargedUntil uint64
}

// canRetain reports whether a named statement may keep the syntax tree and the plan of parsed.
func (s *Session) canRetain(parsed *statement) bool {
	return parsed.holderCount.Load() > 0 || s.engine.preparedMemory.GetUsed()+parsed.sizeBytes <= s.engine.config.Memory.GetLimit()/preparedShareDivisor
}

// measureSource returns the bytes of the text and the description of a statement that has a source.
func (p *Prepared) measureSource() int64 {
	typeCount := len(p.ParameterTypes) + len(p.source.declaredTypes)
	return int64(len(p.source.sql) + typeCount*int(unsafe.Sizeof(types.Type{})) + len(p.Columns)*int(unsafe.Sizeof(planner.Column{})))
}

// LoadPrepared returns the prepared statement called name with its syntax tree, as Bind needs it.
func (s *Session) LoadPrepared(name string) (*Prepared, error) {
	prepared, err := s.LookupPrepared(name)
	if err != nil || prepared.statement != nil {
		return prepared, err
	}
	err = s.runOutsideStatement(func(ctx context.Context) (err error) {
		prepared, err = s.loadPrepared(ctx, name)
		return err
	})
	return prepared, err
}

// loadPrepared returns a copy of a statement that retains no syntax tree, so that the tree lives only as long as its executions.
func (s *Session) loadPrepared(ctx context.Context, name string) (*Prepared, error) {
	prepared, err := s.LookupPrepared(name)
	if err != nil || prepared.statement != nil {
		return prepared, err
	}
	loaded, source := *prepared, prepared.source
	if loaded.statement = source.lastParsed.Value(); loaded.statement == nil {
		loaded.statement, err = s.parseSource(ctx, source)
	} else if source.chargedUntil <= s.memory.settleCount {
		err = s.memory.addUntilSettled(loaded.statement.sizeBytes)
	}
	if err != nil {
		return nil, err
	}
	source.lastParsed, source.chargedUntil = weak.Make(loaded.statement), s.memory.settleCount+1
	return &loaded, nil
}

func (s *Session) parseSource(ctx context.Context, source *preparedSource) (*statement, error) {
	statements, err := s.parse(ctx, source.sql, source.declaredTypes)
	if s.parseDuration = 0; err != nil {
		return nil, err
	}
	if source.isPrepareCommand {
		return newInnerStatement(statements[0], statements[0].Node.GetPrepareStmt(), source.declaredTypes), nil
	}
	return statements[0], nil
}

// newInnerStatement returns the query of node, which is the syntax tree of outer.
func newInnerStatement(outer *statement, node *pg.PrepareStmt, declaredTypes []types.Type) *statement {
	inner := newStatement(parser.Statement{Node: node.Query, Source: outer.Source}, declaredTypes)
	inner.sizeBytes = outer.sizeBytes
	return inner
}
