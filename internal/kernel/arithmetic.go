package kernel

import (
	"math/bits"

	"tessel/internal/types"
)

// AddInts sets output[i] to left[i] + right[i], and reports whether no sum has overflowed. output may be either input.
func AddInts(output, left, right []int64) (isExact bool) {
	left, right = left[:len(output)], right[:len(output)]
	done, overflowMask, overflow := 0, uint32(0), int64(0)
	if accelerated := bestInstructionSet.addChecked; accelerated != nil {
		done, overflowMask = accelerated(output, left, right)
	}
	for i := done; i < len(output); i++ {
		sum := left[i] + right[i]
		overflow |= (left[i] ^ sum) & (right[i] ^ sum)
		output[i] = sum
	}
	return overflowMask == 0 && overflow >= 0
}

// SubtractInts is AddInts for left[i] - right[i].
func SubtractInts(output, left, right []int64) (isExact bool) {
	left, right = left[:len(output)], right[:len(output)]
	done, overflowMask, overflow := 0, uint32(0), int64(0)
	if accelerated := bestInstructionSet.subtractChecked; accelerated != nil {
		done, overflowMask = accelerated(output, left, right)
	}
	for i := done; i < len(output); i++ {
		difference := left[i] - right[i]
		overflow |= (left[i] ^ right[i]) & (left[i] ^ difference)
		output[i] = difference
	}
	return overflowMask == 0 && overflow >= 0
}

// MultiplyInts is AddInts for left[i] * right[i]. output is not empty.
func MultiplyInts(output, left, right []int64) (isExact bool) {
	left, right = left[:len(output)], right[:len(output)]
	done := 0
	// The bounds cost less than a check of each product.
	if accelerated := bestInstructionSet.multiply; accelerated != nil && countMagnitudeBits(left)+countMagnitudeBits(right) < 63 {
		done = accelerated(output, left, right)
	}
	isExact = true
	for i := done; i < len(output); i++ {
		product, fits := types.MultiplyInts(left[i], right[i])
		if output[i] = product; !fits {
			isExact = false
		}
	}
	return isExact
}

// countMagnitudeBits returns a count such that no magnitude of values exceeds 1<<count.
func countMagnitudeBits(values []int64) int {
	minimum, maximum := FindIntBounds(values)
	return bits.Len64(uint64(minimum^minimum>>63) | uint64(maximum^maximum>>63))
}
