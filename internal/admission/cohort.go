package admission

import (
	"math/bits"
	"time"
)

// A cohort's period is a power of two of nanoseconds, between about 0.5 and 8.6 s. No round timeout is just above one.
const minCohortPeriod, maxCohortPeriod time.Duration = 1 << 29, 1 << 33

// findCohortEnd returns the start time up to which waiting statements go newest first, given the start of the oldest.
//
// If the oldest always went first, an overload would give each statement its turn just before its timeout, and
// none would finish. So the oldest cohort goes first, and within it the statement with the most time left. A
// cohort is the statements that started in one period, which is at most the oldest's age. It has therefore ended,
// and no stream of arrivals starves its members. Periods are aligned, so all nodes favor the same statements.
func findCohortEnd(oldestStart time.Time) time.Time {
	age := min(time.Since(oldestStart), maxCohortPeriod)
	if age < minCohortPeriod {
		return oldestStart
	}
	period := time.Duration(1) << (bits.Len64(uint64(age)) - 1)
	return oldestStart.Truncate(period).Add(period - 1)
}
