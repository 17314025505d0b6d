package copyformat

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/transform"
)

// charsetDecoder converts a single-byte encoding to UTF-8. It writes utf8.RuneError, for which no such
// encoding has a byte, in place of a byte without a character.
type charsetDecoder struct {
	transform.NopResetter
	characters [256]rune
}

func newCharsetDecoder(charset *charmap.Charmap) *charsetDecoder {
	decoder := &charsetDecoder{}
	// Package charmap omits the control characters 0x80 to 0x9f from most parts of ISO 8859.
	isISO := strings.HasPrefix(charset.String(), "ISO 8859")
	for code := range decoder.characters {
		if decoder.characters[code] = charset.DecodeByte(byte(code)); isISO && code < 0xa0 {
			decoder.characters[code] = rune(code)
		}
	}
	return decoder
}

// Transform implements transform.Transformer.
func (d *charsetDecoder) Transform(destination, source []byte, _ bool) (writtenCount, readCount int, err error) {
	for index, code := range source {
		if writtenCount+utf8.RuneLen(d.characters[code]) > len(destination) {
			return writtenCount, index, transform.ErrShortDst
		}
		writtenCount += utf8.EncodeRune(destination[writtenCount:], d.characters[code])
	}
	return writtenCount, len(source), nil
}
