package server

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// fallbackMemoryLimit is the default on a system that does not report its memory.
	fallbackMemoryLimit = 4 << 30
	// gcPercent trades memory for CPU time. The soft limit makes collections more frequent as needed.
	gcPercent = 300
	// The ballast is a sixteenth of the heap's limit, and at most maxBallastBytes.
	ballastDivisor, maxBallastBytes = 16, 256 << 20
	// maxGatewayBallastBytes is larger, because a gateway's collection scans the stacks of thousands of
	// connections and delays every request of its clients.
	maxGatewayBallastBytes = 1 << 30
	// heapPaddingBytes exceeds every free range within the heap of a starting node.
	heapPaddingBytes = 16 << 20
)

// findDefaultMemoryLimit returns half of the memory of the machine or of the process's control group.
func findDefaultMemoryLimit() int64 {
	kibibyteCount, ok := scanFile("/proc/meminfo", "MemTotal: %d")
	if !ok {
		return fallbackMemoryLimit
	}
	available := kibibyteCount << 10
	if groupLimit, ok := scanFile("/sys/fs/cgroup/memory.max", "%d"); ok {
		available = min(available, groupLimit)
	}
	return max(available/2, MinMemoryLimit)
}

func scanFile(path, format string) (value int64, ok bool) {
	content, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(content), format, &value)
	}
	return value, err == nil
}

// limitHeap configures the garbage collector of the process, except for what GOGC and GOMEMLIMIT set.
// It asks for huge pages in the advised range, which follows the padding and the ballast,
// and returns in adviceErr why the heap gets none.
//
// A gateway's live heap is so small that it would collect several times a second, and each collection
// delays all requests. Go has no setting for a minimum heap size, so the caller keeps the returned
// ballast reachable. Its pages are never touched, and take no memory.
func limitHeap(limitBytes, ballastLimitBytes int64) (ballast []byte, advised addressRange, adviceErr error) {
	// Go clears a whole allocation, which makes it resident, if its first page has been used before. So the
	// padding takes the used pages at the end of the heap, and no collection frees any until the others follow it.
	percent := debug.SetGCPercent(-1)
	padding := make([]byte, heapPaddingBytes)
	if os.Getenv("GOGC") == "" {
		ballast, percent = make([]byte, min(limitBytes/ballastDivisor, ballastLimitBytes)), gcPercent
	}
	advised, adviceErr = adviseHugePages(limitBytes)
	runtime.KeepAlive(padding)
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes + int64(len(ballast)))
	}
	return ballast, advised, adviceErr
}
