package queries_test

import (
	"testing"

	"tessel/internal/integration/harness"
)

func TestViewColumnHasTheArrayTypeOfItsDomain(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE DOMAIN fee AS numeric; CREATE VIEW fees AS SELECT array_agg(balance::fee) FROM accounts")
		f.First.RequireResult("SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'fees'::regclass AND attnum = 1", "fee[]")
	})
}
