package expr

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// zonePeriod is the timestamps [start, start+length) during which a zone has one offset.
type zonePeriod struct {
	start  int64
	length uint64
	offset int64
}

func (p zonePeriod) contains(timestamp int64) bool { return uint64(timestamp-p.start) < p.length }

// zoneCache finds the offsets of a zone without searching its transitions for every row.
type zoneCache struct {
	zone    *time.Location
	current zonePeriod
	periods []zonePeriod
	// truncations is nil, or has a power of two length and is direct-mapped by date.
	truncations []dateTruncation
}

const maxTruncationCount = 2048

// dateTruncation is the result of date_trunc for the timestamps of one local date.
type dateTruncation struct {
	date, result int64
	unit         types.Unit
	isSet        bool
}

// getZoneCache returns the cache that call keeps for zone.
func getZoneCache(call *Call, zone *time.Location) *zoneCache {
	if call.zoneCache == nil || call.zoneCache.zone != zone {
		call.zoneCache = &zoneCache{zone: zone}
	}
	return call.zoneCache
}

// seek makes current the period of timestamp. It returns false if timestamp is
// infinite or near the limits, so that kernels need no other range checks.
func (c *zoneCache) seek(timestamp int64) bool {
	return c.current.contains(timestamp) || c.load(timestamp)
}

func (c *zoneCache) load(timestamp int64) bool {
	const (
		margin         = 30 * types.MicrosecondsPerDay
		maxPeriodCount = 32
	)
	for _, period := range c.periods {
		if period.contains(timestamp) {
			c.current = period
			return true
		}
	}
	start, end := int64(types.MinTimestamp+margin), int64(types.MaxTimestamp-margin)
	if timestamp < start || timestamp >= end {
		return false
	}
	first, last := types.GetZonePeriod(timestamp, c.zone)
	start, end = max(start, first), min(end, last)
	c.current = zonePeriod{start: start, length: uint64(end - start), offset: types.GetZoneOffset(timestamp, c.zone)}
	c.periods = append(c.periods[:len(c.periods)%maxPeriodCount], c.current)
	return true
}

// binner finds the start of the bin of a value. It reuses the previous bin,
// because neighboring rows tend to be close in time.
type binner struct{ start, stride int64 }

func (b *binner) find(value int64) int64 {
	if uint64(value-b.start) >= uint64(b.stride) {
		_, excess := types.FloorDivide(value-b.start, b.stride)
		b.start = value - excess
	}
	return b.start
}

// getConstantZone is getOptionalZone for vectors. ok is false for a name that varies or is invalid.
func getConstantZone(call *Call, arguments []*vector.Vector, index int) (zone *time.Location, ok bool) {
	if index >= len(arguments) {
		return call.Environment.GetZone(call.Expr.Type), true
	}
	zone, err := resolveZoneArgument(call, arguments[index].Strings[0])
	return zone, err == nil && arguments[index].IsConstant
}

func truncateVector(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	unit, isUnitValid := types.LookupUnit(arguments[0].Strings[0])
	zone, isZoneValid := getConstantZone(call, arguments, 2)
	if !isUnitValid || !isZoneValid || !arguments[0].IsConstant || arguments[1].IsConstant {
		return false
	}
	offsets, results := getZoneCache(call, zone), result.Ints
	if unit < types.UnitDay {
		bins := binner{stride: unit.Length().Microseconds}
		for i, timestamp := range arguments[1].Ints {
			// Half the range keeps the distance between two bins from overflowing.
			if !offsets.seek(timestamp) || timestamp > math.MaxInt64/2 {
				return false
			}
			results[i] = bins.find(timestamp+offsets.current.offset) - offsets.current.offset
		}
		return true
	}
	// The result depends only on the local date, so a direct-mapped table remembers it.
	if length := min(1<<bits.Len(uint(len(results))), maxTruncationCount); len(offsets.truncations) < length {
		offsets.truncations = make([]dateTruncation, length)
	}
	memo := offsets.truncations
	for i, timestamp := range arguments[1].Ints {
		if !offsets.seek(timestamp) {
			return false
		}
		date, _ := types.FloorDivide(timestamp+offsets.current.offset, types.MicrosecondsPerDay)
		entry := &memo[int(date)&(len(memo)-1)]
		if !entry.isSet || entry.date != date || entry.unit != unit {
			truncated, err := truncateInZone(timestamp, unit, zone)
			if err != nil {
				return false
			}
			*entry = dateTruncation{date: date, result: truncated.Int(), unit: unit, isSet: true}
		}
		results[i] = entry.result
	}
	return true
}

func binVector(_ *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	// Values below limit (about 70,000 years) leave room for their differences.
	const limit = 1 << 61
	stride, err := getStride(arguments[0].Get(0).Interval())
	origin := arguments[2].Ints[0]
	if err != nil || !arguments[0].IsConstant || !arguments[2].IsConstant || max(stride, origin, ^origin) > limit {
		return false
	}
	bins := binner{start: origin, stride: stride}
	return mapInts(arguments[1], result, func(timestamp int64) (int64, bool) {
		return bins.find(timestamp), timestamp >= types.MinTimestamp+stride && timestamp <= limit
	})
}

// localizeVector implements timestamptz AT TIME ZONE name.
func localizeVector(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	zone, ok := getConstantZone(call, arguments, 0)
	return ok && !types.IsRegionalAbbreviation(arguments[0].Strings[0]) && convertToLocal(getZoneCache(call, zone), arguments[1], result)
}

func convertToLocal(offsets *zoneCache, timestamps, result *vector.Vector) bool {
	return mapInts(timestamps, result, func(timestamp int64) (int64, bool) {
		ok := offsets.seek(timestamp)
		return timestamp + offsets.current.offset, ok
	})
}

// extractVector implements extract and date_part on timestamps.
func extractVector(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
	source := call.Expr.Arguments[1].Type
	selected, err := lookupField(arguments[0].Strings[0], source)
	if err != nil || !arguments[0].IsConstant || arguments[1].IsConstant {
		return false
	}
	offsets, isNumeric := getZoneCache(call, call.Environment.GetZone(source)), result.Type.Kind == types.KindNumeric
	if isNumeric {
		result.Scale = selected.scale
	}
	for i, timestamp := range arguments[1].Ints {
		if !offsets.seek(timestamp) {
			return false
		}
		value, ok := selected.read(timestamp, offsets.current.offset)
		if !ok {
			return false
		}
		if isNumeric {
			result.Ints[i] = value
		} else {
			result.Floats[i] = selected.toFloat(value)
		}
	}
	return true
}

// newDateKernel applies a kernel for integers to dates and numbers of days. It declines dates that are infinite or out of range.
func newDateKernel(compute kernel) kernel {
	hasInvalidDate := func(values *vector.Vector) bool {
		if values.Type != types.Date {
			return false
		}
		minimum, maximum := vector.FindBounds(values.Ints)
		_, minimumErr := types.CheckDate(minimum)
		_, maximumErr := types.CheckDate(maximum)
		return minimumErr != nil || maximumErr != nil
	}
	return func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
		return !slices.ContainsFunc(arguments, hasInvalidDate) && compute(call, arguments, result) && !hasInvalidDate(result)
	}
}
