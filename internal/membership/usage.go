package membership

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"tessel/internal/protocol"
)

// measureUsage returns the process's CPU time and resident memory. What the system does not report is 0.
func measureUsage() *protocol.NodeUsage {
	usage := &protocol.NodeUsage{}
	var resources syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &resources) == nil {
		usage.CpuSeconds = time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds()
	}
	if statistics, err := os.ReadFile("/proc/self/statm"); err == nil {
		var virtualPageCount, residentPageCount uint64
		if _, err := fmt.Sscan(string(statistics), &virtualPageCount, &residentPageCount); err == nil {
			usage.MemoryBytes = residentPageCount * uint64(os.Getpagesize())
		}
	}
	return usage
}
