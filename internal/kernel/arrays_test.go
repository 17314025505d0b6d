package kernel

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// arrayInputs has values of a random magnitude, and indexes into them that are
// either random or ascending.
type arrayInputs struct {
	random         *rand.Rand
	ints           []int64
	codes, indexes []uint32
}

func checkWithArrays(t *testing.T, check func(t *rapid.T, in arrayInputs)) {
	rapid.Check(t, func(t *rapid.T) {
		in := arrayInputs{random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		shift, maxStep := in.random.IntN(64), []int{2, 4, 1000}[in.random.IntN(3)]
		for range 1 + in.random.IntN(1<<in.random.IntN(10)) {
			value := int64(in.random.Uint64()) >> shift
			in.ints, in.codes = append(in.ints, value), append(in.codes, uint32(value))
		}
		for index, count := 0, in.random.IntN(300); len(in.indexes) < count; {
			index = (index + in.random.IntN(maxStep)) % len(in.ints)
			in.indexes = append(in.indexes, uint32(index))
		}
		best := bestInstructionSet
		defer func() { bestInstructionSet = best }()
		bestInstructionSet = &supportedInstructionSets[rapid.IntRange(0, len(supportedInstructionSets)-1).Draw(t, "instructionSet")]
		check(t, in)
	})
}

func TestFindBounds(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		minimum, maximum := FindIntBounds(in.ints)
		require.Equal(t, []int64{slices.Min(in.ints), slices.Max(in.ints)}, []int64{minimum, maximum})
		minCode, maxCode := FindCodeBounds(in.codes)
		require.Equal(t, []uint32{slices.Min(in.codes), slices.Max(in.codes)}, []uint32{minCode, maxCode})
	})
}

func TestGather(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		ints, codes := make([]int64, len(in.indexes)), slices.Clone(in.indexes)
		GatherInts(ints, in.ints, in.indexes)
		GatherCodes(codes, in.codes, codes, 7)
		for i, index := range in.indexes {
			require.Equal(t, in.ints[index], ints[i])
			require.Equal(t, in.codes[index]+7, codes[i])
		}
		if len(in.indexes) > 0 {
			in.indexes[in.random.IntN(len(in.indexes))] = uint32(len(in.ints))
			require.Panics(t, func() { GatherInts(ints, in.ints, in.indexes) })
			require.Panics(t, func() { GatherCodes(codes, in.codes, in.indexes, 0) })
		}
	})
}

func TestElementwiseKernels(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		offsets, combined := make([]uint32, len(in.ints)), make([]uint32, len(in.ints))
		base, limit := in.ints[0], in.random.Uint32()>>in.random.IntN(32)
		ComputeOffsets(offsets, in.ints, base, limit)
		CombineCodes(combined, in.codes, offsets, 41)
		expectedRows := []uint32{}
		for i, value := range in.ints {
			require.EqualValues(t, min(uint64(value-base), uint64(limit)), offsets[i])
			require.Equal(t, in.codes[i]*41+offsets[i], combined[i])
			if offsets[i] != limit {
				expectedRows = append(expectedRows, uint32(i))
			}
		}
		require.Equal(t, expectedRows, SelectNotEqual(combined, offsets, limit))

		isAtLimit := make([]bool, len(offsets))
		for i, offset := range offsets {
			offsets[i] = uint32(convertBool(offset == limit))
		}
		ConvertBits(isAtLimit, offsets)
		require.Equal(t, expectedRows, SelectFalse(combined, isAtLimit))
	})
}

func TestGroupKernels(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		groupCount := 1 + in.random.IntN(MaxFewGroups+1)
		groups, counts, expectedCounts := make([]uint32, len(in.ints)), make([]int64, groupCount), make([]int64, groupCount)
		for i := range groups {
			groups[i] = uint32(in.random.IntN(groupCount))
			expectedCounts[groups[i]]++
		}
		CountGroupRows(counts, groups)
		require.Equal(t, expectedCounts, counts)

		sums, done := SumFewGroups(groupCount, groups, in.ints)
		for group, sum := range sums {
			expected := new(big.Int)
			for i := range done {
				if int(groups[i]) == group {
					expected.Add(expected, big.NewInt(in.ints[i]))
				}
			}
			require.Zero(t, expected.Cmp(big.NewInt(sum)), "group %d has sum %d, expected %v", group, sum, expected)
		}
	})
}

func TestByteKernels(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		base, plane := int64(in.random.Uint64()), make([]byte, len(in.ints))
		sums := slices.Repeat([]int64{base}, len(in.ints))
		for shift := uint8(0); shift < 64; shift += 8 {
			ExtractBytes(plane, in.ints, base, shift)
			for i, value := range in.ints {
				require.Equal(t, byte((value-base)>>shift), plane[i])
			}
			AddShiftedBytes(sums, plane, shift)
		}
		require.Equal(t, in.ints, sums)
	})
}

func TestSelectInRange(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		first, last, expected := in.ints[0], in.ints[in.random.IntN(len(in.ints))], []uint32{}
		for i, value := range in.ints {
			if first <= value && value <= last || last < first && (first <= value || value <= last) {
				expected = append(expected, uint32(i))
			}
		}
		require.Equal(t, expected, SelectInRange(in.codes, in.ints, first, last))
	})
}

func TestSelectInBitmap(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		base, bitCount, expected := in.ints[0]-in.random.Int64N(200), in.random.Uint64N(500), []uint32{}
		bitmap := make(Selection, bitCount/64+1)
		for bit := range int(bitCount) {
			bitmap.AddIf(bit, in.random.IntN(2) == 0)
		}
		for i := range in.ints {
			if in.random.IntN(2) == 0 {
				in.ints[i] = base + in.random.Int64N(600) - 50
			}
			if offset := uint64(in.ints[i] - base); offset < bitCount && bitmap.Contains(int(offset)) {
				expected = append(expected, uint32(i))
			}
		}
		require.Equal(t, expected, SelectInBitmap(in.codes, in.ints, bitmap, base, bitCount))
	})
}

func TestSelectionKeepsIndexes(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		selection, indexes, expected := Selection{in.random.Uint64(), math.MaxUint64, 0, in.random.Uint64()}, []uint32{}, []uint32{}
		for index, row := range selection.ListRows(nil) {
			if in.random.IntN(3) == 0 {
				indexes, expected = append(indexes, uint32(index)), append(expected, row)
			}
		}
		selection.Keep(indexes)
		require.Equal(t, expected, selection.ListRows(nil))
	})
}

func TestAppendPacked(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		minimum, maximum := FindIntBounds(in.ints)
		width, buffer := ChooseWidth(uint64(maximum-minimum)), slices.Repeat([]byte{0xff}, 8*(len(in.ints)+GroupSize)+Padding)
		size := len(AppendPacked(buffer[:0], in.ints, minimum, width))
		require.Equal(t, slices.Repeat([]byte{0xff}, Padding), buffer[size:size+Padding])
		for row, value := range in.ints {
			require.Equal(t, uint64(value-minimum), Packed{Data: buffer, Width: width}.Get(row), "row %d at width %d", row, width)
		}
	})
}

func TestCheckedArithmetic(t *testing.T) {
	checkWithArrays(t, func(t *rapid.T, in arrayInputs) {
		right, output := slices.Clone(in.ints), make([]int64, len(in.ints))
		slices.Reverse(right)
		right[in.random.IntN(len(right))] = []int64{0, math.MinInt64, math.MaxInt64, -1 << in.random.IntN(64)}[in.random.IntN(4)]
		for _, test := range []struct {
			compute   func(output, left, right []int64) bool
			reference func(result, a, b *big.Int) *big.Int
		}{{AddInts, (*big.Int).Add}, {SubtractInts, (*big.Int).Sub}, {MultiplyInts, (*big.Int).Mul}} {
			isExact, areAllInRange := test.compute(output, in.ints, right), true
			for i, value := range in.ints {
				expected := test.reference(new(big.Int), big.NewInt(value), big.NewInt(right[i]))
				areAllInRange = areAllInRange && expected.IsInt64()
				require.True(t, !expected.IsInt64() || expected.Int64() == output[i])
			}
			require.Equal(t, areAllInRange, isExact)
		}
	})
}
