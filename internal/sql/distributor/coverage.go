package distributor

import (
	"errors"
	"hash/maphash"

	"tessel/internal/keys"
)

var errInexactCoverage = errors.New("the stores' pages do not cover each key of the scan exactly once")

// coverageChecksum checks that pages, in any order, cover a set of spans exactly once.
//
// Each span counts as hash(End) - hash(Start), so the inner bounds of adjacent spans cancel. The number
// of times that a key is covered is the number of starts minus the number of ends at or below it. So
// all bounds cancel only if the coverage is exact, except for a collision of a randomly seeded 64-bit hash.
type coverageChecksum struct {
	seed maphash.Seed
	sum  uint64
}

func newCoverageChecksum(spans []keys.Span) coverageChecksum {
	checksum := coverageChecksum{seed: maphash.MakeSeed()}
	checksum.subtract(spans)
	checksum.sum = -checksum.sum
	return checksum
}

// subtract records the non-empty spans as covered.
func (c *coverageChecksum) subtract(spans []keys.Span) {
	for _, span := range spans {
		c.sum -= maphash.Bytes(c.seed, span.End) - maphash.Bytes(c.seed, span.Start)
	}
}

// checkZero fails if a key was covered too often or not at all.
func (c *coverageChecksum) checkZero() error {
	if c.sum != 0 {
		return errInexactCoverage
	}
	return nil
}
