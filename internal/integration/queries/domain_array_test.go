package queries_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestViewColumnHasTheArrayTypeOfItsDomain(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE DOMAIN fee AS numeric; CREATE VIEW fees AS SELECT array_agg(balance::fee) FROM accounts")
		f.First.RequireResult("SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'fees'::regclass AND attnum = 1", "fee[]")
	})
}

// Release 0.5.2 dumps such views.
func TestViewThatIsDeclaredWithBaseTypesTakesArraysOfDomains(t *testing.T) {
	const replaceView = `CREATE OR REPLACE VIEW codes AS
		SELECT array_agg(code) AS a, ARRAY(SELECT code FROM wallets) AS b, (ARRAY[code])[1] AS c FROM wallets GROUP BY id`
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE DOMAIN code AS char(3); CREATE TABLE wallets (id int PRIMARY KEY, code code); INSERT INTO wallets VALUES (1, 'USD')")
		f.First.Run("CREATE VIEW codes AS SELECT NULL::bpchar[] AS a, NULL::char(3)[] AS b, NULL::char(3) AS c; CREATE VIEW dependent AS TABLE codes")
		f.First.Run(replaceView)
		f.First.RequireResult("TABLE dependent", "{USD}|{USD}|USD")
		f.First.Run("DROP VIEW codes CASCADE; CREATE VIEW codes AS SELECT NULL::text[] AS a")
		f.First.RequireError(replaceView, sqlerror.InvalidTableDefinition)
	})
}
