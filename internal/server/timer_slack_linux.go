package server

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// oneCoreTimerSlack is the resolution of Go's own timers.
const oneCoreTimerSlack = time.Millisecond

// RestartWithTimerSlack replaces a process that has one core by the same program with a timer slack of
// oneCoreTimerSlack, and without huge pages (see errOneCore). It returns nil if there is nothing to do. The process must not have started its work.
//
// While any goroutine runs, Go's monitor thread wakes every 70 µs. On one core each of those preempts the
// node. Without privileges, only a new program can give that thread another slack. See journal/store-cpu.md.
func RestartWithTimerSlack() error {
	if runtime.NumCPU() > 1 {
		return nil
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if hasSlack, err := hasTimerSlack(); hasSlack || err != nil {
		return err
	} else if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(oneCoreTimerSlack), 0, 0, 0); err != nil {
		return err
	}
	// The kernel ignores the request of a real-time thread.
	if hasSlack, err := hasTimerSlack(); !hasSlack {
		return err
	}
	if err := unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0); err != nil {
		return err
	}
	path, err := os.Executable()
	if err != nil {
		return err
	}
	return unix.Exec(path, os.Args, os.Environ())
}

func hasTimerSlack() (bool, error) {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds) >= oneCoreTimerSlack, err
}
