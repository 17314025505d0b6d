package gateway_test

import (
	"testing"

	"github.com/cockroachdb/datadriven"
)

// TestIsolationAnomalies runs each file of testdata/isolation with the accounts in different regions. A directive is a
// client: "first", "second" or "third". Its input is one query, and its output the result, the SQLSTATE or "waits".
// Without input, it asks again for the result of the client's last query.
func TestIsolationAnomalies(t *testing.T) {
	datadriven.Walk(t, "testdata/isolation", func(t *testing.T, path string) {
		runOnCluster(t, func(t *testing.T, f fixture) {
			f.first.run("CALL tessel.split_at('accounts', 2); CALL tessel.split_at('accounts', 3)")
			clients := map[string]client{"first": f.first, "second": f.second, "third": {f.Connect("gateway-1"), t}}
			queries := map[string]pendingQuery{}
			datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
				if data.Input != "" {
					queries[data.Cmd] = clients[data.Cmd].send(data.Input)
				}
				return queries[data.Cmd].getResult()
			})
		})
	})
}
