package harness

import (
	"runtime"
)

// ReadHeapStatistics is for tests that do not run in parallel with others.
func ReadHeapStatistics() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.GC() // This empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return statistics
}
