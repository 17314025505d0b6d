package server

import (
	"fmt"
	"os"
	"runtime/debug"
)

const (
	// fallbackMemoryLimit is the default on a system that does not report its memory.
	fallbackMemoryLimit = 4 << 30
	// gcPercent trades memory for CPU time. The soft limit makes collections more frequent as needed.
	gcPercent = 300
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
func limitHeap(limitBytes int64) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limitBytes)
	}
}
