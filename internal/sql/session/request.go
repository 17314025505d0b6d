package session

import (
	"io"
	"strconv"
	"time"

	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// Request asks for the execution of a portal.
type Request struct {
	Portal *Portal
	// RowLimit, unless 0, suspends the portal after that many rows.
	RowLimit int
	Writer   ResultWriter
}

// ResultWriter receives the response to one Request. It buffers, and may send at any write.
type ResultWriter interface {
	// BeginRows precedes WriteRows. Values are shown in zone.
	BeginRows(columns []planner.Column, zone *time.Location)
	// GetColumns returns the argument of BeginRows.
	GetColumns() []planner.Column
	// WriteRows writes the leading columns of batch, and blocks while the client is slow.
	WriteRows(batch *vector.Batch) error
	// Complete or Suspend ends a successful response.
	Complete(tag CommandTag)
	Suspend()
	SendNotice(severity Severity, notice *sqlerror.Error)

	// Flush sends what is buffered. A failure ends the connection.
	Flush()
	// IsSent reports whether the client may have received a part of the response.
	IsSent() bool
	// Reset discards the unsent part of the response.
	Reset()
	// DiscardFollowing discards all later responses, as an error in this one requires.
	DiscardFollowing()
	// SetTimeZone replaces the zone of BeginRows.
	SetTimeZone(zone *time.Location)
	// FailBind makes the error that follows that of the Bind message, if the response to that is unsent. Reset undoes it.
	FailBind()
	// SavePrepared precedes a change of the prepared statement called name. DiscardFollowing undoes the
	// changes since the start of its response.
	SavePrepared(name string)

	// BeginCopyIn asks the client for data. The reader returns io.EOF only if the client completes it.
	BeginCopyIn(isBinary bool, columnCount int) (io.Reader, error)
	BeginCopyOut(isBinary bool, columnCount int)
	WriteCopyData(data []byte) error
	EndCopyOut()
}

// Severity is the level of a notice.
type Severity string

// The severities.
const (
	Notice  Severity = "NOTICE"
	Warning Severity = "WARNING"
)

// Status is the transaction status, as the protocol encodes it.
type Status byte

// The statuses.
const (
	Idle                Status = 'I'
	InTransaction       Status = 'T'
	InFailedTransaction Status = 'E'
)

// CommandTag summarizes a completed statement.
type CommandTag struct {
	// Command is empty for an empty query.
	Command     string
	RowCount    int64
	HasRowCount bool
}

func newCountTag(command string, rowCount int64) CommandTag {
	return CommandTag{Command: command, RowCount: rowCount, HasRowCount: true}
}

// Append appends the tag's text.
func (t CommandTag) Append(buffer []byte) []byte {
	buffer = append(buffer, t.Command...)
	if !t.HasRowCount {
		return buffer
	}
	if t.Command == "INSERT" {
		// The object ID of the row, which is always 0.
		buffer = append(buffer, " 0"...)
	}
	return strconv.AppendInt(append(buffer, ' '), t.RowCount, 10)
}
