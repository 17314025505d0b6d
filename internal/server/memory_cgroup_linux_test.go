package server

import (
	"errors"
	"io/fs"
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
	const rootVariable, errorVariable, noPrivilegeExitCode = "TESSEL_TEST_ROOT_DIRECTORY", "TESSEL_TEST_EXPECTED_ERROR", 77
	if root := os.Getenv(rootVariable); root != "" {
		err := syscall.Chroot(root)
		if errors.Is(err, syscall.EPERM) {
			syscall.Exit(noPrivilegeExitCode)
		}
		require.NoError(t, err)
		availableBytes, err := FindAvailableMemory()
		if expectedError := os.Getenv(errorVariable); expectedError != "" {
			require.ErrorContains(t, err, expectedError)
		} else {
			require.NoError(t, err)
			require.EqualValues(t, 256<<20, availableBytes)
		}
		syscall.Exit(0) // A normal exit would write coverage data to a directory that the new root lacks.
	}
	const limit, higherLimit = "268435456\n", "536870912\n"
	const slice, service = "sys/fs/cgroup/system.slice/", "sys/fs/cgroup/system.slice/tessel.service/"
	for name, test := range map[string]struct {
		files         map[string]string
		expectedError string
	}{
		"own group":               {files: map[string]string{slice + "memory.max": "max", service + "memory.max": limit}},
		"ancestor":                {files: map[string]string{slice + "memory.max": limit, service + "memory.max": "max"}},
		"lower ancestor":          {files: map[string]string{slice + "memory.max": limit, service + "memory.max": higherLimit}},
		"memory.high alone":       {files: map[string]string{service + "memory.max": "max", service + "memory.high": limit}},
		"memory.high of ancestor": {files: map[string]string{slice + "memory.high": limit, service + "memory.high": "max", service + "memory.max": higherLimit}},
		"higher memory.high":      {files: map[string]string{service + "memory.high": higherLimit, service + "memory.max": limit}},
		"invalid memory.max":      {files: map[string]string{service + "memory.max": "1G"}, expectedError: "--memory-limit"},
		"unreadable memory.high":  {files: map[string]string{service + "memory.high/file": ""}, expectedError: "memory.high"},
	} {
		t.Run(name, func(t *testing.T) {
			root, files := t.TempDir(), fstest.MapFS{
				"proc/self":        {Data: []byte("1"), Mode: fs.ModeSymlink},
				"proc/1/mountinfo": {Data: []byte("30 23 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n")},
				"proc/1/cgroup":    {Data: []byte("0::/system.slice/tessel.service\n")},
			}
			for name, content := range test.files {
				files[name] = &fstest.MapFile{Data: []byte(content)}
			}
			require.NoError(t, os.CopyFS(root, files))
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+path.Dir(t.Name())+"$")
			child.Env = append(os.Environ(), rootVariable+"="+root, errorVariable+"="+test.expectedError)
			output, err := child.CombinedOutput()
			if child.ProcessState.ExitCode() == noPrivilegeExitCode {
				t.Skip("the test needs CAP_SYS_CHROOT")
			}
			require.NoError(t, err, string(output))
		})
	}
}
