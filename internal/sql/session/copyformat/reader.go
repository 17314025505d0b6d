package copyformat

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/text/transform"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	// blockBytes is the amount of input that is read at once.
	blockBytes = 64 << 10
	// maxRowBytes bounds one row, and with it the effect of an unterminated quote.
	maxRowBytes = 64 << 20
	// maxQuotedLength is the number of characters of a bad value that an error shows.
	maxQuotedLength = 100
)

// Reader decodes the rows of a COPY FROM.
type Reader struct {
	layout *Layout
	source io.Reader
	// buffer holds the last block of input, and unread is its undecoded end.
	buffer, unread []byte
	isSourceDone   bool
	hasStarted     bool
	// lineNumber is the last physical line of the current row, or its number in the binary format.
	lineNumber int

	// text holds the same bytes as unread. Values are substrings of it, so rows need no allocation.
	text string
	// lineEnding is that of the first line. Every line must have it.
	lineEnding string
	fields     []field
	// hasKeptByteOrderMark is set if the first value starts with U+FEFF.
	hasKeptByteOrderMark bool
}

// NewReader returns a reader of the data in source.
func NewReader(layout *Layout, source io.Reader) *Reader {
	if layout.charset != nil {
		source = transform.NewReader(source, newCharsetDecoder(layout.charset))
	}
	return &Reader{layout: layout, source: source}
}

// ReadRow decodes the next row into row, which has one element per column of the layout.
// After the last row, it consumes the rest of the source and returns io.EOF.
func (r *Reader) ReadRow(row []types.Datum) error {
	var err error
	if r.layout.Format == Binary {
		err = r.readBinaryRow(row)
	} else {
		err = r.readTextRow(row)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.EOF):
		if _, err := io.Copy(io.Discard, r.source); err != nil {
			return err
		}
		return io.EOF
	default:
		return r.layout.AnnotateError(err, max(r.lineNumber, 1))
	}
}

// LineNumber returns the line on which the last row ended.
func (r *Reader) LineNumber() int { return r.lineNumber }

// AnnotateError adds lineNumber to the context of err, unless err has a context.
func (l *Layout) AnnotateError(err error, lineNumber int) error {
	details := sqlerror.From(err)
	if details.Context != "" {
		return err
	}
	if details.ColumnName != "" {
		return details.WithContext("COPY %s, line %d, column %s", l.tableName, lineNumber, details.ColumnName)
	}
	return details.WithContext("COPY %s, line %d", l.tableName, lineNumber)
}

func (r *Reader) newValueError(err error, column Column, text string) error {
	context := fmt.Sprintf("COPY %s, line %d, column %s", r.layout.tableName, r.lineNumber, column.Name)
	if r.layout.Format != Binary {
		context += fmt.Sprintf(`: "%.*s"`, maxQuotedLength, text)
	}
	return sqlerror.From(err).WithContext("%s", context)
}

func newFormatError(format string, arguments ...any) *sqlerror.Error {
	return sqlerror.New(sqlerror.BadCopyFileFormat, format, arguments...)
}

// readBlock extends unread by a block, or by its own length if that is more, so
// that a long row is scanned a logarithmic number of times.
func (r *Reader) readBlock() error {
	if len(r.unread) > maxRowBytes {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "COPY row exceeds the limit of %d bytes", maxRowBytes)
	}
	keptLength := len(r.unread)
	addedLength := max(blockBytes, keptLength)
	r.buffer = slices.Grow(append(r.buffer[:0], r.unread...), addedLength)
	count, err := io.ReadFull(r.source, r.buffer[keptLength:keptLength+addedLength])
	r.unread = r.buffer[:keptLength+count]
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		r.isSourceDone = true
		return nil
	}
	return err
}
