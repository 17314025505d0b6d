package kernel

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
