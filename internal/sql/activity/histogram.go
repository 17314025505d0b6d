package activity

import (
	"math"
	"math/bits"
	"time"
)

const (
	// Each doubling of a duration has 1<<mantissaBits buckets, so a bucket is at most 25% wide.
	mantissaBits = 2
	// bucketUnit is the width of the first buckets. With bucketCount, the last bucket starts at about 8 minutes.
	bucketUnit  = 16 * time.Microsecond
	bucketCount = 96
)

// Histogram counts durations in logarithmic buckets. Trailing empty buckets may be left out.
type Histogram []uint64

func findBucket(duration time.Duration) int {
	units := uint64(max(duration, 0) / bucketUnit)
	shift := max(bits.Len64(units)-mantissaBits-1, 0)
	return min(shift<<mantissaBits+int(units>>shift), bucketCount-1)
}

func getBucketStart(bucket int) time.Duration {
	shift := max(bucket>>mantissaBits-1, 0)
	return time.Duration(bucket-shift<<mantissaBits) << shift * bucketUnit
}

// Add returns h with count more durations in the bucket.
func (h Histogram) Add(bucket int, count uint64) Histogram {
	if count > 0 {
		h = append(h, make(Histogram, max(bucket+1-len(h), 0))...)
		h[bucket] += count
	}
	return h
}

// Count returns the number of durations.
func (h Histogram) Count() (total uint64) {
	for _, count := range h {
		total += count
	}
	return total
}

// FindQuantile returns the middle of the bucket that holds the quantile, or 0 if h is empty.
func (h Histogram) FindQuantile(quantile float64) time.Duration {
	rank := uint64(math.Ceil(quantile * float64(h.Count())))
	for bucket, count := range h {
		if count > 0 && count >= rank {
			return (getBucketStart(bucket) + getBucketStart(bucket+1)) / 2
		}
		rank -= count
	}
	return 0
}

// Merge returns h with the counts of other added.
func (h Histogram) Merge(other Histogram) Histogram {
	for bucket, count := range other {
		h = h.Add(bucket, count)
	}
	return h
}
