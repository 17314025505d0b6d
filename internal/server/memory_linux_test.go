package server

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/transport"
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

func TestProcessorsFollowTheMemoryLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	t.Setenv("GOMAXPROCS", "8")
	limitProcessors(512 << 20)
	require.Equal(t, 8, runtime.GOMAXPROCS(0))

	t.Setenv("GOMAXPROCS", "")
	limitProcessors(16 << 30)
	require.Equal(t, 8, runtime.GOMAXPROCS(0))
	limitProcessors(512 << 20)
	require.Equal(t, 3, runtime.GOMAXPROCS(0))
}

func TestSharesExcludeTheProcessOverhead(t *testing.T) {
	for limitMiB, expectedMiB := range map[int64]int64{96: 64, 512: 352, 4096: 3936} {
		running := node{config: Config{MemoryLimit: limitMiB << 20, Network: transport.TCP{}}}
		require.Equal(t, expectedMiB<<20, running.getDivisibleMemory(), "limit of %d MiB", limitMiB)
	}
}

func TestHeapLimitLeavesRoomForBursts(t *testing.T) {
	for _, test := range []struct{ limitMiB, foreignMiB, liveMiB, expectedMiB int64 }{
		{512, 0, 50, 320}, {512, 0, 180, 352}, {512, 0, 300, 400}, {512, 100, 300, 304}, {512, 400, 50, 192}, {8192, 0, 50, 7424},
	} {
		limiter := heapLimiter{limitBytes: test.limitMiB << 20, maxHeapBytes: test.limitMiB << 20}
		require.Equal(t, test.expectedMiB<<20, limiter.chooseHeapLimit((200+test.foreignMiB)<<20, 200<<20, test.liveMiB<<20), "%+v", test)
	}
}
