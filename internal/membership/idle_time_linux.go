package membership

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// measureIdleSeconds returns the mean idle time of the cores that the process may use, or 0 if the system does not report it.
func measureIdleSeconds() (idleSeconds float64) {
	var cores unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil {
		return 0
	}
	statistics, _ := files.Stat()
	for index, times := range statistics.CPU {
		if cores.IsSet(int(index)) {
			idleSeconds += times.Idle + times.Iowait
		}
	}
	return idleSeconds / float64(cores.Count())
}
