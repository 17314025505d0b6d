package sqltest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sql/planner"
)

func TestScalarSubqueryHasTheNameOfItsColumn(t *testing.T) {
	compareOnCluster(t, "subquery_names")
}

// Releases 0.1.0 and 0.2.0 have stored such definitions.
func TestUnnamedSubqueryKeepsItsNameInAView(t *testing.T) {
	subject := newMemoryEngine(1)
	mustExecute(t, subject, "CREATE VIEW latest AS SELECT i AS n, (SELECT * FROM generate_series(7, 7) i) FROM generate_series(1, 3) i ORDER BY i DESC LIMIT 1")
	require.Equal(t, [][]string{{"3", "7"}}, mustExecute(t, subject, "SELECT * FROM latest").rows)
	// A dump gives it the same meaning.
	dumped, err := planner.QualifyView(subject, subject.relations["latest"].ViewQuery)
	require.NoError(t, err)
	require.Contains(t, dumped, `7) i) AS "?column?" FROM`)
	require.Equal(t, [][]string{{"3", "7"}}, mustExecute(t, subject, dumped).rows)
}
