package pgwire

import (
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
)

const (
	// flushThresholdBytes is the amount of unsent output at which it is sent without a Sync or Flush.
	flushThresholdBytes = 256 << 10
	// maxRetainedBytes and maxRetainedBufferCount bound the buffers that an idle connection keeps.
	maxRetainedBytes       = 16 << 10
	maxRetainedBufferCount = 32
	// maxRecordBytes is the least that libpq reads at once. The rest of a larger TLS record can stay
	// inside OpenSSL, while an asynchronous client waits for the socket to become readable.
	maxRecordBytes = 8 << 10
)

// output holds the responses that have not been sent. In wire order, they are the
// preceding and then the own bytes of each result, and finally tail.
type output struct {
	socket net.Conn
	// getTimeout is nil, or returns how long a write may wait, or 0 for no limit.
	getTimeout func() time.Duration
	results    []*result
	tail       []byte
	// sentResults has some of those that have left results. A transaction may still refer to them.
	sentResults []*result
	// resultBytes is the total length of the results' preceding and own bytes.
	resultBytes int
	freeBuffers [][]byte
	// writeBuffer joins the responses of one write.
	writeBuffer []byte
	// err is the first failure to encode or write, after which nothing is sent.
	err error
}

// send adds message after all other responses.
func (o *output) send(message pgproto3.BackendMessage) { o.tail = o.appendMessage(o.tail, message) }

func (o *output) appendMessage(buffer []byte, message pgproto3.BackendMessage) []byte {
	extended, err := message.Encode(buffer)
	if err != nil {
		o.err = err
		return buffer
	}
	return extended
}

// reserve gives r the next position in the output.
func (o *output) reserve(r *result) {
	r.preceding, o.tail = o.tail, o.takeBuffer()
	r.own = o.takeBuffer()
	o.resultBytes += len(r.preceding)
	o.results = append(o.results, r)
}

// discardFrom drops every response that follows the first kept results.
func (o *output) discardFrom(kept int) {
	for _, discarded := range o.results[kept:] {
		o.resultBytes -= len(discarded.preceding) + len(discarded.own)
		discarded.preceding, discarded.own = nil, nil
	}
	o.results = slices.Delete(o.results, kept, len(o.results))
	o.tail = o.tail[:0]
}

func (o *output) isFull() bool { return o.resultBytes+len(o.tail) >= flushThresholdBytes }

// flush sends everything.
func (o *output) flush() error {
	o.gatherResults(len(o.results))
	o.writeBuffer = append(o.writeBuffer, o.tail...)
	o.tail = o.tail[:0]
	o.write()
	if cap(o.writeBuffer) > maxRetainedBytes {
		o.writeBuffer, o.tail = nil, nil
	}
	return o.err
}

// flushThrough sends the responses up to what r holds so far. r may add more.
func (o *output) flushThrough(r *result) error {
	o.gatherResults(slices.Index(o.results, r))
	var longRow []byte
	if len(r.own) > 2*flushThresholdBytes {
		// A long row is not copied again, and its buffer is not kept.
		longRow = r.own
		r.setOwn(nil)
	}
	o.gatherResult(r)
	o.write()
	if longRow != nil {
		o.writeBuffer = longRow
		o.write()
		o.writeBuffer = nil
	}
	return o.err
}

// gatherResults moves the first count results to writeBuffer.
func (o *output) gatherResults(count int) {
	for _, r := range o.results[:count] {
		o.gatherResult(r)
		o.releaseBuffer(r.preceding)
		o.releaseBuffer(r.own)
		r.preceding, r.own, r.savedStatements = nil, nil, nil
		if len(o.sentResults) < maxRetainedBufferCount && r.columns == nil {
			o.sentResults = append(o.sentResults, r)
		}
	}
	o.results = slices.Delete(o.results, 0, count)
}

// spareResults holds zero values.
var spareResults syncutil.Recycler[result]

// recycleResults requires that the session has no transaction.
func (o *output) recycleResults() {
	for _, r := range o.sentResults {
		*r = result{}
		spareResults.Put(r)
	}
	clear(o.sentResults)
	o.sentResults = o.sentResults[:0]
}

func (o *output) gatherResult(r *result) {
	preceding := r.preceding
	if r.hasBindFailed && !r.isSent {
		preceding = preceding[:len(preceding)-r.bindResponseBytes]
	}
	o.writeBuffer = append(append(o.writeBuffer, preceding...), r.own...)
	o.resultBytes -= len(r.preceding) + len(r.own)
	r.preceding, r.own, r.isSent = r.preceding[:0], r.own[:0], true
}

func (o *output) write() {
	if o.err == nil && len(o.writeBuffer) > 0 {
		if o.getTimeout != nil {
			if timeout := o.getTimeout(); timeout > 0 {
				// SetWriteDeadline fails only on a closed socket, whose Write fails too.
				_ = o.socket.SetWriteDeadline(time.Now().Add(timeout))
				defer func() { _ = o.socket.SetWriteDeadline(time.Time{}) }()
			}
		}
		if err := writeRecords(o.socket, o.writeBuffer); err != nil {
			o.err = sqlerror.Wrap(sqlerror.ConnectionFailure, err)
		}
	}
	o.writeBuffer = o.writeBuffer[:0]
}

// writeRecords writes data, which is not empty. Over TLS, no record exceeds maxRecordBytes.
func writeRecords(socket net.Conn, data []byte) error {
	chunkBytes := len(data)
	if _, isTLS := socket.(*tls.Conn); isTLS {
		chunkBytes = maxRecordBytes
	}
	for chunk := range slices.Chunk(data, chunkBytes) {
		if _, err := socket.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (o *output) takeBuffer() []byte {
	last := len(o.freeBuffers) - 1
	if last < 0 {
		return nil
	}
	buffer := o.freeBuffers[last]
	o.freeBuffers = o.freeBuffers[:last]
	return buffer
}

func (o *output) releaseBuffer(buffer []byte) {
	if cap(buffer) <= maxRetainedBytes && len(o.freeBuffers) < maxRetainedBufferCount {
		o.freeBuffers = append(o.freeBuffers, buffer[:0])
	}
}

func newErrorResponse(severity string, err error) *pgproto3.ErrorResponse {
	details := sqlerror.From(err)
	return &pgproto3.ErrorResponse{
		Severity:            severity,
		SeverityUnlocalized: severity,
		Code:                string(details.Code),
		Message:             sanitizeText(details.Message),
		Detail:              sanitizeText(details.Detail),
		Hint:                sanitizeText(details.Hint),
		Where:               sanitizeText(details.Context),
		Position:            int32(details.Position),
		SchemaName:          details.SchemaName,
		TableName:           details.TableName,
		ColumnName:          details.ColumnName,
		ConstraintName:      details.ConstraintName,
		Routine:             details.Routine,
	}
}

// sanitizeText makes text that quotes client input a valid protocol string: UTF-8 without NUL.
func sanitizeText(text string) string {
	return strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", "\uFFFD"), "\uFFFD")
}
