package tablepartition

import (
	"math"
	"slices"
	"time"

	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The functions of a policy take times as timestamptz values. A date or a timestamp without time zone counts as UTC.

const (
	// gridOrigin is a multiple of every interval without months: Monday, 3 January 2000.
	gridOrigin = 2 * types.MicrosecondsPerDay
	// gridOriginYear starts an interval of months.
	gridOriginYear = 2000
	// Longer intervals are refused, so that the premade partitions end within the range of a timestamp.
	maxIntervalMonths, maxIntervalDays = 120, 3660
)

// CheckPolicy fails unless a table whose partition key has keyType can have policy.
func CheckPolicy(policy *schema.PartitionPolicy, keyType types.Type) error {
	var reason string
	switch interval := policy.Interval; {
	case !isTime(keyType):
		reason = "a partition key of type date, timestamp or timestamptz"
	case interval == types.Interval{}:
		reason = "the parameter partition_interval"
	case interval.Months > maxIntervalMonths || int64(interval.Days)+interval.Microseconds/types.MicrosecondsPerDay > maxIntervalDays:
		reason = "a partition_interval of at most 10 years"
	case interval.Months > 0 && getFixedLength(interval) > 0 || interval.Microseconds%time.Second.Microseconds() != 0:
		reason = "a partition_interval of either whole months or whole seconds"
	case keyType.Kind == types.KindDate && interval.Microseconds%types.MicrosecondsPerDay != 0:
		reason = "a partition_interval of whole days for a date"
	default:
		return nil
	}
	return sqlerror.New(sqlerror.InvalidParameterValue, "a partition policy requires %s", reason)
}

func getFixedLength(interval types.Interval) int64 {
	return int64(interval.Days)*types.MicrosecondsPerDay + interval.Microseconds
}

// findGridTime returns the start of the interval that follows the one with now by offset.
func findGridTime(interval types.Interval, now int64, offset int) int64 {
	if length := getFixedLength(interval); interval.Months == 0 {
		return gridOrigin + (floorDivide(now-gridOrigin, length)+int64(offset))*length
	}
	year, month, _ := types.TimestampToTime(now).UTC().Date()
	monthCount := (floorDivide(int64(year-gridOriginYear)*12+int64(month-time.January), int64(interval.Months)) + int64(offset)) * int64(interval.Months)
	return types.TimestampFromTime(time.Date(gridOriginYear, time.January+time.Month(monthCount), 1, 0, 0, 0, 0, time.UTC))
}

func floorDivide(dividend, divisor int64) int64 {
	if dividend%divisor < 0 {
		return dividend/divisor - 1
	}
	return dividend / divisor
}

// HasTimeKey reports whether the partition key is a date or a timestamp.
func (s *Set) HasTimeKey() bool { return isTime(s.KeyType) }

func isTime(keyType types.Type) bool {
	return slices.Contains([]types.Kind{types.KindDate, types.KindTimestamp, types.KindTimestampTZ}, keyType.Kind)
}

// GetTimes returns the bounds of the member at index, which is not the default one. It requires HasTimeKey.
func (s *Set) GetTimes(index int) (low, high int64) {
	convert := func(value types.Datum, unbounded int64) int64 {
		if value.IsNull() {
			return unbounded
		} else if s.KeyType.Kind != types.KindDate {
			return value.Int()
		}
		const maxDate = math.MaxInt64 / types.MicrosecondsPerDay
		return min(max(value.Int(), -maxDate), maxDate) * types.MicrosecondsPerDay
	}
	bound := s.Members[index].Table.PartitionOf
	return convert(bound.Low, math.MinInt64), convert(bound.High, math.MaxInt64)
}

// MissingRange is a partition that a policy requires.
type MissingRange struct {
	Low, High types.Datum
	// Suffix names Low, as in p20270110 or p20270110_093000.
	Suffix string
}

// ListMissingRanges returns the parts that no member has of the interval with now, and of the premade ones. It requires a policy.
func (s *Set) ListMissingRanges(now int64) (missing []MissingRange) {
	policy, index := s.Table.PartitionKey.Policy, 0
	for offset := range policy.PremakeCount + 1 {
		for start, end := findGridTime(policy.Interval, now, offset), findGridTime(policy.Interval, now, offset+1); start < end; {
			low, high := end, end
			if index < s.rangeCount {
				low, high = s.GetTimes(index)
			}
			if start < low {
				missing = append(missing, s.newMissingRange(start, min(low, end)))
			}
			if start = max(start, min(high, end)); high <= end && index < s.rangeCount {
				index++
			}
		}
	}
	return missing
}

func (s *Set) newMissingRange(low, high int64) MissingRange {
	layout := "p20060102"
	if low%types.MicrosecondsPerDay != 0 || s.Table.PartitionKey.Policy.Interval.Microseconds%types.MicrosecondsPerDay != 0 {
		layout += "_150405"
	}
	suffix := types.TimestampToTime(low).UTC().Format(layout)
	if s.KeyType.Kind == types.KindDate {
		low, high = types.TimestampToDate(low), types.TimestampToDate(high)
	}
	return MissingRange{types.NewInt(low), types.NewInt(high), suffix}
}

// TimeRange is [Start, End), as timestamptz values.
type TimeRange struct{ Start, End int64 }

func (s *Set) getRetentionLimit(now int64) (limit int64, hasRetention bool) {
	retention := s.Table.PartitionKey.Policy.Retention
	limit, err := types.AddInterval(now, types.Interval{Months: -retention.Months, Days: -retention.Days, Microseconds: -retention.Microseconds}, time.UTC)
	return limit, err == nil && retention != (types.Interval{})
}

// HasMemberBeyondRetention reports whether the rows of a member are all older than the retention of the policy. Unlike for CountExpired, all time counts.
func (s *Set) HasMemberBeyondRetention(now int64) bool {
	limit, hasRetention := s.getRetentionLimit(now)
	if !hasRetention || s.rangeCount == 0 {
		return false
	}
	_, high := s.GetTimes(0)
	return high <= limit
}

// CountExpired returns the number of leading members whose rows are all older than the retention of the policy.
// Time that is in no member's range does not count, nor does time in clockGaps, which are disjoint.
func (s *Set) CountExpired(now int64, clockGaps []TimeRange) (count int) {
	limit, hasRetention := s.getRetentionLimit(now)
	if !hasRetention {
		return 0
	}
	// remaining is the part of the retention that the members after count do not cover.
	remaining := now - limit
	for count = s.rangeCount; count > 0 && remaining > 0; count-- {
		if low, high := s.GetTimes(count - 1); low < now {
			covered := uint64(min(high, now) - low)
			for _, gap := range clockGaps {
				if start, end := max(gap.Start, low), min(gap.End, high, now); start < end {
					covered -= uint64(end - start)
				}
			}
			remaining -= int64(min(covered, uint64(remaining)))
		}
	}
	return count
}

// FindCoverageEnd returns the first time from now on that only a default partition could have. It requires HasTimeKey.
func (s *Set) FindCoverageEnd(now int64) int64 {
	for index := range s.rangeCount {
		if low, high := s.GetTimes(index); low <= now && now < high {
			now = high
		}
	}
	return now
}

// FindNext returns the index of the first member that starts after now, if it directly follows another one, or else NotFound.
// It requires HasTimeKey.
func (s *Set) FindNext(now int64) int {
	for index := 1; index < s.rangeCount; index++ {
		if low, _ := s.GetTimes(index); low > now {
			if _, previousHigh := s.GetTimes(index - 1); previousHigh == low {
				return index
			}
			break
		}
	}
	return NotFound
}
