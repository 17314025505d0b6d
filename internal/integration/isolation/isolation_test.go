package isolation_test

import (
	"testing"

	"github.com/cockroachdb/datadriven"

	"tessel/internal/integration/harness"
)

// TestIsolationAnomalies runs each file of testdata with the accounts in different regions. A directive is a
// client: "first", "second" or "third". Its input is one query, and its output the result, the SQLSTATE or "waits".
// Without input, it asks again for the result of the client's last query.
func TestIsolationAnomalies(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
			f.First.Run("CALL tessel.split_at('accounts', 2); CALL tessel.split_at('accounts', 3)")
			clients := map[string]harness.Client{"first": f.First, "second": f.Second, "third": {Conn: f.Connect("gateway-1"), T: t}}
			queries := map[string]harness.PendingQuery{}
			datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
				if data.Input != "" {
					queries[data.Cmd] = clients[data.Cmd].Send(data.Input)
				}
				return queries[data.Cmd].GetResult()
			})
		})
	})
}
