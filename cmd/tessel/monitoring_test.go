//go:build monitoring

package main

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/localcluster"
)

// The name of the table, of its column and one of its keys are markup that would create an element.
const (
	markupTable  = `<img src=x onerror=document.title=1>`
	markupColumn = `</td><script>document.title=2</script>`
	markupKey    = `<b id=injected>key`
	quotedTable  = `"` + markupTable + `"`
)

// monitoredCluster has two gateways and three stores.
type monitoredCluster struct {
	*localcluster.Cluster
	directory, startOutput string
}

func startMonitoredCluster(t *testing.T, metaCount int) monitoredCluster {
	c, options := monitoredCluster{directory: t.TempDir()}, localcluster.NewOptions()
	require.NoError(t, options.ChooseFreePorts())
	c.startOutput = requireSuccess(t, "cluster", "start", "--data-dir", c.directory, "--metas", strconv.Itoa(metaCount), "--gateways", "2",
		"--memory-limit", "2GiB", "--allow-commit-faults", "--base-port", strconv.Itoa(options.BasePort))
	t.Cleanup(func() { requireSuccess(t, "cluster", "stop", "--data-dir", c.directory) })
	var err error
	c.Cluster, err = localcluster.Open(c.directory)
	require.NoError(t, err)
	return c
}

// TestMonitoring needs .ci/install-monitoring. It watches one cluster through a browser and through Prometheus, while its nodes fail.
func TestMonitoring(t *testing.T) {
	t.Parallel()
	c := startMonitoredCluster(t, 1)
	c.runSQL(t, `CREATE TABLE `+quotedTable+` (name text PRIMARY KEY, "`+markupColumn+`" bigint); CREATE TABLE wide (id bigint PRIMARY KEY)`)
	c.runSQL(t, `INSERT INTO `+quotedTable+` VALUES ('`+markupKey+`', 0)`)
	c.runSQL(t, "SELECT pg_create_logical_replication_slot('idle', 'pgoutput')") // Its lag is a documented metric.
	require.Error(t, runSQL(t.Context(), c.GetSQLURLs()[1], "SELECT 1 / 0"))
	prometheus, page := c.startPrometheus(t), c.openConsole(t)

	c.testStatementsAndHeat(t, page)
	c.testZoom(t, page)
	c.testLocks(t, page)
	prometheus.waitForAlerts(t)

	c.pauseNode(t, "store-3")
	c.runSQL(t, "INSERT INTO wide VALUES (1)")
	page.waitForText("#lags", "store-3")
	page.waitForText("#nodes tbody tr", "store-3\tstore\t\tdown")
	page.waitForText("#warnings", "regions are under-replicated")
	prometheus.waitForAlerts(t, "TesselFollowerLagging", "TesselNodeNotReady", "TesselNodesDown", "TesselRegionsUnderReplicated")
	prometheus.testDocumentedMetrics(t)

	c.pauseNode(t, "store-2")
	prometheus.waitForAlerts(t, "TesselFollowerLagging", "TesselNodeNotReady", "TesselNodesDown", "TesselRegionsUnavailable")
	page.waitForText("#totals", "4 / 6")
	page.waitForText("#warnings", "regions are unavailable")
	page.waitForValue(`document.querySelectorAll(".cell:not(.unavailable)").length === 0`, "true")
	page.waitForText("#heat-map", markupTable)
	page.requireNoInjection()

	meta, err := c.FindNode("meta-1")
	require.NoError(t, err)
	require.NoError(t, meta.Kill())
	page.waitForText("#warnings", "This page is out of date: the meta group has not answered")
	page.waitForText("#warnings", "cannot reach meta-1")
	prometheus.waitForAlerts(t, "TesselNoMetaLeader", "TesselNodeNotReady")
}

func TestMonitoringOfMetaLeaderWithoutMajority(t *testing.T) {
	t.Parallel()
	c := startMonitoredCluster(t, 3)
	prometheus, page := c.startPrometheus(t), c.openConsole(t)
	prometheus.waitForAlerts(t)
	signalNodes := func(signal syscall.Signal, nodes []*localcluster.Node) {
		for _, node := range nodes {
			require.NoError(t, node.Signal(signal))
		}
	}
	requireUnknownStatus := func() {
		page.waitForText("#totals", "Live nodes\nunknown")
		page.waitForText("#nodes", "Unknown.")
		prometheus.waitForAlerts(t, "TesselNoMetaLeader", "TesselNodeNotReady")
	}

	leaderAndFollower, resumeTime := c.listMetaNodes(t)[:2], time.Now().Add(12*time.Second)
	signalNodes(syscall.SIGSTOP, leaderAndFollower)
	requireUnknownStatus()
	time.Sleep(time.Until(resumeTime))
	signalNodes(syscall.SIGCONT, leaderAndFollower)
	page.waitForText("#totals", "8 / 8")
	prometheus.waitForAlerts(t)
	require.NotContains(t, readText(t, leaderAndFollower[0].GetLogPath()), "node has stopped sending heartbeats")

	signalNodes(syscall.SIGKILL, c.listMetaNodes(t)[1:])
	requireUnknownStatus()
}

// listMetaNodes returns the leader first.
func (c monitoredCluster) listMetaNodes(t *testing.T) (nodes []*localcluster.Node) {
	for _, node := range c.Nodes {
		if strings.Contains(readHTTPBody(t, node.HTTPURL+"/metrics"), "\ntessel_meta_leader 1") {
			nodes = slices.Insert(nodes, 0, node)
		} else if node.Role == localcluster.RoleMeta {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// runSQL uses the gateway whose console is not open.
func (c monitoredCluster) runSQL(t *testing.T, sql string) {
	t.Helper()
	require.NoError(t, runSQL(t.Context(), c.GetSQLURLs()[1], sql))
}

// repeatSQL runs sql again and again until stop.
func (c monitoredCluster) repeatSQL(t *testing.T, sql string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = runSQL(t.Context(), c.GetSQLURLs()[1], sql)
		}
		result <- err
	}()
	return func() {
		cancel()
		require.NoError(t, <-result)
	}
}

func (c monitoredCluster) pauseNode(t *testing.T, name string) {
	node, err := c.FindNode(name)
	require.NoError(t, err)
	require.NoError(t, node.Signal(syscall.SIGSTOP))
}
