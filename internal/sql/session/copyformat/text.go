package copyformat

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	// endMarker on a line of its own ends text and CSV data. In CSV it needs a line ending, and is otherwise a value.
	endMarker = `\.`
	// Each of escapeLetters after a backslash stands for the character at its index in escapedCharacters.
	escapeLetters     = "bfnrtv"
	escapedCharacters = "\b\f\n\r\t\v"
)

// field is one value of a line, after removing quotes and escapes.
type field struct {
	text string
	// isNull is set if the raw value is the NULL specification.
	isNull bool
}

func (r *Reader) readTextRow(row []types.Datum) error {
	if !r.hasStarted {
		r.hasStarted = true
		if err := r.readTextHeader(); err != nil {
			return err
		}
	}
	if err := r.readFields(); err != nil {
		return err
	}
	columns := r.layout.Columns
	isEmptyRow := len(columns) == 0 && len(r.fields) == 1 && r.fields[0].text == ""
	if len(r.fields) > len(columns) && !isEmptyRow {
		return newFormatError("extra data after last expected column").WithHint("%s", r.describeFieldCount())
	}
	for i := range columns {
		if i == len(r.fields) {
			return newFormatError("missing data for column %q", columns[i].Name).WithHint("%s", r.describeFieldCount())
		}
		column, value := &columns[i], r.fields[i]
		if (value.isNull && !column.forceNotNull) || (column.forceNull && !value.isNull && value.text == r.layout.null) {
			row[i] = types.Null
			continue
		}
		var err error
		if column.ParseText != nil {
			row[i], err = column.ParseText(column.Type, value.text)
		} else {
			row[i], err = r.layout.settings.ParseText(column.Type, value.text)
		}
		if err != nil {
			if len(r.fields) < len(columns) {
				err = sqlerror.From(err).WithHint("%s", r.describeFieldCount())
			}
			return r.newValueError(err, *column, value.text)
		}
	}
	return nil
}

func (r *Reader) describeFieldCount() string {
	return fmt.Sprintf("With DELIMITER %q, the line has %d fields, expected %d.", r.layout.delimiter, len(r.fields), len(r.layout.Columns))
}

func (r *Reader) readTextHeader() error {
	if err := r.readTextBlock(); err != nil {
		return err
	}
	if err := r.readByteOrderMark(); err != nil || !r.layout.hasHeader {
		return err
	}
	if err := r.readFields(); errors.Is(err, io.EOF) && r.layout.matchesHeader {
		return newFormatError("the data is empty, but HEADER MATCH requires a header line")
	} else if err != nil {
		return err
	}
	for _, name := range r.fields {
		if err := types.CheckEncoding(name.text); err != nil {
			return sqlerror.From(err).WithHint(encodingHint)
		}
	}
	if !r.layout.matchesHeader {
		// psql cuts each line at its first NUL, which leaves one character of a UTF-16 file.
		if r.lineEnding == "" && len(r.fields) < len(r.layout.Columns) {
			return newFormatError("the data ends within its header line").WithHint("%s %s", r.describeFieldCount(), encodingHint)
		}
		return nil
	}
	if len(r.fields) != len(r.layout.Columns) {
		return newFormatError("wrong number of fields in header line: got %d, expected %d", len(r.fields), len(r.layout.Columns))
	}
	for i, column := range r.layout.Columns {
		if r.fields[i].text != column.Name {
			return newFormatError("column name mismatch in header line field %d: got %q, expected %q", i+1, r.fields[i].text, column.Name)
		}
	}
	return nil
}

func (r *Reader) readTextBlock() error {
	r.unread = r.unread[len(r.unread)-len(r.text):]
	err := r.readBlock()
	r.text = string(r.unread)
	return err
}

// readFields splits the next line into r.fields.
func (r *Reader) readFields() error {
	r.lineNumber++
	line, isPlain, err := r.readLine()
	if err != nil {
		return err
	}
	if r.layout.charset != nil && strings.Contains(line, string(utf8.RuneError)) {
		return sqlerror.New(sqlerror.UntranslatableCharacter, "the line has a byte that is no character in encoding %q", r.layout.charset)
	}
	r.fields = r.fields[:0]
	for {
		var value field
		var length int
		switch {
		case isPlain:
			if length = strings.IndexByte(line, r.layout.delimiter); length < 0 {
				length = len(line)
			}
			value.text = line[:length]
		case r.layout.Format == CSV:
			value.text, length, err = r.layout.unquoteField(line)
		default:
			value.text, length, err = r.layout.unescapeField(line)
		}
		if err != nil {
			return err
		}
		value.isNull = line[:length] == r.layout.null
		r.fields = append(r.fields, value)
		if length == len(line) {
			return nil
		}
		line = line[length+1:]
	}
}

// readLine returns the next line without its ending. A plain line has no quote or backslash to interpret.
func (r *Reader) readLine() (line string, isPlain bool, err error) {
	for {
		length, isPlain := r.layout.findLineEnd(r.text)
		// After a carriage return, the next byte decides which ending it is.
		if length+1 >= len(r.text) && !r.isSourceDone {
			if err := r.readTextBlock(); err != nil {
				return "", false, err
			}
			continue
		}
		if r.text == "" {
			return "", false, io.EOF
		}
		line, r.text = r.text[:length], r.text[length:]
		if !isPlain {
			r.lineNumber += strings.Count(line, "\n")
		}
		if line == endMarker && (r.text != "" || r.layout.Format == Text) {
			return "", false, cmp.Or(r.skipLineEnding(), io.EOF)
		}
		return line, isPlain, r.skipLineEnding()
	}
}

func (r *Reader) skipLineEnding() error {
	if r.text == "" {
		return nil
	}
	ending := r.text[:1]
	if strings.HasPrefix(r.text, "\r\n") {
		ending = "\r\n"
	}
	r.text = r.text[len(ending):]
	if r.lineEnding == "" {
		r.lineEnding = ending
	}
	if ending != r.lineEnding {
		return newFormatError("line ends with %q, but the first line ends with %q", ending, r.lineEnding).
			WithHint("Quote (CSV) or escape (text) a line break that is part of a value.")
	}
	return nil
}

// findLineEnd returns the index of the first line break that is not quoted or escaped, or len(text).
func (l *Layout) findLineEnd(text string) (length int, isPlain bool) {
	special := l.quote
	if l.Format == Text {
		special = '\\'
	}
	length = len(text)
	for _, lineBreak := range []byte{'\n', '\r'} {
		if index := strings.IndexByte(text[:length], lineBreak); index >= 0 {
			length = index
		}
	}
	start := strings.IndexByte(text[:length], special)
	if start < 0 {
		return length, true
	}
	isQuoted := false
	for i := start; i < len(text); i++ {
		switch character := text[i]; {
		case l.Format == Text && character == '\\', isQuoted && l.isEscapeAt(text, i):
			i++
		case character == special:
			isQuoted = !isQuoted
		case !isQuoted && (character == '\n' || character == '\r'):
			return i, false
		}
	}
	return len(text), false
}

// isEscapeAt reports whether text[i], inside CSV quotes, escapes the next byte.
func (l *Layout) isEscapeAt(text string, i int) bool {
	return text[i] == l.escape && i+1 < len(text) && (text[i+1] == l.quote || text[i+1] == l.escape)
}

// unquoteField decodes the CSV field at the start of line and returns its raw length.
func (l *Layout) unquoteField(line string) (value string, length int, err error) {
	var decoded strings.Builder
	isQuoted := false
	// line[start:length] is not in decoded yet.
	start := 0
	for ; length < len(line) && (isQuoted || line[length] != l.delimiter); length++ {
		if isQuoted && l.isEscapeAt(line, length) {
			decoded.WriteString(line[start:length])
			length++
			start = length
		} else if line[length] == l.quote {
			decoded.WriteString(line[start:length])
			isQuoted, start = !isQuoted, length+1
		}
	}
	if isQuoted {
		return "", 0, newFormatError("unterminated CSV quoted field").WithDetail("The field starts with %.*q.", maxQuotedLength, line)
	}
	return joinTail(&decoded, line[start:length]), length, nil
}

// unescapeField decodes the text field at the start of line and returns its raw length.
func (l *Layout) unescapeField(line string) (value string, length int, err error) {
	if rest, isNull := strings.CutPrefix(line, l.null); isNull && (rest == "" || rest[0] == l.delimiter) {
		return l.null, len(l.null), nil
	}
	var decoded strings.Builder
	start := 0
	for length < len(line) && line[length] != l.delimiter {
		if line[length] != '\\' {
			length++
			continue
		}
		sequence := line[length+1:]
		if sequence == "" || sequence[0] == '.' {
			return "", 0, newFormatError("end-of-copy marker or backslash at the end of the data is corrupt")
		}
		character, sequenceLength := decodeEscape(sequence)
		decoded.WriteString(line[start:length])
		decoded.WriteByte(character)
		length += 1 + sequenceLength
		start = length
	}
	return joinTail(&decoded, line[start:length]), length, nil
}

// joinTail returns decoded followed by tail, without copying a field that needed no decoding.
func joinTail(decoded *strings.Builder, tail string) string {
	if decoded.Len() == 0 {
		return tail
	}
	decoded.WriteString(tail)
	return decoded.String()
}

// decodeEscape decodes what follows a backslash: a letter, up to three octal
// digits, x and up to two hexadecimal digits, or any other byte as itself.
func decodeEscape(sequence string) (character byte, length int) {
	if index := strings.IndexByte(escapeLetters, sequence[0]); index >= 0 {
		return escapedCharacters[index], 1
	}
	start, base := 0, 8
	if sequence[0] == 'x' {
		start, base = 1, 16
	}
	for end := min(3, len(sequence)); end > start; end-- {
		if code, err := strconv.ParseUint(sequence[start:end], base, 16); err == nil {
			return byte(code), end
		}
	}
	return sequence[0], 1
}
