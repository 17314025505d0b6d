package main

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/localcluster"
	"tessel/internal/workload/ledger"
)

// runMainVariable makes the test binary act as the tessel command, also when a cluster starts it as a node.
const runMainVariable = "TESSEL_TEST_RUN_MAIN"

// nextReleaseVariable makes that command support one more cluster version.
const nextReleaseVariable = "TESSEL_TEST_NEXT_RELEASE"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		if os.Getenv(nextReleaseVariable) != "" {
			newestClusterVersion++
		}
		main()
		return
	}
	os.Exit(m.Run())
}

func newTesselCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(os.Args[0], arguments...)
	command.Env = append(os.Environ(), runMainVariable+"=1")
	return command
}

func runTessel(arguments ...string) (string, error) {
	output, err := newTesselCommand(arguments...).CombinedOutput()
	return string(output), err
}

func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runTessel(arguments...)
	require.NoError(t, err, output)
	return output
}

func requireFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	output, err := runTessel(arguments...)
	require.Error(t, err, output)
	require.Contains(t, output, expectedMessage)
}

func TestDemo(t *testing.T) {
	require.Regexp(t, `(?s)Console: http://127.*Every check held`, requireSuccess(t, "demo", "--duration", "5s"))
}

func TestLedgerSurvivesChurnAndRestarts(t *testing.T) {
	directory, options := t.TempDir(), localcluster.NewOptions()
	options.StoreCount = 4
	require.NoError(t, options.ChooseFreePorts())
	requireSuccess(t, "cluster", "start", "--data-dir", directory, "--stores", "4", "--region-size", "64KiB",
		"--memory-limit", "4GiB", "--allow-commit-faults", "--base-port", strconv.Itoa(options.BasePort))
	t.Cleanup(func() { requireSuccess(t, "cluster", "stop", "--data-dir", directory) })
	cluster, err := localcluster.Open(directory)
	require.NoError(t, err)
	url := cluster.GetSQLURLs()[0]
	load := []string{"workload", "ledger", "init", "--url", url, "--merchants", "100", "--accounts", "2000", "--transfers", "20000"}
	requireSuccess(t, load...)
	requireFailure(t, "already exists", load...)

	outputs := make(chan string, 2)
	runInBackground := func(delay time.Duration, arguments ...string) {
		time.Sleep(delay)
		output, err := runTessel(arguments...)
		outputs <- fmt.Sprint(output, err)
	}
	go runInBackground(0, "workload", "churn", "--url", url, "--rate", "300", "--duration", "10s")
	go runInBackground(3*time.Second, "cluster", "restart", "--data-dir", directory, "store-2")
	reportPath := filepath.Join(directory, "report.json")
	run := []string{"workload", "ledger", "run", "--url", url, "--write-rate", "100", "--query-rate", "20", "--json", reportPath}
	requireSuccess(t, append(run, "--duration", "10s")...)
	require.Equal(t, "<nil>", <-outputs)
	require.Regexp(t, `completed [1-9]\d* splits, [1-9]\d* merges, [1-9]\d* moves`, <-outputs)
	var report ledger.Report
	content, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &report))
	require.Empty(t, report.Errors)
	require.Positive(t, report.Transfers.Count)

	paused, err := cluster.FindNode("store-1")
	require.NoError(t, err)
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	requireSuccess(t, "cluster", "stop", "--data-dir", directory)
	requireFailure(t, "--stores is 5, but the cluster in this directory was created with 4", "cluster", "start", "--data-dir", directory, "--stores", "5")
	requireSuccess(t, "cluster", "start", "--data-dir", directory)
	requireSuccess(t, append(run, "--duration", "3s", "--storm-locks", "300", "--no-verify")...)
	output, err := runTessel("workload", "ledger", "verify", "--url", url, reportPath)
	require.NoError(t, err, output)
	require.Regexp(t, `storm: [1-9]\d* locks.*abandon_after_primary:\d+ abandon_before_primary:\d+ none:\d+`, output)
}

func TestFailuresNameTheirCause(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	usedPort := strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
	directory := t.TempDir()

	for commandLine, expectedMessage := range map[string]string{
		"cluster launch":                                                    `unknown command "launch"`,
		"cluster start":                                                     `"data-dir" not set`,
		"cluster stop --data-dir DIR":                                       "holds no cluster",
		"cluster start --data-dir DIR --base-port PORT":                     "address already in use",
		"cluster start --data-dir DIR --region-size 1KiB":                   "must be at least 16384",
		"cluster start --data-dir DIR --region-size large":                  "is not a size",
		"cluster start --data-dir DIR --stores 0":                           "number of store nodes is 0",
		"gateway --listen 127.0.0.1:PORT --join 127.0.0.1:PORT":             "address already in use",
		"workload ledger init --url postgres://127.0.0.1:PORT --accounts 5": "the account count is 5",
	} {
		arguments := strings.Fields(strings.ReplaceAll(commandLine, "PORT", usedPort))
		if index := slices.Index(arguments, "DIR"); index >= 0 {
			arguments[index] = directory
		}
		requireFailure(t, expectedMessage, arguments...)
	}
}
