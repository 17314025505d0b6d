package sqltest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubqueryWithNextvalRunsWherePostgreSQLRunsIt(t *testing.T) {
	for name, test := range map[string]struct{ sql, lastValue string }{
		"offset":              {"SELECT n, (SELECT nextval('s')) FROM items ORDER BY n OFFSET 4", "2"},
		"union":               {"SELECT (SELECT nextval('s')) FROM empty UNION ALL SELECT 7", "1"},
		"in":                  {"SELECT n IN (SELECT nextval('s')) FROM empty", "1"},
		"offset without rows": {"SELECT (SELECT nextval('s')) FROM empty OFFSET 1", "1"},
		"union with rows":     {"SELECT 7 UNION ALL SELECT (SELECT nextval('s')) FROM items", "2"},
		"in with rows":        {"SELECT 1 / (count(*) FILTER (WHERE is_found) = 2)::int FROM (SELECT n IN (SELECT nextval('s') FROM generate_series(1, 2)) is_found FROM items) q", "3"},
		"all with rows":       {"SELECT n > ALL (SELECT nextval('s')) FROM items", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			subject := startCluster(t).withSegments
			mustExecute(t, subject, "CREATE TABLE items AS SELECT i AS n FROM generate_series(1, 4) i")
			mustExecute(t, subject, "CREATE TABLE empty (n int)")
			mustExecute(t, subject, "CREATE SEQUENCE s")
			mustExecute(t, subject, "SELECT setval('s', 1)")
			mustExecute(t, subject, test.sql)
			require.Equal(t, [][]string{{test.lastValue}}, mustExecute(t, subject, "SELECT last_value FROM s").rows)
		})
	}
}
