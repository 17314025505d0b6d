package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	httpSuffix          = "-http"
	processTimeout      = time.Minute
	processPollInterval = 50 * time.Millisecond
)

// processCluster is a cluster whose nodes the test starts and stops one by one, as an operator does.
type processCluster struct {
	t         *testing.T
	directory string
	// join is the flag --join of the nodes that start from now on.
	join string
	// environment is added to that of the nodes that start from now on.
	environment []string
	addresses   map[string]string
	processes   map[string]*exec.Cmd
}

// lastPort makes the parallel tests use different ports, which lie below those of outgoing connections.
var lastPort atomic.Int64

// reserveAddress returns a loopback address that is free now.
func reserveAddress(t *testing.T) string {
	const firstPort, portRange = 28_000, 2000 // All ports are below those of outgoing connections.
	lastPort.CompareAndSwap(0, firstPort+rand.Int64N(portRange))
	for {
		port := lastPort.Add(1)
		require.Less(t, port, int64(firstPort+2*portRange), "no free port")
		// A listener would not do as a probe: a process that another test is starting would keep it open until its exec.
		address := fmt.Sprint("127.0.0.1:", port)
		conn, err := net.Dial("tcp", address)
		if err != nil {
			require.ErrorIs(t, err, syscall.ECONNREFUSED)
			return address
		}
		require.NoError(t, conn.Close())
	}
}

// startProcessCluster starts gateway-1 and the meta nodes and stores, whose names are numbered from 1.
func startProcessCluster(t *testing.T, metaCount, storeCount int) *processCluster {
	c := &processCluster{t: t, directory: t.TempDir(), addresses: map[string]string{}, processes: map[string]*exec.Cmd{}}
	t.Cleanup(func() {
		for name := range c.processes {
			c.killNode(name)
		}
	})
	var names []string
	for i := range metaCount {
		names = append(names, fmt.Sprint("meta-", i+1))
	}
	c.setMetaNodes(names...)
	for _, name := range names {
		c.startNode(name, "--region-size", "256KiB", "--initial-stores", fmt.Sprint(storeCount))
	}
	for i := range storeCount {
		c.startNode(fmt.Sprint("store-", i+1))
	}
	c.startNode("gateway-1")
	c.waitUntilReady("gateway-1")
	return c
}

func (c *processCluster) setMetaNodes(names ...string) {
	addresses := make([]string, len(names))
	for i, name := range names {
		addresses[i] = c.getAddress(name)
	}
	c.join = strings.Join(addresses, ",")
}

// getAddress returns the address of a node, or with httpSuffix that of its HTTP port.
func (c *processCluster) getAddress(name string) string {
	if c.addresses[name] == "" {
		c.addresses[name] = reserveAddress(c.t)
	}
	return c.addresses[name]
}

func (c *processCluster) getURL(gatewayName string) string {
	return "postgres://tessel@" + c.getAddress(gatewayName) + "/tessel?sslmode=disable"
}

func (c *processCluster) getDataDirectory(name string) string {
	return filepath.Join(c.directory, name)
}

func (c *processCluster) listArguments(name string) []string {
	role, _, _ := strings.Cut(name, "-")
	return []string{
		role, "--name", name, "--data-dir", c.getDataDirectory(name), "--join", c.join, "--memory-limit", "512MiB",
		"--listen", c.getAddress(name), "--http-listen", c.getAddress(name + httpSuffix),
	}
}

func (c *processCluster) startNode(name string, flags ...string) {
	log, err := os.OpenFile(c.getDataDirectory(name)+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	process := newTesselCommand(append(c.listArguments(name), flags...)...)
	process.Stdout, process.Stderr, process.Env = log, log, append(process.Env, c.environment...)
	require.NoError(c.t, process.Start())
	c.processes[name] = process
	require.NoError(c.t, log.Close())
}

func (c *processCluster) readLog(name string) string {
	content, err := os.ReadFile(c.getDataDirectory(name) + ".log")
	require.NoError(c.t, err)
	return string(content)
}

func waitUntilServing(t *testing.T, url string) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response, err := http.Get(url)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}, processTimeout, processPollInterval, url)
}

func (c *processCluster) waitUntilReady(name string) {
	waitUntilServing(c.t, "http://"+c.getAddress(name+httpSuffix)+"/ready")
}

// stopNode sends SIGTERM, and requires the exit code 0.
func (c *processCluster) stopNode(name string) {
	require.NoError(c.t, c.processes[name].Process.Signal(syscall.SIGTERM))
	err := c.processes[name].Wait()
	delete(c.processes, name)
	require.NoError(c.t, err, c.readLog(name))
}

func (c *processCluster) killNode(name string) {
	require.NoError(c.t, c.processes[name].Process.Kill())
	require.EqualError(c.t, c.processes[name].Wait(), "signal: killed", c.readLog(name))
	delete(c.processes, name)
}

func (c *processCluster) restartNode(name string, flags ...string) {
	c.stopNode(name)
	c.startNode(name, flags...)
	c.waitUntilReady(name)
}

// withURL appends the flag --url of gateway-1 to the words of a command line.
func (c *processCluster) withURL(commandLine string, arguments ...string) []string {
	return append(append(strings.Fields(commandLine), arguments...), "--url", c.getURL("gateway-1"))
}

// queryText returns the only value of a query.
func (c *processCluster) queryText(sql string) (value string) {
	conn, err := pgx.Connect(c.t.Context(), c.getURL("gateway-1"))
	require.NoError(c.t, err)
	require.NoError(c.t, conn.QueryRow(c.t.Context(), "SELECT ("+sql+")::text").Scan(&value))
	require.NoError(c.t, conn.Close(c.t.Context()))
	return value
}

func (c *processCluster) runSQL(sql string) error {
	return runSQL(context.Background(), c.getURL("gateway-1"), sql)
}

// waitForStatus waits until the output of "tessel node status" matches pattern.
func (c *processCluster) waitForStatus(pattern string) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		output, _ := runTessel(c.withURL("node status")...)
		require.Regexp(t, pattern, output)
	}, processTimeout, 4*processPollInterval)
}

func (c *processCluster) loadLedger() {
	requireSuccess(c.t, c.withURL("workload ledger init --merchants 50 --accounts 1000 --transfers 10000")...)
}

// repeatInBackground runs the command again and again. stop waits for its last run, and requires that all have succeeded.
func repeatInBackground(t *testing.T, arguments ...string) (stop func() (output string)) {
	ctx, cancel := context.WithCancel(t.Context())
	hasEnded := make(chan struct{})
	var outputs string
	var err error
	go func() {
		defer close(hasEnded)
		for err == nil && ctx.Err() == nil {
			var output string
			output, err = runTessel(arguments...)
			outputs += output
		}
	}()
	t.Cleanup(func() { <-hasEnded })
	return func() string {
		cancel()
		<-hasEnded
		require.NoError(t, err, outputs)
		return outputs
	}
}
