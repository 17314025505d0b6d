package expr

import (
	"math"
	"slices"
	"time"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// getUniformOffset returns the one offset that zone has at all timestamps of a
// flat vector and at the start of their weeks. ok is false if there is none, or
// if a timestamp is infinite or near the limits, so kernels need no range checks.
func getUniformOffset(timestamps *vector.Vector, zone *time.Location) (offset int64, ok bool) {
	const margin = 9 * types.MicrosecondsPerDay
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for i, timestamp := range timestamps.Ints {
		if timestamps.Nulls == nil || !timestamps.Nulls[i] {
			first, last = min(first, timestamp), max(last, timestamp)
		}
	}
	if timestamps.IsConstant || first > last || first < types.MinTimestamp+margin || last > types.MaxTimestamp-margin {
		return 0, false
	}
	_, end := types.TimestampToTime(first - margin).In(zone).ZoneBounds()
	return types.GetZoneOffset(first, zone), end.IsZero() || types.TimestampToTime(last+margin).Before(end)
}

// binTimestamps rounds down to origin plus a multiple of stride. It reuses the
// previous bin, because neighboring rows tend to be close in time.
func binTimestamps(timestamps, result *vector.Vector, stride, origin int64) bool {
	start := origin
	return mapInts(timestamps, result, func(timestamp int64) (int64, bool) {
		if uint64(timestamp-start) >= uint64(stride) {
			_, remainder := types.FloorDivide(timestamp-origin, stride)
			start = timestamp - remainder
		}
		return start, true
	})
}

// truncateVector implements date_trunc for units up to a week.
func truncateVector(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	unit, ok := types.LookupUnit(arguments[0].Strings[0])
	if !ok || !arguments[0].IsConstant || unit > types.UnitWeek {
		return false
	}
	offset, ok := getUniformOffset(arguments[1], getZone(call, result.Type))
	return ok && binTimestamps(arguments[1], result, getFixedLength(unit.Length()), firstMonday-offset)
}

func binVector(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	// Values below limit (about 70,000 years) leave room for their differences.
	const limit = 1 << 61
	stride, err := getStride(arguments[0].Get(0).Interval())
	origin := arguments[2].Ints[0]
	if err != nil || !arguments[0].IsConstant || !arguments[2].IsConstant || max(stride, origin, ^origin) > limit {
		return false
	}
	return binTimestamps(arguments[1], result, stride, origin) && !slices.ContainsFunc(arguments[1].Ints, func(timestamp int64) bool {
		return timestamp < types.MinTimestamp+stride || timestamp > limit
	})
}

// extractVector implements extract and date_part on timestamps.
func extractVector(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	source := call.Expr.Arguments[1].Type
	selected, err := lookupField(arguments[0].Strings[0], source)
	if err != nil || !arguments[0].IsConstant {
		return false
	}
	zone := getZone(call, source)
	if selected.isEpoch {
		zone = time.UTC
	}
	offset, ok := getUniformOffset(arguments[1], zone)
	if !ok {
		return false
	}
	result.Scale = selected.scale * int(toInt(result.Type.Kind == types.KindNumeric))
	for i, timestamp := range arguments[1].Ints {
		if result.Nulls != nil && result.Nulls[i] {
			continue
		}
		value, ok := selected.read(timestamp, offset)
		if !ok {
			return false
		}
		if result.Type.Kind == types.KindNumeric {
			result.Ints[i] = value
		} else {
			result.Floats[i] = types.NumericFromFixed(value, selected.scale).Float()
		}
	}
	return true
}
