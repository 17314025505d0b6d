package pgwire

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The queue runs once it reaches either limit.
const (
	maxQueueLength = 1024
	maxQueuedBytes = 4 << 20
)

func (c *connection) handleMessage(message pgproto3.FrontendMessage) {
	c.finishBind(message)
	if _, isSync := message.(*pgproto3.Sync); isSync {
		c.finishExchange()
		return
	}
	if c.isSkipping {
		return
	}
	var err error
	switch message := message.(type) {
	case *pgproto3.Query:
		c.handleQuery(message.String)
	case *pgproto3.Parse:
		err = c.handleParse(message)
	case *pgproto3.Bind:
		err = c.handleBind(message)
	case *pgproto3.Describe:
		err = c.handleDescribe(message)
	case *pgproto3.Execute:
		err = c.handleExecute(message)
	case *pgproto3.Close:
		err = c.handleClose(message)
	case *pgproto3.Flush:
		c.runQueue(false)
		c.flushOutput()
	case *pgproto3.CopyData, *pgproto3.CopyDone, *pgproto3.CopyFail:
		// The rest of a COPY that has failed.
	case *refusedMessage:
		c.handleRefusal(message)
	case *pgproto3.FunctionCall:
		c.reportError(sqlerror.Unsupported("the function call sub-protocol"))
		c.finishExchange()
	default:
		c.fatalError = sqlerror.New(sqlerror.ProtocolViolation, "unexpected message %T", message)
	}
	if err != nil {
		c.reportError(err)
	}
	if c.output.isFull() {
		c.runQueue(false)
		c.flushOutput()
	}
}

// reportError fails the current message, unless a statement that was queued before it fails.
func (c *connection) reportError(err error) {
	if c.runQueue(false) {
		c.session.FailTransaction()
		c.sendError(err)
	}
}

func (c *connection) sendError(err error) {
	c.output.send(newErrorResponse("ERROR", err))
	c.isSkipping = true
	// A client that waits for this response may have sent a Flush, which is now skipped.
	c.flushOutput()
}

// runQueue runs the queued statements and reports whether all succeeded. With
// isFinal, it also commits the implicit transaction.
func (c *connection) runQueue(isFinal bool) bool {
	if len(c.queue) == 0 && !isFinal {
		return true
	}
	c.reader.startWatching()
	err := c.session.Execute(c.queue, isFinal)
	clear(c.queue)
	c.queue, c.queuedBytes = c.queue[:0], 0
	if err != nil && c.fatalError == nil {
		c.sendError(err)
	}
	return err == nil
}

// savePrepared precedes a message that changes the prepared statement called name. The failure of an
// earlier statement, in the queue or in a rerun, turns that message into a skipped one.
func (c *connection) savePrepared(name string) {
	if results := c.output.results; len(results) > 0 {
		results[len(results)-1].SavePrepared(name)
	}
}

// finishExchange ends a simple query or an extended one.
func (c *connection) finishExchange() {
	c.runQueue(true)
	c.isSkipping = false
	if c.fatalError == nil {
		c.sendReadyForQuery()
	}
}

func (c *connection) enqueue(portal *session.Portal, rowLimit int, isSimpleQuery bool) {
	writer := spareResults.Get()
	*writer = result{connection: c, isSimpleQuery: isSimpleQuery, formats: portal.ResultFormats, bindResponseBytes: c.takeBindResponseBytes()}
	c.output.reserve(writer)
	c.queue = append(c.queue, session.Request{Portal: portal, RowLimit: rowLimit, Writer: writer})
}

func (c *connection) handleQuery(sql string) {
	// After an error in the extended protocol, a query is skipped like any other message.
	if !c.runQueue(false) || c.isReplication && c.handleReplicationCommand(sql) {
		return
	}
	c.reader.startWatching()
	portals, err := c.session.ParseQuery(sql)
	if err != nil {
		c.reportError(err)
	}
	for _, portal := range portals {
		c.enqueue(portal, 0, true)
	}
	c.finishExchange()
}

func (c *connection) handleParse(message *pgproto3.Parse) error {
	c.savePrepared(message.Name)
	parameterTypes := make([]types.Type, len(message.ParameterOIDs))
	for i, oid := range message.ParameterOIDs {
		if oid == 0 {
			continue
		}
		var isKnown bool
		if parameterTypes[i], isKnown = types.LookupOID(oid); !isKnown {
			return sqlerror.Unsupported("the type with OID %d of parameter $%d", oid, i+1)
		}
	}
	c.reader.startWatching()
	if err := c.session.Prepare(message.Name, message.Query, parameterTypes); err != nil {
		return err
	}
	c.output.send(&pgproto3.ParseComplete{})
	return nil
}

func (c *connection) handleBind(message *pgproto3.Bind) (err error) {
	prepared, err := c.session.LoadPrepared(message.PreparedStatement)
	if err != nil {
		return err
	}
	defer func() { c.session.RecordFailure(prepared, err) }()
	parameters, err := c.decodeParameters(message, prepared.ParameterTypes)
	if err != nil {
		return err
	}
	if prepared.Columns != nil {
		if err := formatCodes(message.ResultFormatCodes).validate(len(prepared.Columns), "result columns"); err != nil {
			return err
		}
	}
	if err := c.session.Bind(message.DestinationPortal, prepared, parameters, message.ResultFormatCodes); err != nil {
		return err
	}
	c.bindStorage = boundPortal{name: message.DestinationPortal, isQuery: prepared.IsQuery(), responseOffset: len(c.output.tail)}
	c.lastBind = &c.bindStorage
	c.output.send(&pgproto3.BindComplete{})
	return nil
}

func (c *connection) decodeParameters(message *pgproto3.Bind, parameterTypes []types.Type) ([]types.Datum, error) {
	if len(message.Parameters) != len(parameterTypes) {
		return nil, sqlerror.New(sqlerror.ProtocolViolation, "bind message supplies %d parameters, but prepared statement %q requires %d",
			len(message.Parameters), message.PreparedStatement, len(parameterTypes))
	}
	formats := formatCodes(message.ParameterFormatCodes)
	if err := formats.validate(len(parameterTypes), "parameters"); err != nil {
		return nil, err
	}
	parameters := make([]types.Datum, len(parameterTypes))
	for i, data := range message.Parameters {
		if data == nil {
			continue
		}
		var err error
		if parameters[i], err = c.session.DecodeParameter(parameterTypes[i], data, formats.get(i) == pgproto3.BinaryFormat); err != nil {
			return nil, sqlerror.From(err).WithContext("parameter $%d", i+1)
		}
		c.queuedBytes += len(data)
	}
	return parameters, nil
}

func (c *connection) handleDescribe(message *pgproto3.Describe) error {
	switch message.ObjectType {
	case 'S':
		prepared, err := c.session.LookupPrepared(message.Name)
		if err != nil {
			return err
		}
		oids := make([]uint32, len(prepared.ParameterTypes))
		for i, parameterType := range prepared.ParameterTypes {
			oids[i] = parameterType.OID()
		}
		c.output.send(&pgproto3.ParameterDescription{ParameterOIDs: oids})
		c.output.send(describeRows(prepared.Columns, nil))
	case 'P':
		portal, err := c.session.LookupPortal(message.Name)
		if err != nil {
			return err
		}
		c.output.send(describeRows(portal.GetColumns(), portal.ResultFormats))
	default:
		return sqlerror.New(sqlerror.ProtocolViolation, "invalid DESCRIBE message subtype %d", message.ObjectType)
	}
	return nil
}

func (c *connection) handleExecute(message *pgproto3.Execute) error {
	portal, err := c.session.LookupPortal(message.Portal)
	if err != nil {
		return err
	}
	rowLimit := max(int(int32(message.MaxRows)), 0)
	if portal.GetColumns() == nil {
		rowLimit = 0 // JDBC sends a limit of 1 with each write, which must not end its pipeline.
	}
	c.enqueue(portal, rowLimit, false)
	if rowLimit > 0 || !portal.IsDeferrable() || len(c.queue) >= maxQueueLength || c.queuedBytes >= maxQueuedBytes {
		c.runQueue(false)
	}
	return nil
}

func (c *connection) handleClose(message *pgproto3.Close) error {
	switch message.ObjectType {
	case 'S':
		c.savePrepared(message.Name)
		c.session.ClosePrepared(message.Name)
	case 'P':
		// A queued statement may fetch from the portal, or fail before this message.
		if portal, _ := c.session.LookupPortal(message.Name); portal != nil && portal.IsOpen() && !c.runQueue(false) {
			return nil
		}
		c.session.ClosePortal(message.Name)
	default:
		return sqlerror.New(sqlerror.ProtocolViolation, "invalid CLOSE message subtype %d", message.ObjectType)
	}
	c.output.send(&pgproto3.CloseComplete{})
	return nil
}
