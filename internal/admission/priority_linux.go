package admission

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxNice = 19
	// timeSlice is above the kernel's default. From Linux 6.12 on, a thread that wakes preempts one with
	// a longer slice at once. Earlier kernels ignore it.
	timeSlice = 4 * time.Millisecond
)

// LowerThreadPriority binds the calling goroutine to its thread for good, and has the kernel prefer the
// process's other threads. It needs no privilege. The thread ends with the goroutine.
func LowerThreadPriority(niceIncrement int) error {
	runtime.LockOSThread()
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	attributes.Nice, attributes.Runtime = min(attributes.Nice+int32(niceIncrement), maxNice), uint64(timeSlice)
	return unix.SchedSetAttr(0, attributes, 0)
}
