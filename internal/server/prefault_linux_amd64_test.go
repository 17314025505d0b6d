package server

import (
	"context"
	"testing"
	"testing/synctest"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrefaultHeapTouchesOnlyPagesAheadOfGrowth(t *testing.T) {
	const mebibyte, heapMiB = 1 << 20, 128
	for name, test := range map[string]struct {
		usedMiB             []int64
		expectedResidentMiB []int
	}{
		"no growth":             {[]int64{96, 96}, nil},
		"before the range":      {[]int64{-16, -1}, nil},
		"a sixteenth of a heap": {[]int64{64, 96}, []int{96, 98, 100}},
		"the end of the range":  {[]int64{64, 126}, []int{126}},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory, err := unix.Mmap(-1, 0, 2*heapMiB*mebibyte, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
			require.NoError(t, err)
			defer func() { require.NoError(t, unix.Munmap(memory)) }()
			_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // The kernel may lack huge pages.
			heap := addressRange{start: uintptr(unsafe.Pointer(&memory[0])), sizeBytes: heapMiB * mebibyte}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			prefaultHeap(ctx, heap, func() int64 {
				usedBytes := test.usedMiB[0] * mebibyte
				if test.usedMiB = test.usedMiB[1:]; len(test.usedMiB) == 0 {
					cancel()
				}
				return usedBytes
			})

			pageStates := make([]byte, len(memory)/unix.Getpagesize())
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, heap.start, uintptr(len(memory)), uintptr(unsafe.Pointer(&pageStates[0])))
			require.Zero(t, errno)
			var residentMiB []int
			for index, state := range pageStates {
				if state&1 != 0 {
					residentMiB = append(residentMiB, index*unix.Getpagesize()/mebibyte)
				}
			}
			require.Equal(t, test.expectedResidentMiB, residentMiB, name)

			memory[0] = 0xa5
			touchAddress(heap.start)
			require.Equal(t, []byte{0xa5, 0}, memory[:2])
		})
	}
}
