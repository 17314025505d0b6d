//go:build monitoring

package main

import (
	"encoding/json"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	prometheusDirectory = "../../bin/prometheus/usr/bin/"
	alertsPath          = "../../docs/alerts.yml"
	monitoringPagePath  = "../../docs/monitoring.md"
)

// prometheusServer is a running Prometheus.
type prometheusServer struct {
	address     string
	targetCount int
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	command := exec.Command(prometheusDirectory+"promtool", arguments...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s(promtool comes from .ci/install-monitoring)", output)
}

// startPrometheus uses the documented configuration, with the cluster's ports and shorter intervals.
func (c monitoredCluster) startPrometheus(t *testing.T) prometheusServer {
	runPromtool(t, "", "check", "rules", "--lint-fatal", alertsPath)
	var targets []string
	for _, node := range c.Nodes {
		targets = append(targets, "'"+parseURL(t, node.HTTPURL).Host+"'")
		runPromtool(t, readHTTPBody(t, node.HTTPURL+"/metrics"), "check", "metrics")
	}
	configuration := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindStringSubmatch(readText(t, monitoringPagePath))[1]
	configuration = regexp.MustCompile(`targets: .*`).ReplaceAllString(configuration, "targets: ["+strings.Join(targets, ", ")+"]")
	configurationPath := filepath.Join(c.directory, "prometheus.yml")
	require.NoError(t, os.WriteFile(configurationPath, []byte(strings.ReplaceAll(configuration, "15s", "1s")), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "alerts.yml"), []byte(readText(t, alertsPath)), 0o600))

	address := reserveAddress(t)
	command := exec.CommandContext(t.Context(), prometheusDirectory+"prometheus",
		"--config.file", configurationPath, "--storage.tsdb.path", t.TempDir(), "--web.listen-address", address)
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.ErrorContains(t, command.Wait(), "killed") })
	return prometheusServer{address: address, targetCount: len(targets)}
}

// listLabelValues returns the sorted values of a label in the result of query.
func (p prometheusServer) listLabelValues(t require.TestingT, label, query string) (values []string) {
	var response struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	require.NoError(t, json.Unmarshal([]byte(readHTTPBody(t, "http://"+p.address+"/api/v1/query?query="+url.QueryEscape(query))), &response))
	for _, series := range response.Data.Result {
		values = append(values, series.Metric[label])
	}
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

// waitForAlerts waits until the expected alerts are pending or firing. Of the others, it allows those that depend on the machine.
func (p prometheusServer) waitForAlerts(t *testing.T, expected ...string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Len(t, p.listLabelValues(t, "instance", "up"), p.targetCount)
		alerts := p.listLabelValues(t, "alertname", `ALERTS{alertname!~".*Slow|TesselDiskFilling|TesselMemoryAboveLimit"}`)
		require.ElementsMatch(t, expected, alerts)
	}, processTimeout, 4*processPollInterval)
}

func (p prometheusServer) testDocumentedMetrics(t *testing.T) {
	existing := p.listLabelValues(t, "__name__", `{job="tessel"}`)
	names := regexp.MustCompile(`\b(tessel|process)_\w+`).FindAllString(readText(t, alertsPath)+readText(t, monitoringPagePath), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		assert.True(t, slices.Contains(existing, name) || slices.Contains(existing, name+"_bucket"), "no node has the metric %s", name)
	}
}
