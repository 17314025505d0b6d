package types

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"tessel/internal/sqlerror"
)

// appendDigits appends the decimal digits of the absolute value of the coefficient.
func (n Numeric) appendDigits(buffer []byte) []byte {
	if n.magnitude != "" {
		return append(buffer, new(big.Int).SetBytes(viewBytes(n.magnitude)).String()...)
	}
	return strconv.AppendUint(buffer, getAbsolute(n.coefficient), 10)
}

// Append appends n in PostgreSQL's text format.
func (n Numeric) Append(buffer []byte) []byte {
	if n.IsNaN() {
		return append(buffer, "NaN"...)
	}
	if n.coefficient < 0 {
		buffer = append(buffer, '-')
	}
	var scratch [20]byte
	digits := n.appendDigits(scratch[:0])
	integerLength := len(digits) - n.Scale()
	if integerLength > 0 {
		buffer, digits = append(buffer, digits[:integerLength]...), digits[integerLength:]
	} else {
		buffer = append(buffer, '0')
	}
	if n.scale > 0 {
		buffer = append(buffer, '.')
	}
	for range -integerLength {
		buffer = append(buffer, '0')
	}
	return append(buffer, digits...)
}

// String returns n in PostgreSQL's text format.
func (n Numeric) String() string { return string(n.Append(nil)) }

// Float returns the nearest float64, which is infinite if n is too large.
func (n Numeric) Float() float64 {
	const maxExactInteger = 1 << 53
	if coefficient, scale, ok := n.Fixed(); ok && scale <= MaxFixedScale &&
		coefficient < maxExactInteger && coefficient > -maxExactInteger {
		return float64(coefficient) / float64(powersOfTen[scale])
	}
	value, _ := strconv.ParseFloat(n.String(), 64)
	return value
}

// NumericFromFloat converts value with the given count of significant digits.
// PostgreSQL's casts use 15 for double precision and 6 for real.
func NumericFromFloat(value float64, significantDigits int) (Numeric, error) {
	if math.IsNaN(value) {
		return NumericNaN(), nil
	}
	return ParseNumeric(strconv.FormatFloat(value, 'g', significantDigits, 64))
}

// ParseNumeric parses PostgreSQL's text format.
func ParseNumeric(text string) (Numeric, error) {
	rest, isNegative := cutSign(trimSpace(text))
	integer, rest := cutDigits(rest)
	var fraction string
	if strings.HasPrefix(rest, ".") {
		fraction, rest = cutDigits(rest[1:])
	}
	if integer == "" && fraction == "" {
		return parseSpecialNumeric(text)
	}
	scale := len(fraction)
	if rest != "" {
		exponent, err := strconv.ParseInt(rest[1:], 10, 64)
		if err != nil || (rest[0] != 'e' && rest[0] != 'E') {
			return Numeric{}, newSyntaxError(NumericType, text)
		}
		scale -= int(max(min(exponent, math.MaxInt32), math.MinInt32))
	}
	if scale > MaxNumericScale || len(strings.TrimLeft(integer, "0"))+len(fraction)-scale > MaxNumericIntegerDigits {
		return Numeric{}, NewNumericOverflowError()
	}
	var parsed Numeric
	if len(integer)+len(fraction) <= MaxFixedScale && scale >= 0 {
		parsed = NumericFromFixed(parseDigits(integer)*powersOfTen[len(fraction)]+parseDigits(fraction), scale)
	} else {
		coefficient, _ := new(big.Int).SetString(integer+fraction, 10)
		parsed = NumericFromBig(coefficient, scale)
	}
	if isNegative {
		return parsed.Negate(), nil
	}
	return parsed, nil
}

func parseSpecialNumeric(text string) (Numeric, error) {
	word := strings.ToLower(trimSpace(text))
	if word == "nan" {
		return NumericNaN(), nil
	}
	if word, _ = cutSign(word); word == "inf" || word == "infinity" {
		return Numeric{}, sqlerror.Unsupported("infinity in type numeric")
	}
	return Numeric{}, newSyntaxError(NumericType, text)
}
