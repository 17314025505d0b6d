package server

import (
	"errors"
	"os"
	"os/exec"
	"path"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

// The paths under /proc/self are fixed, so a child process makes the test's files its root directory.
func TestAvailableMemoryFollowsNestedControlGroups(t *testing.T) {
	const rootVariable, noPrivilegeExitCode = "TESSEL_TEST_ROOT_DIRECTORY", 77
	if root := os.Getenv(rootVariable); root != "" {
		err := syscall.Chroot(root)
		if errors.Is(err, syscall.EPERM) {
			syscall.Exit(noPrivilegeExitCode)
		}
		require.NoError(t, err)
		require.EqualValues(t, 256<<20, FindAvailableMemory())
		syscall.Exit(0) // A normal exit would write coverage data to a directory that the new root lacks.
	}
	for name, limits := range map[string]struct{ slice, service string }{
		"own group": {"max", "268435456"}, "ancestor": {"268435456", "max"}, "lower ancestor": {"268435456", "536870912"},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			require.NoError(t, os.CopyFS(root, fstest.MapFS{
				"proc/self/mountinfo":                                  {Data: []byte("30 23 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n")},
				"proc/self/cgroup":                                     {Data: []byte("0::/system.slice/tessel.service\n")},
				"sys/fs/cgroup/system.slice/memory.max":                {Data: []byte(limits.slice)},
				"sys/fs/cgroup/system.slice/tessel.service/memory.max": {Data: []byte(limits.service)},
			}))
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+path.Dir(t.Name())+"$")
			child.Env = append(os.Environ(), rootVariable+"="+root)
			output, err := child.CombinedOutput()
			if child.ProcessState.ExitCode() == noPrivilegeExitCode {
				t.Skip("the test needs CAP_SYS_CHROOT")
			}
			require.NoError(t, err, string(output))
		})
	}
}
