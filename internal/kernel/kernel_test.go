package kernel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func packRandomValues(random *rand.Rand, rowCount int, width uint8) (Packed, []int64) {
	values := make([]int64, rowCount)
	for i := range values {
		values[i] = int64(random.Uint64() & computeMask(width))
	}
	data := AppendPacked(nil, values, 0, width)
	for range Padding {
		data = append(data, 0xff)
	}
	return Packed{Data: data, Width: width}, values
}

func selectRandomRows(random *rand.Rand, rowCount int, density float64) Selection {
	selection := make(Selection, CountGroups(rowCount))
	for row := range rowCount {
		if random.Float64() < density {
			selection.Add(row)
		}
	}
	return selection
}

func TestKernelsMatchUnpackedValues(t *testing.T) {
	for _, set := range supportedInstructionSets {
		t.Run(set.name, rapid.MakeCheck(func(t *rapid.T) {
			random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
			rowCount := rapid.IntRange(0, 300).Draw(t, "rowCount")
			density := rapid.SampledFrom([]float64{0.01, 0.5, 1}).Draw(t, "density")
			for bitCount := range uint8(65) {
				packed, values := packRandomValues(random, rowCount, ChooseWidth(computeMask(bitCount)))
				checkKernels(t, set, random, packed, values, selectRandomRows(random, rowCount, density))
			}
		}))
	}
}

func checkKernels(t *rapid.T, set instructionSet, random *rand.Rand, packed Packed, values []int64, selection Selection) {
	drawBound := func() uint64 {
		if len(values) == 0 {
			return 0
		}
		return uint64(values[random.IntN(len(values))])
	}
	first, second, base := drawBound(), drawBound(), int64(random.Uint64())
	accepted := Range{Low: min(first, second), High: max(first, second), IsComplement: random.IntN(2) == 0}
	expectedInts, expectedCodes, expectedSelection := []int64{}, []uint32{}, make(Selection, len(selection))
	for _, row := range selection.ListRows(nil) {
		value := uint64(values[row])
		if actual := packed.Get(int(row)); actual != value {
			t.Fatalf("Get(%d) = %d at width %d, expected %d", row, actual, packed.Width, value)
		}
		expectedInts = append(expectedInts, base+values[row])
		expectedCodes = append(expectedCodes, uint32(base+values[row]))
		if (accepted.Low <= value && value <= accepted.High) != accepted.IsComplement {
			expectedSelection.Add(int(row))
		}
	}
	ints := reserveOutput([]int64{}, selection)
	require.Equal(t, expectedInts, ints[:set.unpackInts(packed, selection, base, ints)], "width %d", packed.Width)
	if packed.Width <= MaxCodeWidth {
		codes := reserveOutput([]uint32{}, selection)
		require.Equal(t, expectedCodes, codes[:set.unpackCodes(packed, selection, uint32(base), codes)], "width %d", packed.Width)
	}
	set.filterRange(packed, selection, accepted)
	require.Equal(t, expectedSelection, selection, "width %d", packed.Width)
}

func TestSelectRange(t *testing.T) {
	for end := range 140 {
		for start := range end + 1 {
			selection := SelectRange(Selection{7, 7, 7}, start, end)
			require.Equal(t, end-start, selection.Count())
			if start < end {
				require.True(t, selection.Contains(start) && selection.Contains(end-1))
			}
		}
	}
}

func BenchmarkKernels(b *testing.B) {
	const rowCount = 4096
	random := rand.New(rand.NewPCG(1, 1))
	for _, set := range supportedInstructionSets {
		for _, width := range []uint8{20, 42} {
			packed, _ := packRandomValues(random, rowCount, width)
			half := selectRandomRows(random, rowCount, 0.5)
			selection, output := make(Selection, len(half)), reserveOutput([]int64{}, half)
			for name, runKernel := range map[string]func(){
				"filter": func() {
					copy(selection, half)
					set.filterRange(packed, selection, Range{High: computeMask(width) / 2})
				},
				"unpack": func() { set.unpackInts(packed, half, 1, output) },
			} {
				b.Run(fmt.Sprintf("%s/%s/width=%d", name, set.name, width), func(b *testing.B) {
					for b.Loop() {
						runKernel()
					}
					b.ReportMetric(float64(b.N)*rowCount/b.Elapsed().Seconds()/1e6, "Mrows/s")
				})
			}
		}
	}
}

// BenchmarkMemoryBandwidth filters and unpacks columns that exceed the processor's caches, block by block.
func BenchmarkMemoryBandwidth(b *testing.B) {
	const rowCount, blockCount, totalSize = 4096, 16, 1 << 30
	random := rand.New(rand.NewPCG(1, 1))
	for _, width := range []uint8{20, 42} {
		packed, _ := packRandomValues(random, blockCount*rowCount, width)
		columns := make([][]byte, totalSize/len(packed.Data))
		for _, i := range random.Perm(len(columns)) {
			columns[i] = slices.Clone(packed.Data)
		}
		selection := SelectRange(nil, 0, rowCount)
		output := reserveOutput([]int64{}, selection)
		for _, set := range supportedInstructionSets[:max(len(supportedInstructionSets)-1, 1)] {
			for name, runKernel := range map[string]func(block Packed){
				"filter": func(block Packed) { set.filterRange(block, selection, Range{High: computeMask(width)}) },
				"unpack": func(block Packed) { set.unpackInts(block, selection, 1, output) },
			} {
				b.Run(fmt.Sprintf("%s/%s/width=%d", name, set.name, width), func(b *testing.B) {
					b.SetBytes(totalSize)
					for b.Loop() {
						for _, data := range columns {
							for block := range blockCount {
								runKernel(Packed{Data: data[block*rowCount/8*int(width):], Width: width})
							}
						}
					}
				})
			}
		}
	}
}
