package server

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var escapedBuffer []byte

func TestLimitHeapLeavesItsAllocationsUntouched(t *testing.T) {
	const childVariable = "TESSEL_TEST_FRESH_HEAP"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GOGC=")
		output, err := child.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	// This leaves used pages free at the end of the heap.
	runtime.GC()
	escapedBuffer = make([]byte, heapPaddingBytes/2)
	escapedBuffer = nil
	runtime.GC()
	var before, after syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	ballast, _, _ := limitHeap(4<<30, maxBallastBytes) // The kernel may lack huge pages.
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	require.Len(t, ballast, maxBallastBytes)
	require.Less(t, int(after.Maxrss-before.Maxrss)<<10, maxBallastBytes/2, "growth of the peak resident size in bytes")
}
