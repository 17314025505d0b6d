package server

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOneCoreProcessRestartsOnceWithTimerSlack(t *testing.T) {
	const childVariable = "TESSEL_TEST_ONE_CORE"
	if os.Getenv(childVariable) != "" {
		require.NoError(t, RestartWithTimerSlack())
		slack, err := os.ReadFile("/proc/self/timerslack_ns")
		require.NoError(t, err)
		require.Equal(t, "1000000\n", string(slack))
		return
	}
	runtime.LockOSThread() // The child inherits the affinity of this thread, which ends with the test.
	var allowed, selected unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for core := 0; selected.Count() == 0; core++ {
		if allowed.IsSet(core) {
			selected.Set(core)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &selected))
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, string(output))
}
