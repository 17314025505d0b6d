package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChaos(t *testing.T) {
	output := requireSuccess(t, "workload", "chaos", "--duration", "20s", "--max-hold-time", "2s", "--rows", "2000", "--think-time", "100ms", "--faults",
		"kill-store,pause-meta-leader,kill-gateway-in-commit,one-way-store,stall-disk-store,old-disk-store,restart-cluster,none")
	t.Log(output)
	require.Contains(t, output, "msg=recovered")
	require.Contains(t, output, "\n0 violations")
}

func TestChaosAndHistoryRejectBadInput(t *testing.T) {
	requireFailure(t, `there is no fault "flood"`, "workload", "chaos", "--faults", "flood")
	requireFailure(t, "must be at least 5", "workload", "chaos", "--stores", "3")
	requireFailure(t, "the row count is 1", "workload", "history", "--url", "unused", "--rows", "1")
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), nil, 0o600))
	requireFailure(t, "is not empty", "workload", "chaos", "--data-dir", directory)
}
