package server

import (
	"errors"
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// gcPercent trades memory for CPU time. The soft limit makes collections more frequent as needed.
	gcPercent = 300
	// The ballast is a sixteenth of the heap's limit, and at most maxBallastBytes.
	ballastDivisor, maxBallastBytes = 16, 256 << 20
	// ballastBytesPerCore bounds it on a small store, where the first touch of memory costs more than a collection.
	ballastBytesPerCore = 16 << 20
	// maxGatewayBallastBytes is larger, because a gateway's collection scans the stacks of thousands of
	// connections and delays every request of its clients.
	maxGatewayBallastBytes = 1 << 30
	// heapPaddingBytes exceeds every free range within the heap of a starting node.
	heapPaddingBytes = 16 << 20
	// bytesPerProcessor is the memory limit that a store or gateway needs for each processor. The numbers of workers that
	// decode pages, build segments, apply entries and compact follow GOMAXPROCS, and their buffers are outside the pool.
	bytesPerProcessor = 160 << 20
	// overheadBytes is the memory of a process that no share covers and that does not shrink with the limit: the executable,
	// and the buffers of segment builds, apply batches and arriving pages. It takes at most 1/overheadDivisor of the limit.
	overheadBytes, overheadDivisor = 160 << 20, 3
)

// errOneCore is why a one-core node uses small pages: the first touch of a huge page cannot be preempted, and takes over 10 ms on some guests.
var errOneCore = errors.New("the first touch of a huge page would stop the node's only core")

// GetMaxProcessorCount returns the highest GOMAXPROCS with which a store or gateway stays within limitBytes.
func GetMaxProcessorCount(limitBytes int64) int { return int(max(limitBytes/bytesPerProcessor, 2)) }

// limitProcessors lowers GOMAXPROCS to what limitBytes can supply, unless the variable sets it.
func limitProcessors(limitBytes int64) {
	if count := GetMaxProcessorCount(limitBytes); count < runtime.GOMAXPROCS(0) && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(count)
	}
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
	if adviceErr = errOneCore; runtime.NumCPU() > 1 {
		advised, adviceErr = adviseHugePages(limitBytes)
	}
	runtime.KeepAlive(padding)
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes + int64(len(ballast)))
	}
	return ballast, advised, adviceErr
}
