package types

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tessel/internal/sqlerror"
)

func parseJSON(t Type, text string) (Datum, error) {
	value, err := DecodeJSON(text)
	if err != nil || t.Kind == KindJSON {
		return NewString(text), err
	}
	return NewJSONB(value), nil
}

// DecodeJSON parses text into nil, bool, string, Numeric, []any and map[string]any.
func DecodeJSON(text string) (any, error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var value any
	if decoder.Decode(&value) != nil || strings.Trim(text[decoder.InputOffset():], " \t\r\n") != "" {
		return nil, sqlerror.New(sqlerror.InvalidTextRepresentation, "invalid input syntax for type json")
	}
	return convertJSONScalars(value)
}

// convertJSONScalars replaces numbers by Numeric and rejects strings that text cannot hold.
func convertJSONScalars(value any) (converted any, err error) {
	switch value := value.(type) {
	case json.Number:
		return ParseNumeric(string(value))
	case string:
		if strings.IndexByte(value, 0) >= 0 {
			return nil, sqlerror.New(sqlerror.UntranslatableCharacter, `unsupported Unicode escape sequence \u0000`)
		}
	case []any:
		for i := 0; i < len(value) && err == nil; i++ {
			value[i], err = convertJSONScalars(value[i])
		}
	case map[string]any:
		for key, member := range value {
			if _, err = convertJSONScalars(key); err != nil {
				return nil, err
			}
			if value[key], err = convertJSONScalars(member); err != nil {
				return nil, err
			}
		}
	}
	return value, err
}

// NewJSONB returns the jsonb datum for a value of the form that DecodeJSON returns.
func NewJSONB(value any) Datum { return NewString(string(appendJSON(nil, value))) }

// SortJSONKeys returns the keys of object in jsonb's order: by length, then by byte.
func SortJSONKeys(object map[string]any) []string {
	return slices.SortedFunc(maps.Keys(object), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
	})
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
		if index := strings.IndexByte("\"\\\b\f\n\r\t", character); index >= 0 {
			buffer = append(buffer, '\\', `"\bfnrt`[index])
		} else if character < ' ' {
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		} else {
			buffer = append(buffer, character)
		}
	}
	return append(buffer, '"')
}
