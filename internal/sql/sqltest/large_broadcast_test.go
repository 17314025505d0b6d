package sqltest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFilterFitsTheOutputOfAReplacedBroadcast(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	for _, sql := range []string{
		"CREATE TABLE l (id int PRIMARY KEY, c int)",
		"CREATE TABLE r (id int PRIMARY KEY, t text)",
		"CREATE TABLE f (id int PRIMARY KEY, a int, t text)",
		"INSERT INTO l SELECT i, i % 3000 FROM generate_series(1, 12000) i",
		"INSERT INTO r SELECT i, repeat('x', 40) || i FROM generate_series(1, 2000) i",
		"INSERT INTO f SELECT i, i % 1000, repeat('x', 40) || i FROM generate_series(1, 12000) i",
		"ANALYZE",
		"SET tessel.query_memory_limit = '512kB'",
	} {
		mustExecute(t, subject, sql)
	}
	const query = "SELECT count(*), sum(l.id) FROM f LEFT JOIN (l LEFT JOIN r ON l.c = r.id) ON f.t = r.t WHERE f.a = 1"
	require.Equal(t, [][]string{{"18", "40008"}}, mustExecute(t, subject, query).rows)
}
