package protocol_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestDiscardAllDropsTemporaryTablesInEveryMode(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		for _, assignment := range []string{
			"default_transaction_read_only = on", "default_transaction_isolation = serializable",
			"tessel.read_timestamp = '" + f.First.Run("TABLE accounts LIMIT 0; SHOW tessel.last_read_timestamp") + "'",
		} {
			f.First.Run("CREATE TEMP TABLE scratch (id int)")
			f.First.Run("SET " + assignment)
			f.First.Run("DISCARD ALL")
			f.First.RequireResult("SELECT to_regclass('scratch') IS NULL; SHOW transaction_read_only; SHOW transaction_isolation", "t\noff\nread committed")
		}
	})
}
