package copyformat

import (
	"bytes"
	"encoding/binary"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// Writer encodes the rows of a COPY TO.
type Writer struct {
	layout *Layout
	// write receives one row at a time, and must not retain it.
	write       func([]byte) error
	line, value []byte
}

// NewWriter returns a writer that passes the data to write. It writes the header, if there is one.
func NewWriter(layout *Layout, write func([]byte) error) (*Writer, error) {
	w := &Writer{layout: layout, write: write}
	if layout.Format == Binary {
		// The header is sent with the first row. Its flags and extension length are 0.
		w.line = binary.BigEndian.AppendUint64([]byte(binarySignature), 0)
	}
	if !layout.hasHeader {
		return w, nil
	}
	for i, column := range layout.Columns {
		w.appendDelimiter(i)
		w.appendField([]byte(column.Name), false)
	}
	return w, w.writeLine()
}

// WriteRow writes a row with one value per column of the layout.
func (w *Writer) WriteRow(row []types.Datum) error {
	if w.layout.Format == Binary {
		w.line = binary.BigEndian.AppendUint16(w.line, uint16(len(w.layout.Columns)))
		for i, column := range w.layout.Columns {
			w.line = appendBinaryValue(w.line, column.Type, row[i])
		}
		return w.flush()
	}
	for i, column := range w.layout.Columns {
		w.appendDelimiter(i)
		if row[i].IsNull() {
			w.line = append(w.line, w.layout.null...)
		} else {
			w.value = types.AppendText(w.value[:0], column.Type, row[i], w.layout.settings.Zone)
			w.appendField(w.value, column.forceQuote)
		}
	}
	return w.writeLine()
}

// Finish writes the trailer, if the format has one.
func (w *Writer) Finish() error {
	if w.layout.Format != Binary {
		return nil
	}
	w.line = append(w.line, 0xff, 0xff)
	return w.flush()
}

func (w *Writer) writeLine() (err error) {
	w.line = append(w.line, '\n')
	if w.layout.charset != nil {
		if w.line, err = w.layout.charset.NewEncoder().Bytes(w.line); err != nil {
			return sqlerror.New(sqlerror.UntranslatableCharacter, "a character has no equivalent in encoding %q", w.layout.charset)
		}
	}
	return w.flush()
}

func (w *Writer) flush() error {
	err := w.write(w.line)
	w.line = w.line[:0]
	return err
}

func (w *Writer) appendDelimiter(columnIndex int) {
	if columnIndex > 0 {
		w.line = append(w.line, w.layout.delimiter)
	}
}

func (w *Writer) appendField(value []byte, forceQuote bool) {
	layout := w.layout
	if layout.Format == Text {
		for _, character := range value {
			if character < ' ' && strings.IndexByte(escapedCharacters, character) >= 0 {
				w.line = append(w.line, '\\', escapeLetters[strings.IndexByte(escapedCharacters, character)])
			} else if character == '\\' || character == layout.delimiter {
				w.line = append(w.line, '\\', character)
			} else {
				w.line = append(w.line, character)
			}
		}
		return
	}
	needsQuotes := forceQuote || string(value) == layout.null || (len(layout.Columns) == 1 && string(value) == endMarker) ||
		bytes.IndexByte(value, layout.delimiter) >= 0 || bytes.IndexByte(value, layout.quote) >= 0 || bytes.ContainsAny(value, "\r\n") ||
		len(w.line) == 0 && bytes.HasPrefix(value, []byte(byteOrderMark))
	if !needsQuotes {
		w.line = append(w.line, value...)
		return
	}
	w.line = append(w.line, layout.quote)
	for _, character := range value {
		if character == layout.quote || character == layout.escape {
			w.line = append(w.line, layout.escape)
		}
		w.line = append(w.line, character)
	}
	w.line = append(w.line, layout.quote)
}
