package protocol

import (
	"math"
	"time"
)

// Timestamp orders transactions: Unix milliseconds above LogicalBits bits of a logical counter.
// Zero means none. Timestamps are also the database's clock: each belongs to the microsecond that Time returns,
// and no two requests to the oracle share a microsecond.
type Timestamp uint64

const (
	// LogicalBits is the width of a timestamp's logical counter.
	LogicalBits = 18
	// MaxTimestamp is greater than every timestamp that the oracle issues.
	MaxTimestamp Timestamp = math.MaxUint64
	// MaxSteadyLead is how far a burst of requests may take the timestamps ahead of a clock that counts as steady.
	MaxSteadyLead = 100 * time.Microsecond
)

// NewTimestamp returns the timestamp of t, or 0 if t precedes 1970. The logical part is the fraction of the millisecond.
func NewTimestamp(t time.Time) Timestamp {
	if t.UnixMilli() < 0 {
		return 0
	}
	first := Timestamp(min(t.UnixMilli(), int64(MaxTimestamp>>LogicalBits))) << LogicalBits
	return first.AddPrecisely(time.Duration(t.Nanosecond()) % time.Millisecond)
}

// AddPrecisely is Add with the fraction of a millisecond, for a duration that is not negative.
func (ts Timestamp) AddPrecisely(duration time.Duration) Timestamp {
	return ts + Timestamp(duration.Milliseconds())<<LogicalBits + Timestamp((duration%time.Millisecond)<<LogicalBits/time.Millisecond)
}

// Time returns the last whole microsecond whose NewTimestamp is at most ts.
func (ts Timestamp) Time() time.Time {
	const microsecondsPerMillisecond = 1000
	milliseconds, logical := int64(ts>>LogicalBits), int64(ts%(1<<LogicalBits))
	return time.UnixMicro(milliseconds*microsecondsPerMillisecond + ((logical+1)*microsecondsPerMillisecond-1)>>LogicalBits)
}

// NewReadTimestamp returns the last timestamp whose Time is at most t, or 0 if t precedes 1970. A read at t uses it.
func NewReadTimestamp(t time.Time) Timestamp {
	return max(NewTimestamp(t.Truncate(time.Microsecond).Add(time.Microsecond)), 1) - 1
}

// Add returns the timestamp shifted by the whole milliseconds of duration, but not below 0.
func (ts Timestamp) Add(duration time.Duration) Timestamp {
	return Timestamp(max(int64(ts)+duration.Milliseconds()<<LogicalBits, 0))
}

// Sub returns the difference between the whole milliseconds of ts and other.
func (ts Timestamp) Sub(other Timestamp) time.Duration {
	return ts.Time().Truncate(time.Millisecond).Sub(other.Time().Truncate(time.Millisecond))
}
