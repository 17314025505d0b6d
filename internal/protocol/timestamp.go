package protocol

import (
	"math"
	"time"
)

// Timestamp orders transactions: Unix milliseconds above LogicalBits bits of a logical counter.
// Zero means none. Only the order matters for correctness; the physical part drives timeouts,
// retention and staleness bounds.
type Timestamp uint64

const (
	// LogicalBits is the width of a timestamp's logical counter.
	LogicalBits = 18
	// MaxTimestamp is greater than every timestamp that the oracle issues.
	MaxTimestamp Timestamp = math.MaxUint64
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

// Time returns the timestamp's physical part.
func (ts Timestamp) Time() time.Time { return time.UnixMilli(int64(ts >> LogicalBits)) }

// Add returns the timestamp shifted by the whole milliseconds of duration, but not below 0.
func (ts Timestamp) Add(duration time.Duration) Timestamp {
	return Timestamp(max(int64(ts)+duration.Milliseconds()<<LogicalBits, 0))
}

// Sub returns the difference between the physical parts of ts and other.
func (ts Timestamp) Sub(other Timestamp) time.Duration { return ts.Time().Sub(other.Time()) }
