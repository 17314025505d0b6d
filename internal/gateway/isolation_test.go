package gateway_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
)

// TestIsolationAnomalies runs each file of testdata/isolation with the accounts in different regions.
// A directive is a client, "first" or "second". Its input is one query, and its output the result or the SQLSTATE.
func TestIsolationAnomalies(t *testing.T) {
	datadriven.Walk(t, "testdata/isolation", func(t *testing.T, path string) {
		runOnCluster(t, func(t *testing.T, f fixture) {
			f.first.run("CALL tessel.split_at('accounts', 2); CALL tessel.split_at('accounts', 3)")
			clients := map[string]client{"first": f.first, "second": f.second}
			datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
				results, err := clients[data.Cmd].PgConn().Exec(t.Context(), data.Input).ReadAll()
				if err != nil {
					return "error " + string(getCode(err))
				}
				lines := []string{results[len(results)-1].CommandTag.String()}
				for _, row := range results[len(results)-1].Rows {
					lines = append(lines, formatRow(row))
				}
				return strings.Join(lines, "\n")
			})
		})
	})
}
