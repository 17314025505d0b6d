package session

import (
	"cmp"
	"context"
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/admission"
	"tessel/internal/exec"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// The options of DECLARE in the syntax tree that are not supported.
const (
	cursorOptionBinary = 0x01
	cursorOptionScroll = 0x02
	cursorOptionHold   = 0x20
)

// errFailedPortal keeps a portal that outlives its error, through a savepoint, from returning a partial result.
var errFailedPortal = sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "a portal that has failed cannot be run again")

// Portal is a prepared statement with its parameter values, or a cursor. It ends with its transaction.
type Portal struct {
	// ResultFormats is what the protocol's Bind message asked for.
	ResultFormats []int16

	prepared   *Prepared
	parameters []types.Datum
	// sizeBytes is the portal's part of sessionMemory.heldBytes.
	sizeBytes int64
	// ordinal orders the portals of a transaction by their creation.
	ordinal               int
	hasStarted, hasFailed bool
	// tag is the result of a statement that has run to completion without a cursor.
	tag CommandTag
	// cursor holds the rows that have not been fetched, once a fetch of only a part has begun.
	cursor *cursor
	// pinned is set by PinSnapshot.
	pinned *pinnedSnapshot
}

// cursor yields the buffered batches, and then those of query.
type cursor struct {
	columns  []planner.Column
	buffered []*vector.Batch
	// memory has the rows that bufferRows has kept.
	memory admission.MemoryAccount
	// hasLargeBatches is set by chargeBatches.
	hasLargeBatches bool
	// query is nil if the statement has run to completion, with the result tag.
	query       *exec.Cursor
	cancelQuery context.CancelCauseFunc
	tag         CommandTag
	// firstRowLimit is that of the first Execute message. It is 0 after DECLARE.
	firstRowLimit int64
	// source is the execution that computes the rows.
	source *execution
	// locked is nil without FOR UPDATE.
	locked *cursorLocks
}

// Bind creates a portal. It replaces the one with the empty name.
func (s *Session) Bind(name string, prepared *Prepared, parameters []types.Datum, resultFormats []int16) error {
	if err := s.transaction.block.CheckStatement(prepared.statement.isAllowedAfterFailure()); err != nil {
		return err
	}
	s.beginImplicitTransaction()
	if name == "" {
		s.ClosePortal(name)
	}
	return s.addPortal(name, &Portal{prepared: prepared, parameters: parameters, ResultFormats: resultFormats})
}

func (s *Session) addPortal(name string, portal *Portal) error {
	if s.portals[name] != nil {
		return sqlerror.New(sqlerror.DuplicateCursor, "cursor %q already exists", name)
	}
	if len(s.portals) >= maxNamedObjectCount {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a session can have at most %d portals", maxNamedObjectCount)
	}
	portal.sizeBytes = objectBytes + int64(len(name)) + measureDatums(portal.parameters)
	charge := s.memory.addRetained
	if name == "" {
		charge = s.memory.addUntilSettled
	}
	if err := charge(portal.sizeBytes); err != nil {
		return err
	}
	if statement := portal.prepared.statement; (name != "" || portal.prepared.source != nil) && statement.holderCount.Load() == 0 {
		portal.sizeBytes += statement.sizeBytes
	}
	s.memory.heldBytes += portal.sizeBytes
	s.portals[name], portal.ordinal = portal, s.transaction.portalCount
	s.transaction.portalCount++
	return nil
}

// LookupPortal returns the portal or cursor called name.
func (s *Session) LookupPortal(name string) (*Portal, error) {
	if portal := s.portals[name]; portal != nil {
		return portal, nil
	}
	return nil, sqlerror.New(sqlerror.InvalidCursorName, "cursor %q does not exist", name)
}

// ClosePortal removes the portal called name, if there is one.
func (s *Session) ClosePortal(name string) {
	if portal := s.portals[name]; portal != nil {
		if portal.cursor.closeQuery(); portal.cursor != nil {
			s.releaseCursor(portal.cursor)
		}
		s.memory.heldBytes -= portal.sizeBytes
		delete(s.portals, name)
	}
}

func (s *Session) closePortals() {
	for name := range s.portals {
		s.ClosePortal(name)
	}
}

// GetColumns returns the result columns, or nil if there are no rows.
func (p *Portal) GetColumns() []planner.Column {
	if p.cursor != nil {
		return p.cursor.columns
	}
	return p.prepared.Columns
}

// IsDeferrable reports whether later Parse, Bind and Describe messages have the same effect
// before and after the portal runs.
func (p *Portal) IsDeferrable() bool {
	statement := p.prepared.statement
	if planned := statement.lastPlan.Load(); planned == nil && statement.isData() || planned != nil && planned.ChangesSettings {
		return false // Bind reads a timestamptz in the session's time zone.
	}
	return !p.hasStarted && (statement.isData() || isBegin(statement.getTransactionKind()))
}

// IsOpen reports whether the portal has a snapshot or rows of its own. Its transaction cannot be rerun.
func (p *Portal) IsOpen() bool { return p.cursor != nil || p.pinned != nil }

// closeQuery stops the query of c, which may be nil.
func (c *cursor) closeQuery() {
	if c != nil && c.query != nil {
		c.cancelQuery(nil)
		c.query.Close()
		c.query = nil
	}
}

// bufferRows keeps rows of a statement that cannot be suspended.
func (c *cursor) bufferRows(batch *vector.Batch, memoryLimit int64) error {
	if err := c.memory.Add(batch.MemorySize()); err != nil {
		return err
	}
	if c.memory.GetUsed() > memoryLimit {
		return sqlerror.New(sqlerror.OutOfMemory, "the result of a suspended statement exceeds tessel.query_memory_limit of %d bytes", memoryLimit)
	}
	c.buffered = append(c.buffered, batch.Clone())
	return nil
}

// fetch passes up to rowLimit rows to emit, and returns their number.
func (c *cursor) fetch(ctx context.Context, rowLimit int64, emit func(*vector.Batch) error) (rowCount int64, err error) {
	if cancel := c.cancelQuery; c.query != nil {
		defer context.AfterFunc(ctx, func() { cancel(context.Cause(ctx)) })()
	}
	for rowCount < rowLimit {
		if len(c.buffered) == 0 {
			if c.query == nil {
				break
			}
			batch, err := c.query.Next()
			if err != nil {
				return 0, err
			}
			if batch == nil {
				c.source.returnSequenceValues()
				c.closeQuery()
				break
			}
			if batch.RowCount > maxSmallBatchRowCount {
				if err := c.chargeBatches(); err != nil {
					return 0, err
				}
			}
			c.buffered = append(c.buffered, batch)
		}
		batch := c.buffered[0]
		count, err := c.locked.countUnchanged(batch, int(min(rowLimit-rowCount, int64(batch.RowCount))))
		if err != nil {
			return 0, err
		}
		// A count of 0 skips the first row.
		if consumedCount := max(count, 1); consumedCount < batch.RowCount {
			batch, c.buffered[0] = batch.Slice(0, count), batch.Slice(consumedCount, batch.RowCount)
		} else {
			c.buffered = c.buffered[1:]
		}
		if count == 0 {
			continue
		}
		if err := emit(batch); err != nil {
			return 0, err
		}
		rowCount += int64(batch.RowCount)
	}
	return rowCount, nil
}

// runPortal runs portal, or continues it, for up to rowLimit rows. It ends the response.
func (x *execution) runPortal(portal *Portal, rowLimit int) (err error) {
	hasStarted := portal.hasStarted
	portal.hasStarted = true
	defer func() { portal.hasFailed = err != nil }()
	switch {
	case portal.hasFailed:
		return errFailedPortal
	case hasStarted && portal.cursor == nil && portal.GetColumns() == nil && portal.tag.Command != "":
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "a portal that has completed cannot be run again")
	case hasStarted && portal.cursor == nil:
		portal.tag.RowCount = 0
		x.writer.Complete(portal.tag)
		return nil
	case !hasStarted && (rowLimit == 0 || portal.GetColumns() == nil):
		if portal.tag, err = x.runLogged(); err == nil {
			x.writer.Complete(portal.tag)
		}
		return err
	case !hasStarted:
		portal.cursor = &cursor{firstRowLimit: int64(rowLimit)}
		if err := x.openCursor(portal.cursor, x.runStatement); err != nil {
			return err
		}
	default:
		if err := x.authorizeFetch(portal.cursor.source); err != nil {
			return err
		}
	}
	limit := cmp.Or(int64(rowLimit), math.MaxInt64)
	x.writer.BeginRows(portal.cursor.columns, x.settings.TimeZone)
	rowCount, err := x.fetchRows(portal.cursor, limit, x.writeRows)
	switch tag := portal.cursor.tag; {
	case err != nil:
		return err
	case rowCount == limit:
		x.writer.Suspend()
	case tag.Command == "SELECT":
		x.writer.Complete(newCountTag(tag.Command, rowCount))
	default:
		x.writer.Complete(tag)
	}
	return nil
}

// openCursor directs the rows of run to opened. A SELECT without side effects only starts; anything else runs to completion.
func (x *execution) openCursor(opened *cursor, run func() (CommandTag, error)) (err error) {
	x.session.transaction.log.ForbidRerun()
	x.cursor, opened.source, opened.memory.Pool = opened, x, x.session.engine.config.Memory
	x.session.memory.heldBytes += cursorBytes
	if err := x.session.memory.addRetained(cursorBytes); err != nil {
		return err
	}
	opened.tag, err = run()
	return err
}

func (x *execution) runDeclare(node *pg.DeclareCursorStmt) error {
	if err := x.session.transaction.block.RequireExplicit("DECLARE CURSOR"); err != nil && x.isLast {
		return err
	}
	if node.Options&(cursorOptionBinary|cursorOptionScroll|cursorOptionHold) != 0 {
		return sqlerror.Unsupported("a BINARY, SCROLL or WITH HOLD cursor")
	}
	if x.prepared.statement.hasSteps {
		return sqlerror.New(sqlerror.FeatureNotSupported, "DECLARE CURSOR must not contain data-modifying statements in WITH")
	}
	portal := &Portal{prepared: x.prepared, hasStarted: true, cursor: &cursor{}}
	if err := x.session.addPortal(node.Portalname, portal); err != nil {
		return err
	}
	return x.openCursor(portal.cursor, x.runQuery)
}

func (x *execution) runFetch(node *pg.FetchStmt) (_ CommandTag, err error) {
	portal, err := x.session.LookupPortal(node.Portalname)
	if err != nil {
		return CommandTag{}, err
	}
	if portal.hasFailed {
		return CommandTag{}, errFailedPortal
	}
	if portal.cursor == nil {
		return CommandTag{}, sqlerror.Unsupported("FETCH from a portal that has not been executed with a row limit")
	}
	if node.Direction != pg.FetchDirection_FETCH_FORWARD || node.HowMany <= 0 {
		return CommandTag{}, sqlerror.Unsupported("a FETCH or MOVE that does not go forward")
	}
	defer func() { portal.hasFailed = err != nil }()
	if err := x.authorizeFetch(portal.cursor.source); err != nil {
		return CommandTag{}, err
	}
	if node.Ismove {
		rowCount, err := x.fetchRows(portal.cursor, node.HowMany, discardRows)
		return newCountTag("MOVE", rowCount), err
	}
	if err := x.checkColumns(portal.cursor.columns); err != nil {
		return CommandTag{}, err
	}
	x.beginRows(portal.cursor.columns)
	rowCount, err := x.fetchRows(portal.cursor, node.HowMany, x.emitRows)
	return newCountTag("FETCH", rowCount), err
}

func (x *execution) runClose(node *pg.ClosePortalStmt) (CommandTag, error) {
	if node.Portalname == "" {
		x.session.closePortals()
		return CommandTag{Command: "CLOSE CURSOR ALL"}, nil
	}
	_, err := x.session.LookupPortal(node.Portalname)
	x.session.ClosePortal(node.Portalname)
	return CommandTag{Command: "CLOSE CURSOR"}, err
}

func discardRows(*vector.Batch) error { return nil }
