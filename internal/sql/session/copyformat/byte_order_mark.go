package copyformat

import (
	"strings"

	"golang.org/x/text/transform"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const (
	byteOrderMark = "\uFEFF"
	encodingHint  = "Save the file as UTF-8, or name its single-byte encoding with the option ENCODING."
)

// encodingMarks has the name of each encoding by its byte order mark.
var encodingMarks = map[string]string{"\xff\xfe": "UTF-16", "\xfe\xff": "UTF-16", byteOrderMark: "UTF-8"}

// readByteOrderMark skips that of UTF-8, and fails if the data has the mark of another encoding than the layout's.
func (r *Reader) readByteOrderMark() error {
	if rest, hasMark := strings.CutPrefix(r.text, byteOrderMark); hasMark {
		if r.hasKeptByteOrderMark = r.layout.mayStartWithMarkValue(); !r.hasKeptByteOrderMark {
			r.text = rest
		}
		return nil
	}
	for mark, name := range encodingMarks {
		if r.layout.charset != nil {
			mark, _, _ = transform.String(newCharsetDecoder(r.layout.charset), mark) // The decoder accepts every byte.
		}
		if strings.HasPrefix(r.text, mark) {
			return sqlerror.New(sqlerror.CharacterNotInRepertoire, "the data starts with the byte order mark of %s", name).
				WithHint("Save the file as UTF-8, and load it without the option ENCODING.")
		}
	}
	return nil
}

// mayStartWithMarkValue reports whether the data has the format in which dumps and subscriptions send values, and the first may start with U+FEFF.
func (l *Layout) mayStartWithMarkValue() bool {
	if l.Format != Text || l.hasHeader || l.delimiter != '\t' || len(l.Columns) == 0 || l.Columns[0].Type.IsArray {
		return false
	}
	category := l.Columns[0].Type.Category()
	return category == types.CategoryString || category == types.CategoryEnum
}

// GetWarning returns nil unless the data could be read in two ways.
func (r *Reader) GetWarning() *sqlerror.Error {
	if !r.hasKeptByteOrderMark {
		return nil
	}
	return sqlerror.New(sqlerror.Warning, "the first value of column %q starts with U+FEFF, which may be the byte order mark of a file", r.layout.Columns[0].Name).
		WithHint("FORMAT csv and HEADER skip a byte order mark.")
}
