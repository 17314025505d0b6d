package types

import (
	"encoding/hex"
	"errors"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tessel/internal/sqlerror"
)

// ParseText parses PostgreSQL's text format and applies the modifier of t. A
// string result shares memory with text. zone, which is nil for UTC, applies to
// a timestamptz without an offset.
func ParseText(t Type, text string, zone *time.Location) (Datum, error) {
	return InputSettings{Zone: zone}.ParseText(t, text)
}

// InputSettings holds the settings of a session that change the meaning of text input.
type InputSettings struct {
	// Zone is nil for UTC.
	Zone      *time.Location
	DateOrder DateOrder
	// Monitor, unless nil, can end the parsing of an array or a JSON document.
	Monitor Monitor
}

// ParseText is the function ParseText with the settings s.
func (s InputSettings) ParseText(t Type, text string) (Datum, error) {
	d, err := parseUnmodifiedText(t, text, s)
	if err != nil {
		return Null, err
	}
	return ApplyModifier(t, d, false)
}

func parseUnmodifiedText(t Type, text string, settings InputSettings) (Datum, error) {
	if t == Int2Vector {
		text = "{" + strings.Join(strings.Fields(text), ",") + "}"
	}
	if t.IsArray {
		return parseArray(t, text, settings)
	}
	switch t.Kind {
	case KindBool:
		return parseBool(text)
	case KindRegProc:
		return ParseText(Text, strings.TrimPrefix(text, "pg_catalog."), nil)
	case KindRegType:
		if named, ok := lookupTypeSpelling(text); ok {
			return NewInt(int64(named.OID())), nil
		}
		if oid, err := parseInt(OID, text); err == nil {
			return oid, nil
		}
		return Null, sqlerror.New(sqlerror.UndefinedObject, "type %q does not exist", text)
	case KindInt2, KindInt4, KindInt8, KindOID, KindRegClass, KindRegNamespace:
		return parseInt(t, text)
	case KindLSN:
		return parseLSN(text)
	case KindFloat4, KindFloat8:
		return parseFloat(t, text)
	case KindNumeric:
		value, err := ParseNumeric(text)
		return NewNumeric(value), err
	case KindDate, KindTime, KindTimestamp, KindTimestampTZ:
		value, err := parseDateTime(t, text, settings)
		return NewInt(value), err
	case KindInterval:
		value, err := ParseInterval(text, UnitSecond)
		return NewInterval(value), err
	case KindUUID:
		return parseUUID(text)
	case KindInet:
		return parseInet(text)
	case KindEnum:
		return parseEnum(t, text)
	case KindBytea:
		return parseBytea(text)
	}
	if err := CheckEncoding(text); err != nil {
		return Null, err
	}
	switch t.Kind {
	case KindJSON, KindJSONB:
		return parseJSON(t, text, settings.Monitor)
	case KindChar:
		text = strings.TrimRight(text, " ")
	case KindName:
		text = truncateBytes(text, maxNameLength)
	case KindInternalChar:
		text = parseInternalChar(text)
	}
	return NewString(text), nil
}

// parseInternalChar returns the first byte of text, or the byte for a backslash and three octal digits.
func parseInternalChar(text string) string {
	if len(text) == len(`\377`) && text[0] == '\\' {
		if code, err := strconv.ParseUint(text[1:], 8, 9); err == nil {
			return strings.TrimPrefix(string([]byte{byte(code)}), "\x00")
		}
	}
	return text[:min(len(text), 1)]
}

const maxNameLength = 63

// truncateBytes returns the longest prefix of whole characters within length bytes.
func truncateBytes(text string, length int) string {
	if len(text) <= length {
		return text
	}
	return strings.ToValidUTF8(text[:length], "")
}

// CheckEncoding returns an error unless text is valid UTF-8 without a zero byte.
func CheckEncoding(text string) error {
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return sqlerror.New(sqlerror.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	}
	return nil
}

// typeAliases holds the spellings that only the SQL grammar defines.
var typeAliases = map[string]Type{"int": Int4, "decimal": NumericType, "float": Float8, "char": Char}

func lookupTypeSpelling(text string) (Type, bool) {
	name := strings.TrimPrefix(strings.ToLower(trimSpace(text)), "pg_catalog.")
	if alias, ok := typeAliases[name]; ok {
		return alias, true
	}
	return LookupName(name)
}

func parseBool(text string) (Datum, error) {
	switch word := strings.ToLower(trimSpace(text)); {
	case word == "":
	case word == "1" || word == "on" || strings.HasPrefix("true", word) || strings.HasPrefix("yes", word):
		return NewBool(true), nil
	case word == "0" || word == "of" || word == "off" || strings.HasPrefix("false", word) || strings.HasPrefix("no", word):
		return NewBool(false), nil
	}
	return Null, newSyntaxError(Bool, text)
}

func newInputRangeError(t Type, text string) error {
	return sqlerror.New(sqlerror.NumericValueOutOfRange, `value "%s" is out of range for type %s`, text, t)
}

func parseInt(t Type, text string) (Datum, error) {
	value, err := strconv.Atoi(trimSpace(text))
	if err != nil && errors.Is(err, strconv.ErrSyntax) {
		return Null, newSyntaxError(t, text)
	}
	if minimum, maximum := t.IntRange(); err != nil || int64(value) < minimum || int64(value) > maximum {
		return Null, newInputRangeError(t, text)
	}
	return NewInt(int64(value)), nil
}

func parseFloat(t Type, text string) (Datum, error) {
	value, err := strconv.ParseFloat(trimSpace(text), 8*int(t.Size()))
	if errors.Is(err, strconv.ErrSyntax) || strings.Contains(text, "_") {
		return Null, newSyntaxError(t, text)
	}
	if value == 0 {
		if mantissa, _, _ := strings.Cut(strings.ToLower(text), "e"); strings.ContainsAny(mantissa, "123456789") {
			err = strconv.ErrRange
		}
	}
	if err != nil {
		return Null, newInputRangeError(t, text)
	}
	return NewFloat(value), nil
}

const uuidLength = 16

// parseUUID accepts optional braces, and a hyphen after any group of four digits.
func parseUUID(text string) (Datum, error) {
	rest := text
	if strings.HasPrefix(rest, "{") && strings.HasSuffix(rest, "}") {
		rest = rest[1 : len(rest)-1]
	}
	var decoded [uuidLength]byte
	for offset := 0; offset < uuidLength; offset += 2 {
		if offset > 0 {
			rest = strings.TrimPrefix(rest, "-")
		}
		if count, _ := hex.Decode(decoded[offset:], viewBytes(rest[:min(4, len(rest))])); count != 2 {
			return Null, newSyntaxError(UUID, text)
		}
		rest = rest[4:]
	}
	if rest != "" {
		return Null, newSyntaxError(UUID, text)
	}
	return NewString(string(decoded[:])), nil
}

func parseBytea(text string) (Datum, error) {
	if digits, isHex := strings.CutPrefix(text, `\x`); isHex {
		groups := strings.Fields(digits)
		decoded, err := hex.DecodeString(strings.Join(groups, ""))
		if err != nil || slices.ContainsFunc(groups, func(group string) bool { return len(group)%2 != 0 }) {
			return Null, sqlerror.New(sqlerror.InvalidParameterValue, "invalid hexadecimal data")
		}
		return NewString(string(decoded)), nil
	}
	var decoded []byte
	for rest := text; ; {
		literal, escape, hasEscape := strings.Cut(rest, `\`)
		if decoded = append(decoded, literal...); !hasEscape {
			return NewString(string(decoded)), nil
		}
		if strings.HasPrefix(escape, `\`) {
			decoded, rest = append(decoded, '\\'), escape[1:]
			continue
		}
		value, err := strconv.ParseUint(escape[:min(3, len(escape))], 8, 8)
		if err != nil || len(escape) < 3 {
			return Null, newSyntaxError(Bytea, text)
		}
		decoded, rest = append(decoded, byte(value)), escape[3:]
	}
}

// FormatText returns the result of AppendText as a string.
func FormatText(t Type, d Datum, zone *time.Location) string {
	var buffer [64]byte
	return string(AppendText(buffer[:0], t, d, zone))
}

// AppendText appends d, which must not be NULL, in PostgreSQL's text format. A
// timestamptz is shown in zone, which is nil for UTC.
func AppendText(buffer []byte, t Type, d Datum, zone *time.Location) []byte {
	if t.isTuple() {
		return appendTupleText(buffer, t, d)
	}
	if t.IsArray {
		return appendArrayText(buffer, t, d, zone)
	}
	switch t.Kind {
	case KindBool:
		return append(buffer, "ft"[NewBool(d.Bool()).bits])
	case KindRegType:
		if named, ok := LookupOID(uint32(d.bits)); ok {
			return append(buffer, named.String()...)
		}
		return strconv.AppendInt(buffer, d.bits, 10)
	case KindInt2, KindInt4, KindInt8, KindOID, KindRegClass, KindRegNamespace:
		return strconv.AppendInt(buffer, d.bits, 10)
	case KindFloat4:
		return appendFloat(buffer, d.Float(), 32, 1e6)
	case KindFloat8:
		return appendFloat(buffer, d.Float(), 64, 1e15)
	case KindNumeric:
		return d.Numeric().Append(buffer)
	case KindDate, KindTimestamp, KindTimestampTZ:
		return appendDateTime(buffer, t.Kind, d.bits, zone)
	case KindLSN:
		return appendLSN(buffer, d.bits)
	case KindTime:
		return appendClock(buffer, uint64(d.bits))
	case KindInterval:
		return d.Interval().Append(buffer)
	case KindUUID:
		return appendUUID(buffer, viewBytes(d.text))
	case KindInet:
		return appendInetText(buffer, d.Inet())
	case KindEnum:
		return append(buffer, t.Enum.getLabel(d.bits)...)
	case KindBytea:
		return hex.AppendEncode(append(buffer, `\x`...), viewBytes(d.text))
	case KindInternalChar:
		if d.text != "" && d.text[0] >= utf8.RuneSelf {
			return strconv.AppendUint(append(buffer, '\\'), uint64(d.text[0]), 8)
		}
		return append(buffer, d.text...)
	case KindChar:
		padding := max(t.MaxLength()-utf8.RuneCountInString(d.text), 0)
		return append(append(buffer, d.text...), strings.Repeat(" ", padding)...)
	default:
		return append(buffer, d.text...)
	}
}

// appendFloat appends the shortest text that parses back to value. It uses an
// exponent from exponentThreshold upward and below 0.0001.
func appendFloat(buffer []byte, value float64, bitSize int, exponentThreshold float64) []byte {
	lowerThreshold := 1e-4
	if bitSize == 32 {
		lowerThreshold = float64(float32(lowerThreshold))
	}
	switch magnitude := math.Abs(value); {
	case math.IsInf(value, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(value, -1):
		return append(buffer, "-Infinity"...)
	case magnitude >= exponentThreshold:
		return appendLargeFloat(buffer, value, bitSize)
	case magnitude < lowerThreshold && magnitude != 0:
		return strconv.AppendFloat(buffer, value, 'e', -1, bitSize)
	default:
		return strconv.AppendFloat(buffer, value, 'f', -1, bitSize)
	}
}

// appendLargeFloat avoids a text such as 1e+23, which is exactly halfway between two floats and so
// parses back only by the rule for ties. PostgreSQL prints further digits then.
func appendLargeFloat(buffer []byte, value float64, bitSize int) []byte {
	start, mantissaBits := len(buffer), 53
	if bitSize == 32 {
		mantissaBits = 24
	}
	buffer = strconv.AppendFloat(buffer, value, 'e', -1, bitSize)
	// A tie is an integer, and an odd one of mantissaBits+1 bits times a power of two.
	for math.Abs(value) >= math.Ldexp(1, mantissaBits) {
		text := string(buffer[start:])
		exact, _, err := big.ParseFloat(text, 10, uint(2*mantissaBits), big.ToZero)
		if err != nil || exact.Acc() != big.Exact || int(exact.MinPrec()) != mantissaBits+1 {
			break
		}
		mantissa, _, _ := strings.Cut(strings.TrimPrefix(text, "-"), "e")
		buffer = strconv.AppendFloat(buffer[:start], value, 'e', max(len(mantissa)-1, 1), bitSize)
	}
	return buffer
}

func appendUUID(buffer, uuid []byte) []byte {
	for _, length := range [...]int{4, 2, 2, 2} {
		buffer, uuid = append(hex.AppendEncode(buffer, uuid[:length]), '-'), uuid[length:]
	}
	return hex.AppendEncode(buffer, uuid)
}
