//go:build !amd64

package kernel

const hasAVX512 = false

func detectVectorInstructionSets() []instructionSet { return nil }

// The portable loops call these only under hasAVX512. Each processes no element.

func findIntBoundsAVX512([]int64, *[16]int64) int               { return 0 }
func findCodeBoundsAVX512([]uint32, *[32]uint32) int            { return 0 }
func gatherCodesAVX512(_, _, _ []uint32, _ uint64) int          { return 0 }
func gatherIntsAVX512(_, _ []int64, _ []uint32) int             { return 0 }
func computeOffsetsAVX512([]uint32, []int64, int64, uint64) int { return 0 }
func combineCodesAVX512(_, _, _ []uint32, _ uint64) int         { return 0 }
func selectNotEqualAVX512(_, _ []uint32, _ uint64) (int, int)   { return 0, 0 }
func sum1GroupsAVX512([]uint32, []int64, *[9]int64) int         { return 0 }
func sum4GroupsAVX512([]uint32, []int64, *[9]int64) int         { return 0 }
func sum8GroupsAVX512([]uint32, []int64, *[9]int64) int         { return 0 }
func count8GroupsAVX512([]uint32, *[8]uint32) int               { return 0 }
func selectFalseAVX512([]uint32, []bool) (int, int)             { return 0, 0 }
func convertBitsAVX512([]bool, []uint32) int                    { return 0 }
