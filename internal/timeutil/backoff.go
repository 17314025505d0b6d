package timeutil

import (
	"math/rand/v2"
	"time"
)

// Backoff is a delay that starts at Min and doubles up to Max. It has no state: the caller keeps either a count
// or the previous delay. 0 < Min <= Max.
type Backoff struct {
	Min, Max time.Duration
}

// GetDelay returns the delay after doublingCount doublings, which is not negative.
func (b Backoff) GetDelay(doublingCount int) time.Duration {
	if b.Min > b.Max>>doublingCount {
		return b.Max
	}
	return b.Min << doublingCount
}

// GetNextDelay returns the delay that follows previous, or Min if previous is 0.
func (b Backoff) GetNextDelay(previous time.Duration) time.Duration {
	return min(max(2*previous, b.Min), b.Max)
}

// ApplyJitter returns a random duration in [delay/2, delay), so that callers that failed together retry apart.
func ApplyJitter(delay time.Duration) time.Duration {
	return delay/2 + rand.N(delay/2)
}
