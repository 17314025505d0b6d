package kernel

// ExtractBytes sets output[i] to the byte of values[i] - base that starts at bit shift, which is below 64.
func ExtractBytes(output []byte, values []int64, base int64, shift uint8) {
	output = output[:len(values)]
	done := 0
	if accelerated := bestInstructionSet.extractBytes; accelerated != nil {
		done = accelerated(output, values, base, uint64(shift))
	}
	for i := done; i < len(values); i++ {
		output[i] = byte(uint64(values[i]-base) >> (shift % 64))
	}
}

// AddShiftedBytes adds values[i] << shift to sums[i]. shift is below 64.
func AddShiftedBytes(sums []int64, values []byte, shift uint8) {
	sums = sums[:len(values)]
	done := 0
	if accelerated := bestInstructionSet.addShiftedBytes; accelerated != nil {
		done = accelerated(sums, values, uint64(shift))
	}
	for i := done; i < len(values); i++ {
		sums[i] += int64(values[i]) << (shift % 64)
	}
}
