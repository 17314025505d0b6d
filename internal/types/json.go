package types

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"tessel/internal/sqlerror"
)

func parseJSON(t Type, text string, monitor Monitor) (Datum, error) {
	if t.Kind == KindJSON {
		return NewString(text), checkJSONSyntax(text)
	}
	value, err := DecodeJSON(text, monitor)
	if err != nil {
		return Null, err
	}
	return NewJSONB(value), nil
}

func checkJSONSyntax(text string) error {
	if !json.Valid(viewBytes(text)) {
		return sqlerror.New(sqlerror.InvalidTextRepresentation, "invalid input syntax for type json")
	}
	return nil
}

// CheckJSONEscapes rejects the escapes in valid JSON that text cannot represent: \u0000 and unpaired surrogates.
func CheckJSONEscapes(text string) error {
	for {
		_, escape, isFound := strings.Cut(text, `\`)
		if !isFound {
			return nil
		}
		if text = escape[1:]; escape[0] != 'u' {
			continue
		}
		character := parseCodeUnit(text)
		if character == 0 {
			return sqlerror.New(sqlerror.UntranslatableCharacter, `unsupported Unicode escape sequence \u0000`)
		}
		if utf16.IsSurrogate(character) {
			var hasSecond bool
			if text, hasSecond = strings.CutPrefix(text[4:], `\u`); !hasSecond || utf16.DecodeRune(character, parseCodeUnit(text)) == utf8.RuneError {
				return sqlerror.New(sqlerror.InvalidTextRepresentation, `invalid input syntax for type json: unpaired surrogate \u%04x`, character)
			}
		}
	}
}

// parseCodeUnit parses the four hexadecimal digits at the start of text.
func parseCodeUnit(text string) rune {
	unit, _ := strconv.ParseUint(text[:4], 16, 16)
	return rune(unit)
}

// DecodeJSON parses text into nil, bool, string, Numeric, []any and map[string]any. monitor may be nil.
func DecodeJSON(text string, monitor Monitor) (any, error) {
	if err := checkJSONSyntax(text); err != nil {
		return nil, err
	}
	decoder := jsonDecoder{remaining: text, meter: parseMeter{monitor: monitor}}
	return decoder.decodeValue()
}

// jsonDecoder reads valid JSON, whose nesting json.Valid has also bounded. It
// avoids the buffers and the reflection of encoding/json.
type jsonDecoder struct {
	remaining string
	meter     parseMeter
}

// peek returns the first byte of the next token that is not a comma or a colon.
func (d *jsonDecoder) peek() byte {
	for d.remaining[0] <= ' ' || d.remaining[0] == ',' || d.remaining[0] == ':' {
		d.remaining = d.remaining[1:]
	}
	return d.remaining[0]
}

func (d *jsonDecoder) take(length int) (token string) {
	token, d.remaining = d.remaining[:length], d.remaining[length:]
	return token
}

// decodeMembers calls decodeMember for each member of the array or object that starts here.
func (d *jsonDecoder) decodeMembers(decodeMember func() error) error {
	for d.take(1); d.peek() != ']' && d.peek() != '}'; {
		if err := cmp.Or(decodeMember(), d.meter.addElement(0, 0)); err != nil {
			return err
		}
	}
	d.take(1)
	return nil
}

func (d *jsonDecoder) decodeValue() (any, error) {
	switch first := d.peek(); first {
	case '"':
		return d.decodeString()
	case '[':
		elements := []any{}
		err := d.decodeMembers(func() error {
			element, err := d.decodeValue()
			elements = append(elements, element)
			return err
		})
		return elements, err
	case '{':
		object := map[string]any{}
		return object, d.decodeMembers(func() error {
			key, err := d.decodeString()
			if err == nil {
				object[key], err = d.decodeValue()
			}
			return err
		})
	}
	length := strings.IndexAny(d.remaining, ",]} \t\r\n")
	if length < 0 {
		length = len(d.remaining)
	}
	switch token := d.take(length); token {
	case "null":
		return nil, nil
	case "true", "false":
		return token == "true", nil
	default:
		number, err := ParseNumeric(token)
		// A byte of the magnitude has at most 2.5 digits.
		return number, cmp.Or(err, d.meter.addElement(len(token), max(len(number.magnitude)*5/2, number.Scale())))
	}
}

func (d *jsonDecoder) decodeString() (string, error) {
	end, hasEscape := 1, false
	for ; d.remaining[end] != '"'; end++ {
		if d.remaining[end] == '\\' {
			end, hasEscape = end+1, true
		}
	}
	literal := d.take(end + 1)
	if !hasEscape {
		return literal[1:end], nil
	}
	if err := CheckJSONEscapes(literal); err != nil {
		return "", err
	}
	var text string
	err := json.Unmarshal(viewBytes(literal), &text)
	return text, err
}

// NewJSONB returns the jsonb datum for a value of the form that DecodeJSON returns.
func NewJSONB(value any) Datum { return NewString(string(appendJSON(make([]byte, 0, 64), value))) }

// CompareJSONKeys orders keys as jsonb does: by length, then by byte.
func CompareJSONKeys(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// SortJSONKeys returns the keys of object in jsonb's order.
func SortJSONKeys(object map[string]any) []string {
	return slices.SortedFunc(maps.Keys(object), CompareJSONKeys)
}

func appendJSON(buffer []byte, value any) []byte {
	appendSeparator := func(index int) {
		if index > 0 {
			buffer = append(buffer, ", "...)
		}
	}
	switch value := value.(type) {
	case bool:
		return strconv.AppendBool(buffer, value)
	case Numeric:
		return value.Append(buffer)
	case string:
		return appendJSONString(buffer, value)
	case []any:
		buffer = append(buffer, '[')
		for i, element := range value {
			appendSeparator(i)
			buffer = appendJSON(buffer, element)
		}
		return append(buffer, ']')
	case map[string]any:
		buffer = append(buffer, '{')
		for i, key := range SortJSONKeys(value) {
			appendSeparator(i)
			buffer = appendJSON(append(appendJSONString(buffer, key), ": "...), value[key])
		}
		return append(buffer, '}')
	default:
		return append(buffer, "null"...)
	}
}

// appendJSONString escapes fewer characters than encoding/json, as PostgreSQL does.
func appendJSONString(buffer []byte, text string) []byte {
	buffer = append(buffer, '"')
	for _, character := range []byte(text) {
		if character >= ' ' && character != '"' && character != '\\' {
			buffer = append(buffer, character)
		} else if index := strings.IndexByte("\"\\\b\f\n\r\t", character); index >= 0 {
			buffer = append(buffer, '\\', `"\bfnrt`[index])
		} else {
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		}
	}
	return append(buffer, '"')
}
