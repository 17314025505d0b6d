package expr

import (
	"math"
	"strconv"
	"strings"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// CastContext is where a cast occurs. Each context allows the casts of the ones before it.
type CastContext uint8

// The cast contexts.
const (
	// Implicit is an argument of a function or operator.
	Implicit CastContext = iota
	// Assignment is a value that is stored in a column.
	Assignment
	// Explicit is CAST or ::.
	Explicit
	never
)

// CanCast reports whether context allows a cast from source to target.
func CanCast(source, target types.Type, context CastContext) bool {
	return getCastContext(source.WithoutModifier(), target.WithoutModifier()) <= context
}

// isTextual reports whether values of t are converted to other types by parsing.
func isTextual(t types.Type) bool { return t.Category() == types.CategoryString || isUnknown(t) }

// isNumber reports whether t is an integer, a float or numeric.
func isNumber(t types.Type) bool {
	return !t.IsArray && t.Kind >= types.KindInt2 && t.Kind <= types.KindNumeric
}

func isObjectID(t types.Type) bool {
	return t == types.OID || t == types.RegType || IsCatalogReference(t)
}

func isJSON(t types.Type) bool { return t == types.JSON || t == types.JSONB }

// wideningRanks orders the numbers, and separately the date and timestamp types.
// A cast to a higher rank is implicit, and one to a lower rank needs an assignment.
var wideningRanks = [...]int{
	types.KindInt2: 1, types.KindInt4: 2, types.KindInt8: 3, types.KindNumeric: 4, types.KindFloat4: 5, types.KindFloat8: 6,
	types.KindDate: 1, types.KindTimestamp: 2, types.KindTimestampTZ: 3,
}

func isDated(t types.Type) bool {
	return t.Category() == types.CategoryDateTime && t.Kind != types.KindTime
}

// otherCasts lists the casts that no rule of getCastContext covers.
var otherCasts = map[[2]types.Type]CastContext{
	{types.Bool, types.Int4}:            Explicit,
	{types.Int4, types.Bool}:            Explicit,
	{types.Timestamp, types.Time}:       Assignment,
	{types.TimestampTZ, types.Time}:     Assignment,
	{types.Time, types.IntervalType}:    Implicit,
	{types.IntervalType, types.Time}:    Assignment,
	{types.JSON, types.JSONB}:           Assignment,
	{types.JSONB, types.JSON}:           Assignment,
	{types.JSONB, types.Bool}:           Explicit,
	{types.InternalChar, types.Text}:    Implicit,
	{types.Text, types.InternalChar}:    Assignment,
	{types.Name, types.Varchar}:         Assignment,
	{types.Name, types.Char}:            Assignment,
	{types.Text, types.RegClass}:        Implicit,
	{types.Varchar, types.RegClass}:     Implicit,
	{types.Varchar, types.InternalChar}: Assignment,
}

func getCastContext(source, target types.Type) CastContext {
	source, target = source.WithoutPadding(), target.WithoutPadding()
	if context, ok := otherCasts[[2]types.Type{source, target}]; ok {
		return context
	}
	switch {
	case source == target || isUnknown(source) || source.IsSameEnum(target):
		return Implicit
	case source.IsArray && target.IsArray:
		return getCastContext(source.Element(), target.Element())
	case isTextual(source) && isTextual(target):
		return Implicit
	case isTextual(target):
		return Assignment
	case isTextual(source):
		return Explicit
	case (isNumber(source) && isNumber(target)) || (isDated(source) && isDated(target)):
		if wideningRanks[source.Kind] < wideningRanks[target.Kind] {
			return Implicit
		}
		return Assignment
	case isObjectID(target) && (source.IsInteger() || isObjectID(source)):
		return Implicit
	case isObjectID(source) && (target == types.Int4 || target == types.Int8):
		return Assignment
	case source == types.JSONB && isNumber(target):
		return Explicit
	}
	return never
}

// isRelabeling reports whether the cast leaves every datum unchanged.
func isRelabeling(source, target types.Type) bool {
	if source.IsArray != target.IsArray || (target.Modifier != 0 && source != target) {
		return false
	}
	source, target = source.Element().WithoutModifier(), target.Element().WithoutModifier()
	switch {
	case source.IsInteger() && target.IsInteger():
		return source.Kind <= target.Kind
	case target == types.Text || target == types.Varchar:
		return isTextual(source) && source.Kind != types.KindPaddedChar
	}
	return source == target || (source == types.Float4 && target == types.Float8) || (isObjectID(source) && isObjectID(target))
}

// castValue evaluates the KindCast node cast on a value that is not NULL.
func castValue(environment *Environment, cast *Expr, value types.Datum) (types.Datum, error) {
	if environment.Literals != nil && isUnknown(cast.Arguments[0].Type) {
		environment = environment.Literals
	}
	if cast.Saturates && cast.Type.IsArray {
		elementCast := &Expr{Kind: KindCast, Type: cast.Type.Element(), Saturates: true, Arguments: []*Expr{NewConstant(types.Null, cast.Arguments[0].Type.Element())}}
		return types.MapElements(value, func(element types.Datum) (types.Datum, error) { return castValue(environment, elementCast, element) })
	}
	source, value := convertPadding(cast.Arguments[0].Type, cast.Type, value)
	converted, err := convertValue(environment, source.WithoutModifier(), cast.Type.WithoutModifier(), value)
	switch {
	case err == nil:
		return types.ApplyModifier(cast.Type, converted, cast.IsExplicit)
	case !cast.Saturates:
		return types.Null, err
	case value.Int() > 0:
		return types.NewInt(types.TimestampInfinity - 1), nil
	default:
		return types.NewInt(types.TimestampNegativeInfinity + 1), nil
	}
}

// convertValue converts between types without modifiers for which a cast exists.
func convertValue(environment *Environment, source, target types.Type, value types.Datum) (types.Datum, error) {
	switch {
	case isRelabeling(source, target):
		return value, nil
	case source.IsArray && target.IsArray:
		return types.MapElements(value, func(element types.Datum) (types.Datum, error) {
			if types.MeasureOutput(source.Element(), element) >= minLongNumericBytes || isTextual(source.Element()) {
				if err := environment.report(0); err != nil {
					return types.Null, err
				}
			}
			return convertValue(environment, source.Element(), target.Element(), element)
		})
	case source.IsArray && source.Kind == types.KindNumeric && isTextual(target):
		// Long numbers take milliseconds each, and the case above can be canceled between them.
		textArray := types.Type{Kind: types.KindText, IsArray: true}
		texts, err := convertValue(environment, source, textArray, value)
		if err != nil {
			return types.Null, err
		}
		return convertValue(environment, textArray, target, texts)
	case source == types.Bool && isTextual(target) && target != types.Name:
		return types.NewString(strconv.FormatBool(value.Bool())), nil
	case source == types.Inet && isTextual(target) && target != types.Name:
		return parseValue(environment, target, string(types.AppendAddress(nil, value.Inet().Addr()))+"/"+strconv.Itoa(value.Inet().Bits()))
	case isTextual(source) || (isJSON(source) && isJSON(target)):
		return parseValue(environment, target, value.Text())
	case isTextual(target) || target.Kind == types.KindEnum:
		return parseValue(environment, target, types.FormatText(source, value, environment.getLocation()))
	case source == types.JSONB:
		return convertJSONScalar(target, value)
	case target == types.Bool:
		return types.NewBool(value.Bool()), nil
	case target.Category() == types.CategoryNumeric:
		return convertNumber(source, target, value)
	default:
		return convertDateTime(environment, source, target, value)
	}
}

var relativeDays = map[string]int64{"yesterday": -1, "today": 0, "tomorrow": 1}

// parseValue extends types.ParseText by the words that refer to the transaction time.
func parseValue(environment *Environment, target types.Type, text string) (types.Datum, error) {
	value, err := environment.GetInputSettings().ParseText(target, text)
	if err == nil || target.Category() != types.CategoryDateTime {
		return value, err
	}
	word := strings.ToLower(strings.TrimSpace(text))
	if word == "now" {
		return environment.readClockAs(TransactionTime, target)
	}
	if days, ok := relativeDays[word]; ok && isDated(target) {
		today, err := environment.readClockAs(TransactionTime, types.Date)
		if err != nil {
			return types.Null, err
		}
		return convertValue(environment, types.Date, target, types.NewInt(today.Int()+days))
	}
	return value, err
}

func convertJSONScalar(target types.Type, value types.Datum) (types.Datum, error) {
	if target == types.Bool && getJSONType(value.Text()) == "boolean" {
		return types.NewBool(value.Text() == "true"), nil
	}
	number, err := types.ParseNumeric(value.Text())
	if err != nil || target == types.Bool {
		return types.Null, sqlerror.New(sqlerror.InvalidParameterValue, "cannot cast jsonb %s to type %s", getJSONType(value.Text()), target)
	}
	return convertNumber(types.NumericType, target, types.NewNumeric(number))
}

// getJSONType returns the result of jsonb_typeof for a valid document.
func getJSONType(document string) string {
	switch strings.TrimSpace(document)[0] {
	case '{':
		return "object"
	case '[':
		return "array"
	case '"':
		return "string"
	case 't', 'f':
		return "boolean"
	case 'n':
		return "null"
	default:
		return "number"
	}
}

func convertNumber(source, target types.Type, value types.Datum) (types.Datum, error) {
	switch target.Class() {
	case types.ClassInt:
		return convertToInt(source, target, value)
	case types.ClassFloat:
		return convertToFloat(source, target, value)
	}
	switch source.Class() {
	case types.ClassInt:
		return types.NewNumeric(types.NumericFromInt(value.Int())), nil
	case types.ClassFloat:
		significantDigits := 15
		if source == types.Float4 {
			significantDigits = 6
		}
		number, err := types.NumericFromFloat(value.Float(), significantDigits)
		return types.NewNumeric(number), err
	default:
		return value, nil
	}
}

func convertToInt(source, target types.Type, value types.Datum) (types.Datum, error) {
	integer, ok := value.Int(), true
	switch source.Class() {
	case types.ClassInt:
		// An object ID and a 32-bit integer convert by reinterpreting the bits.
		if isObjectID(target) && source != types.Int8 {
			integer = int64(uint32(integer))
		} else if isObjectID(source) && target == types.Int4 {
			integer = int64(int32(integer))
		}
	case types.ClassFloat:
		rounded := math.RoundToEven(value.Float())
		integer, ok = int64(rounded), rounded >= math.MinInt64 && rounded < -math.MinInt64
	case types.ClassNumeric:
		if value.Numeric().IsNaN() {
			return types.Null, sqlerror.New(sqlerror.FeatureNotSupported, "cannot convert NaN to %s", target)
		}
		integer, _, ok = value.Numeric().Round(0).Fixed()
	}
	return checkInt(target, integer, ok)
}

// checkInt returns value if ok is true and value is in the range of t.
func checkInt(t types.Type, value int64, ok bool) (types.Datum, error) {
	if minimum, maximum := t.IntRange(); !ok || value < minimum || value > maximum {
		return types.Null, types.NewOutOfRangeError(t)
	}
	return types.NewInt(value), nil
}

func convertToFloat(source, target types.Type, value types.Datum) (types.Datum, error) {
	switch source.Class() {
	case types.ClassInt:
		if target == types.Float4 {
			return types.NewFloat(float64(float32(value.Int()))), nil
		}
		return types.NewFloat(float64(value.Int())), nil
	case types.ClassNumeric:
		if target == types.Float4 {
			return types.ParseText(target, value.Numeric().String(), nil)
		}
		return checkFloat(target, value.Numeric().Float(), false, value.Numeric().Sign() == 0)
	default:
		return checkFloat(target, value.Float(), math.IsInf(value.Float(), 0), value.Float() == 0)
	}
}

// checkFloat rounds value to t. An infinite or zero result is an overflow or
// underflow unless the operands allow it.
func checkFloat(t types.Type, value float64, allowsInfinity, allowsZero bool) (types.Datum, error) {
	if t.Kind == types.KindFloat4 {
		value = float64(float32(value))
	}
	if math.IsInf(value, 0) && !allowsInfinity {
		return types.Null, sqlerror.New(sqlerror.NumericValueOutOfRange, "value out of range: overflow")
	}
	if value == 0 && !allowsZero {
		return types.Null, sqlerror.New(sqlerror.NumericValueOutOfRange, "value out of range: underflow")
	}
	return types.NewFloat(value), nil
}

// convertDateTime converts through the local timestamp.
func convertDateTime(environment *Environment, source, target types.Type, value types.Datum) (types.Datum, error) {
	local := value.Int()
	switch source {
	case types.Time:
		return types.NewInterval(types.Interval{Microseconds: value.Int()}), nil
	case types.IntervalType:
		_, local = value.Interval().Span()
	case types.TimestampTZ:
		local = types.ToLocal(local, environment.getLocation())
	case types.Date:
		var err error
		if local, err = types.DateToTimestamp(local); err != nil {
			return types.Null, err
		}
	}
	switch target {
	case types.Date:
		return types.NewInt(types.TimestampToDate(local)), nil
	case types.Time:
		if types.IsInfiniteTimestamp(local) {
			return types.Null, nil
		}
		_, timeOfDay := types.FloorDivide(local, types.MicrosecondsPerDay)
		return types.NewInt(timeOfDay), nil
	case types.TimestampTZ:
		return checkTimestamp(types.FromLocal(local, environment.getLocation()))
	default:
		return checkTimestamp(local)
	}
}

// checkTimestamp returns timestamp if it is infinite or in range.
func checkTimestamp(timestamp int64) (types.Datum, error) {
	if types.IsInfiniteTimestamp(timestamp) {
		return types.NewInt(timestamp), nil
	}
	return wrapInt(types.CheckTimestamp(timestamp))
}

func wrapInt(value int64, err error) (types.Datum, error) { return types.NewInt(value), err }

// IsCatalogReference reports whether t is an object ID whose text form is a name in the catalog.
func IsCatalogReference(t types.Type) bool { return t == types.RegClass || t == types.RegNamespace }
