package sqltest

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the generated queries, estimates and region boundaries")
	queryCount = flag.Uint64("queries", 3000, "number of generated queries")
)

// executeIsolated runs s so that its failure does not abort an open transaction.
func executeIsolated(t *testing.T, reference connectionEngine, s statement) result {
	t.Helper()
	if reference.connection.TxStatus() != 'I' {
		mustExecute(t, reference, "SAVEPOINT before_query")
		defer mustExecute(t, reference, "ROLLBACK TO before_query")
	}
	return reference.execute(t.Context(), s)
}

// compareGeneratedQueries runs the queries with indexes from first to first+count-1.
func compareGeneratedQueries(t *testing.T, reference connectionEngine, subject engine, first, count uint64) {
	t.Helper()
	const maxDifferenceCount = 10
	var differenceCount, rejectedCount, nonEmptyCount uint64
	for index := first; index < first+count && differenceCount < maxDifferenceCount; index++ {
		s := generateQuery(*seed, index)
		expected := executeIsolated(t, reference, s)
		if expected.err != nil {
			rejectedCount++ // For example, a FULL JOIN without a hashable condition.
			continue
		}
		if len(expected.rows) > 0 {
			nonEmptyCount++
		}
		actual := subject.execute(t.Context(), s)
		expected.trimScales()
		actual.trimScales()
		if difference := describeDifference(s, expected, actual); difference != "" {
			differenceCount++
			t.Errorf("query %d of -seed %d: %s", index, *seed, difference)
		}
	}
	t.Logf("%d queries: %d have rows, PostgreSQL rejected %d", count, nonEmptyCount, rejectedCount)
	require.Less(t, rejectedCount, count/10, "queries that PostgreSQL rejects")
	require.Greater(t, nonEmptyCount, count/3, "queries with rows")
}

func TestGeneratedQueriesInMemory(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), newMemoryEngine(*seed)
	runScript(t, "testdata/schema.sql", reference, subject)
	compareGeneratedQueries(t, reference, subject, 0, *queryCount)
}
