package pgwire

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/sql/planner"
	"tessel/internal/sql/session"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// result is the response to one statement. It implements session.ResultWriter.
type result struct {
	connection *connection
	// preceding holds the unsent responses between the previous result and this one.
	preceding []byte
	// The last bindResponseBytes of preceding answer the Bind of the statement, and are omitted if hasBindFailed.
	bindResponseBytes int
	hasBindFailed     bool
	// own holds this result's unsent messages.
	own []byte
	// isSent is set once any part of the result has left the output.
	isSent bool
	// isSimpleQuery makes the result describe its own rows.
	isSimpleQuery bool
	formats       formatCodes
	columns       []planner.Column
	zone          *time.Location
	// savedStatements holds the previous value, or nil, of each prepared statement that was changed
	// by this statement, or by the messages before the next one. A failure skips those.
	savedStatements map[string]*session.Prepared
}

// formatCodes lists wire formats as Bind does: none for all text, one for all values, or one per value.
type formatCodes []int16

func (f formatCodes) get(index int) int16 {
	switch len(f) {
	case 0:
		return pgproto3.TextFormat
	case 1:
		return f[0]
	default:
		return f[index]
	}
}

func (f formatCodes) validate(valueCount int, valueKind string) error {
	if len(f) > 1 && len(f) != valueCount {
		return sqlerror.New(sqlerror.ProtocolViolation, "bind message has %d formats for %d %s", len(f), valueCount, valueKind)
	}
	for _, code := range f {
		if code != pgproto3.TextFormat && code != pgproto3.BinaryFormat {
			return sqlerror.New(sqlerror.InvalidParameterValue, "unsupported format code: %d", code)
		}
	}
	return nil
}

// describeRows returns the response to Describe for a statement with the given result columns.
func describeRows(columns []planner.Column, formats formatCodes) pgproto3.BackendMessage {
	if columns == nil {
		return &pgproto3.NoData{}
	}
	fields := make([]pgproto3.FieldDescription, len(columns))
	for i, column := range columns {
		fields[i] = pgproto3.FieldDescription{
			Name:                 []byte(column.Name),
			TableOID:             column.Origin.RelationOID,
			TableAttributeNumber: column.Origin.AttributeNumber,
			DataTypeOID:          column.Type.OID(),
			DataTypeSize:         column.Type.Size(),
			TypeModifier:         column.Type.Typmod(),
			Format:               formats.get(i),
		}
	}
	return &pgproto3.RowDescription{Fields: fields}
}

func (r *result) send(message pgproto3.BackendMessage) {
	r.setOwn(r.connection.output.appendMessage(r.own, message))
}

func (r *result) setOwn(own []byte) {
	r.connection.output.resultBytes += len(own) - len(r.own)
	r.own = own
}

func (r *result) flushIfFull() error {
	if output := &r.connection.output; output.isFull() {
		return output.flushThrough(r)
	}
	return nil
}

func (r *result) BeginRows(columns []planner.Column, zone *time.Location) {
	r.columns, r.zone = columns, zone
	if r.isSimpleQuery {
		r.send(describeRows(columns, nil))
	}
}

func (r *result) GetColumns() []planner.Column { return r.columns }

func (r *result) SetTimeZone(zone *time.Location) { r.zone = zone }

// WriteRows encodes DataRow messages itself: pgproto3.DataRow would copy each value twice.
func (r *result) WriteRows(batch *vector.Batch) error {
	for row := range batch.RowCount {
		start := len(r.own)
		buffer := append(r.own, 'D', 0, 0, 0, 0)
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(r.columns)))
		for i, column := range r.columns {
			buffer = r.appendValue(buffer, column.Type, batch.Columns[i].Get(row), r.formats.get(i))
		}
		binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-1))
		r.setOwn(buffer)
		if err := r.flushIfFull(); err != nil {
			return err
		}
	}
	return nil
}

func (r *result) appendValue(buffer []byte, valueType types.Type, value types.Datum, format int16) []byte {
	// A length of -1 is NULL.
	buffer = append(buffer, 0xff, 0xff, 0xff, 0xff)
	if value.IsNull() {
		return buffer
	}
	start := len(buffer)
	if format == pgproto3.BinaryFormat {
		buffer = types.AppendBinary(buffer, valueType, value)
	} else {
		buffer = types.AppendText(buffer, valueType, value, r.zone)
	}
	binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	return buffer
}

func (r *result) Complete(tag session.CommandTag) {
	if tag.Command == "" {
		r.send(&pgproto3.EmptyQueryResponse{})
		return
	}
	message := &r.connection.commandComplete
	message.CommandTag = tag.Append(message.CommandTag[:0])
	r.send(message)
}

func (r *result) Suspend() { r.send(&pgproto3.PortalSuspended{}) }

func (r *result) SendNotice(severity session.Severity, notice *sqlerror.Error) {
	r.send((*pgproto3.NoticeResponse)(newErrorResponse(string(severity), notice)))
}

func (r *result) Flush() { _ = r.connection.output.flushThrough(r) }

func (r *result) IsSent() bool { return r.isSent }

func (r *result) Reset() {
	r.setOwn(r.own[:0])
	r.hasBindFailed = false
}

func (r *result) FailBind() { r.hasBindFailed = true }

func (r *result) DiscardFollowing() {
	output := &r.connection.output
	index := slices.Index(output.results, r)
	if index < 0 {
		return
	}
	for _, skipped := range slices.Backward(output.results[index:]) {
		for name, prepared := range skipped.savedStatements {
			r.connection.session.RestorePrepared(name, prepared)
		}
	}
	output.discardFrom(index + 1)
}

func (r *result) SavePrepared(name string) {
	if r.savedStatements == nil {
		r.savedStatements = map[string]*session.Prepared{}
	}
	if _, isSaved := r.savedStatements[name]; !isSaved {
		r.savedStatements[name] = r.connection.session.GetPrepared(name)
	}
}

func getCopyFormats(isBinary bool, columnCount int) (overall byte, columns []uint16) {
	if isBinary {
		overall = pgproto3.BinaryFormat
	}
	return overall, slices.Repeat([]uint16{uint16(overall)}, columnCount)
}

func (r *result) BeginCopyIn(isBinary bool, columnCount int) (io.Reader, error) {
	overall, columns := getCopyFormats(isBinary, columnCount)
	r.send(&pgproto3.CopyInResponse{OverallFormat: overall, ColumnFormatCodes: columns})
	return &copyReader{connection: r.connection}, r.connection.output.flushThrough(r)
}

func (r *result) BeginCopyOut(isBinary bool, columnCount int) {
	overall, columns := getCopyFormats(isBinary, columnCount)
	r.send(&pgproto3.CopyOutResponse{OverallFormat: overall, ColumnFormatCodes: columns})
}

func (r *result) WriteCopyData(data []byte) error {
	r.send(&pgproto3.CopyData{Data: data})
	return r.flushIfFull()
}

func (r *result) EndCopyOut() { r.send(&pgproto3.CopyDone{}) }

// copyReader joins the payloads of CopyData messages. It ends with io.EOF only after CopyDone.
type copyReader struct {
	connection *connection
	// unread is the rest of the last CopyData message.
	unread []byte
	err    error
}

func (r *copyReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.err = r.receiveMessage()
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *copyReader) receiveMessage() error {
	message, err := r.connection.receiveMessage(r.connection.session.GetStallTimeout())
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *pgproto3.CopyData:
		r.unread = message.Data
	case *pgproto3.CopyDone:
		r.connection.reader.startWatching()
		return io.EOF
	case *refusedMessage:
		return message.err
	case *pgproto3.CopyFail:
		return sqlerror.New(sqlerror.QueryCanceled, "COPY from stdin failed: %s", message.Message)
	case *pgproto3.Flush, *pgproto3.Sync:
		// Drivers send these with the Execute message, before they know that it starts a COPY.
	default:
		r.connection.fatalError = sqlerror.New(sqlerror.ProtocolViolation, "unexpected message %T during COPY from stdin", message)
		return r.connection.fatalError
	}
	return nil
}
