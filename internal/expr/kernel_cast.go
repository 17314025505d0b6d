package expr

import (
	"strconv"

	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// castVector converts between numbers, from integers to text, and from timestamps to local dates and times.
func castVector(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	source, target := arguments[0], result.Type
	sourceType := call.Expr.Arguments[0].Type
	if source.IsConstant || source.Storage() != vector.StorageInts {
		return false
	}
	precision, scale, hasScale := target.PrecisionAndScale()
	switch {
	case isNumber(sourceType) && hasScale && !target.IsArray:
		return rescaleFixed(call, source, result, scale, types.RoundHalfAway) && hasPrecision(result, precision)
	case isNumber(sourceType) && target.IsInteger() || sourceType.IsInteger() && target == types.NumericType:
		return rescaleFixed(call, source, result, 0, types.RoundHalfAway) && isInRange(result)
	case isNumber(sourceType) && target == types.Float8:
		return convertToFloats(source, result)
	case sourceType.IsInteger() && target == types.Text:
		var digits []byte
		var texts vector.TextArena
		for i, value := range source.Ints {
			digits = strconv.AppendInt(digits[:0], value, 10)
			result.Strings[i] = texts.AddBytes(digits)
		}
		return true
	case sourceType.Kind == types.KindTimestampTZ && target == types.Timestamp:
		return convertToLocal(getZoneCache(call, call.Environment.GetZone(sourceType)), source, result)
	case isDated(sourceType) && sourceType.Kind != types.KindDate && target == types.Date:
		return convertToLocal(getZoneCache(call, call.Environment.GetZone(sourceType)), source, result) &&
			mapInts(result, result, func(local int64) (int64, bool) { return types.TimestampToDate(local), true })
	}
	return false
}

func convertToFloats(source, result *vector.Vector) bool {
	const maxExactInteger = 1 << 53
	if minimum, maximum := simd.FindIntBounds(source.Ints); source.Scale > types.MaxFixedScale || minimum < -maxExactInteger || maximum > maxExactInteger {
		for i, value := range source.Ints {
			if result.Floats[i] = float64(value); source.Scale != 0 {
				result.Floats[i] = types.NumericFromFixed(value, source.Scale).Float()
			}
		}
		return true
	}
	// Both operands are exact, so the quotient is the nearest float.
	divisor, results := float64(types.PowerOfTen(source.Scale)), result.Floats[:len(source.Ints)]
	for i, value := range source.Ints {
		results[i] = float64(value) / divisor
	}
	return true
}

func hasPrecision(values *vector.Vector, precision int) bool {
	minimum, maximum := simd.FindIntBounds(values.Ints)
	return precision > types.MaxFixedScale || minimum > -types.PowerOfTen(precision) && maximum < types.PowerOfTen(precision)
}
