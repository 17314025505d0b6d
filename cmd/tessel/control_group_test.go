package main

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

var memoryControlGroup = flag.String("memory-cgroup", "",
	"writable control group with the memory controller, below which each node of a processCluster gets a group limited to 1.2 times its --memory-limit")

// createControlGroup returns the directory of a group that is limited to maxResidentBytes, and is removed after the test.
func createControlGroup(t *testing.T) string {
	directory, err := os.MkdirTemp(*memoryControlGroup, "tessel-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.Remove(directory)) })
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	// These are the names in versions 2 and 1 of the kernel's interface.
	index := slices.IndexFunc(files, func(file os.DirEntry) bool {
		return file.Name() == "memory.max" || file.Name() == "memory.limit_in_bytes"
	})
	require.NotEqual(t, -1, index, "%s has no memory controller", directory)
	writeControlFile(t, directory, files[index].Name(), maxResidentBytes)
	return directory
}

func writeControlFile(t *testing.T, directory, name string, value int) {
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(strconv.Itoa(value)), 0o600))
}

// capMemory makes the kernel kill the node's process above maxResidentBytes, if -memory-cgroup is set.
func (c *processCluster) capMemory(name string) {
	if *memoryControlGroup == "" {
		return
	}
	directory := createControlGroup(c.t)
	// Only an empty group can be removed.
	c.t.Cleanup(func() {
		if c.processes[name] != nil {
			c.killNode(name)
		}
	})
	writeControlFile(c.t, directory, "cgroup.procs", c.processes[name].Process.Pid)
}
