package isolation_test

import (
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const selectNewID = "SELECT coalesce((SELECT nextval('ids')), 0) AS id"

func TestCurrvalBesideAConditionalSubqueryIsRefused(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE ids")
		f.First.RequireResult("SELECT nextval('ids')", "1")
		for _, query := range []string{
			"WITH w AS (" + selectNewID + ") SELECT (SELECT currval('ids')), id FROM w",
			"SELECT (SELECT currval('ids')), id FROM (" + selectNewID + ") w",
			"WITH w AS (" + selectNewID + ") SELECT (SELECT currval('ids')) FROM w",
			"WITH w AS (" + selectNewID + ") SELECT currval('ids'), id FROM w",
			"WITH w AS MATERIALIZED (" + selectNewID + ") SELECT currval('ids') FROM w",
			selectNewID + ", generate_series(2, (SELECT currval('ids')))",
			selectNewID + ", generate_series(2, coalesce((SELECT currval('ids')), 0))",
		} {
			f.First.RequireError(query, sqlerror.FeatureNotSupported)
		}
		f.First.RequireResult(selectNewID+", (SELECT currval('ids'))", "2|2")
	})
}
