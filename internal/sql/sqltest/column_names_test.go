package sqltest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

func TestScalarSubqueryHasTheNameOfItsColumn(t *testing.T) {
	if knownbug.ExpectFailure(t, "K254", "does not exist") {
		return
	}
	mustExecute(t, newMemoryEngine(1), "SELECT x FROM (SELECT (WITH w AS (SELECT 1 AS x) TABLE w)) q")
}

// Releases 0.1.0 and 0.2.0 have stored such definitions.
func TestUnnamedSubqueryKeepsItsNameInAView(t *testing.T) {
	subject := newMemoryEngine(1)
	mustExecute(t, subject, "CREATE VIEW latest AS SELECT i AS n, (SELECT * FROM generate_series(7, 7) i) FROM generate_series(1, 3) i ORDER BY i DESC LIMIT 1")
	require.Equal(t, [][]string{{"3", "7"}}, mustExecute(t, subject, "SELECT * FROM latest").rows)
}
