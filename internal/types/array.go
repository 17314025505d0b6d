package types

import (
	"cmp"
	"strings"
	"time"

	"tessel/internal/sqlerror"
)

// MapElements returns the array of convert(element). NULL elements stay NULL.
func MapElements(array Datum, convert func(Datum) (Datum, error)) (Datum, error) {
	elements := array.Elements()
	for i, element := range elements {
		if element.IsNull() {
			continue
		}
		var err error
		if elements[i], err = convert(element); err != nil {
			return Null, err
		}
	}
	return NewArray(elements), nil
}

func newMultidimensionalError() error {
	return sqlerror.Unsupported("an array with several dimensions or explicit bounds")
}

func parseArray(t Type, text string, settings InputSettings) (Datum, error) {
	meter := parseMeter{monitor: settings.Monitor}
	body, hasOpeningBrace := strings.CutPrefix(trimSpace(text), "{")
	if strings.HasPrefix(trimSpace(body), "{") || (strings.HasPrefix(body, "[") && strings.Contains(body, "]={")) {
		return Null, newMultidimensionalError()
	}
	body, hasClosingBrace := strings.CutSuffix(body, "}")
	var elements []Datum
	isValid := hasOpeningBrace && hasClosingBrace
	for hasMore := trimSpace(body) != ""; isValid && hasMore; {
		if err := meter.addElement(0, 0); err != nil {
			return Null, err
		}
		var element Datum
		element, body, isValid = cutArrayElement(trimSpace(body))
		elements = append(elements, element)
		body, hasMore = strings.CutPrefix(trimSpace(body), ",")
	}
	if !isValid || trimSpace(body) != "" {
		return Null, sqlerror.New(sqlerror.InvalidTextRepresentation, `malformed array literal: "%s"`, text)
	}
	for i, element := range elements {
		if element.IsNull() {
			continue
		}
		parsed, err := parseUnmodifiedText(t.Element(), element.text, settings)
		if err = cmp.Or(err, meter.addElement(len(element.text), len(parsed.text))); err != nil {
			return Null, err
		}
		elements[i] = parsed
	}
	return NewArray(elements), nil
}

// cutArrayElement consumes one quoted or unquoted element, as a string or NULL.
func cutArrayElement(text string) (element Datum, rest string, ok bool) {
	rest, isQuoted := strings.CutPrefix(text, `"`)
	terminators := `",{}`
	if isQuoted {
		terminators = `"`
	}
	var unescaped []byte
	significantLength, hasEscape := 0, false
	for ; rest != "" && strings.IndexByte(terminators, rest[0]) < 0; rest = rest[1:] {
		isEscaped := rest[0] == '\\'
		if isEscaped {
			if rest, hasEscape = rest[1:], true; rest == "" {
				// The escaped character was the closing brace.
				return Null, "", false
			}
		}
		if unescaped = append(unescaped, rest[0]); isQuoted || isEscaped || !isSpace(rest[0]) {
			significantLength = len(unescaped)
		}
	}
	element = NewString(string(unescaped[:significantLength]))
	if isQuoted {
		rest, ok = strings.CutPrefix(rest, `"`)
		return element, rest, ok
	}
	if !hasEscape && strings.EqualFold(element.text, "null") {
		return Null, rest, true
	}
	return element, rest, significantLength > 0
}

var arrayElementEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

func appendArrayText(buffer []byte, t Type, array Datum, zone *time.Location) []byte {
	buffer = append(buffer, '{')
	for i, element := range array.Elements() {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		if element.IsNull() {
			buffer = append(buffer, "NULL"...)
			continue
		}
		text := string(AppendText(nil, t.Element(), element, zone))
		if text == "" || strings.EqualFold(text, "null") || strings.ContainsAny(text, "\"\\{}, \t\n\r\v\f") {
			text = `"` + arrayElementEscaper.Replace(text) + `"`
		}
		buffer = append(buffer, text...)
	}
	return append(buffer, '}')
}
