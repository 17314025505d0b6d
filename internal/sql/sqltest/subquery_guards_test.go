package sqltest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

// Each of fallibleSubqueries fails where a.s is 0.
var fallibleSubqueries = []string{
	"(SELECT sum(b.id / a.s) FROM b)",
	"(SELECT sum(b.id / a.s) FROM b WHERE b.k = a.k)",
	"(SELECT sum(b.id / a.s) FROM b WHERE b.id > a.id)",
	"(SELECT sum(b.id + 6 / a.s) FROM b WHERE b.k = a.k)",
	"(SELECT count(*) FROM b WHERE b.k = 6 / a.s)",
	"(SELECT count(*) FROM b WHERE b.k = a.k AND b.id / a.s > 1)",
	"(SELECT x.k FROM a x WHERE x.id = 6 / a.s)",
	"(SELECT b.id FROM b WHERE b.k = a.k ORDER BY b.id - 6 / a.s, b.id LIMIT 1)",
	"(SELECT b.id FROM b WHERE b.k = 6 / a.s ORDER BY b.id LIMIT 1)",
	"(SELECT b.id FROM b ORDER BY b.id OFFSET a.s * a.s - 1 LIMIT 1)",
	"(SELECT max(b.id) FROM b GROUP BY b.k HAVING b.k = 6 / a.s)",
	"(SELECT max(b.id) FROM b WHERE b.k = a.k HAVING count(*) / a.s > 1)",
	"(SELECT count(*) FROM b JOIN c ON c.id = b.id / a.s)",
	"(SELECT count(*) FROM b WHERE EXISTS (SELECT FROM c WHERE c.id = b.id / a.s))",
	"(SELECT max((SELECT sum(c.id / a.s) FROM c WHERE c.k = b.k)) FROM b)",
	"(SELECT count(*) FROM generate_series(1, 5, a.s))",
	"(SELECT max(r) FROM (SELECT ntile(abs(a.s)) OVER (ORDER BY b.id) r FROM b) q)",
	"(SELECT percentile_disc(1.5 - abs(a.s) / 2.0) WITHIN GROUP (ORDER BY b.id) FROM b WHERE b.k = a.k)",
	"cardinality(ARRAY(SELECT b.id / a.s FROM b WHERE b.k = a.k))",
	"EXISTS (SELECT FROM b WHERE b.id = 6 / a.s)::int",
	"EXISTS (SELECT FROM b WHERE b.k = a.k AND b.id / a.s > 2)::int",
	"(a.id IN (SELECT b.id / a.s FROM b))::int",
	"(a.id NOT IN (SELECT b.s / a.s FROM b WHERE b.k = a.k))::int",
	"(6 / a.s IN (SELECT b.s FROM b))::int",
	"(6 / a.s > ALL (SELECT b.s FROM b WHERE b.k = a.k))::int",
	"((SELECT sum(b.id / a.s) FROM b WHERE b.k = a.k) IN (SELECT id FROM c))::int",
	"((1, 2) < (SELECT min(b.id / a.s), max(b.id) FROM b WHERE b.k = a.k))::int",
	// These fail for rows of b alone, which only such a row of a needs.
	"(SELECT sum(b.id / b.k) FROM b WHERE b.k = a.s)",
	"(SELECT count(*) FILTER (WHERE b.id / b.k > 1) FROM b WHERE b.k = a.s)",
	"(SELECT count(*) FROM b WHERE b.k = a.s AND b.id / b.k > 1)",
	"(SELECT max(b.id / b.k) FROM b WHERE b.k = a.s GROUP BY b.k)",
	"(SELECT count(DISTINCT v) FROM (SELECT b.id / b.k v FROM b WHERE b.k = a.s) q)",
	"(SELECT b.id FROM b WHERE b.k = a.s AND b.id / b.k > 1 ORDER BY b.id LIMIT 1)",
	"(SELECT x.id / x.s FROM a x WHERE x.id = a.id AND x.k / x.s > 0)",
	"cardinality(ARRAY(SELECT b.id / b.k FROM b WHERE b.k = a.s))",
	"(a.id IN (SELECT b.id / b.k FROM b WHERE b.k = a.s))::int",
}

// Each of guardingQueries needs the value of @ only where a.s is not 0.
var guardingQueries = []string{
	"SELECT id, CASE WHEN a.s <> 0 THEN @ END FROM a",
	"SELECT id, CASE a.s WHEN 0 THEN -1 ELSE @ END v FROM a ORDER BY id LIMIT 9",
	"SELECT id, coalesce(nullif(a.s <> 0, true)::int, @) FROM a",
	"SELECT id, a.s <> 0 AND @ > 0 FROM a",
	"SELECT id FROM a WHERE a.s = 0 OR @ > 0",
	"SELECT id FROM a WHERE a.s <> 0 AND @ > 0",
	"SELECT id FROM a WHERE a.s > 0 AND @ > 0 OR a.s < 0 AND @ < 3",
	"SELECT f, sum(@) FILTER (WHERE a.s <> 0) FROM a GROUP BY f",
	"SELECT id, CASE WHEN min(a.s) <> 0 THEN @ END FROM a GROUP BY id",
	"SELECT id, CASE WHEN (SELECT x.s <> 0 FROM a x WHERE x.id = a.id) THEN @ END FROM a",
	"SELECT id, generate_series(1, CASE WHEN a.s <> 0 THEN @ END) FROM a",
	"SELECT a.id, y.id FROM a LEFT JOIN a y ON y.k = a.k AND CASE WHEN a.s <> 0 THEN @ > 0 END",
	"SELECT a.id, y.id FROM a y LEFT JOIN a ON y.k = a.k AND a.s <> 0 AND @ > y.id",
	"SELECT id, sum(CASE WHEN a.s <> 0 THEN @ END) OVER (ORDER BY id) FROM a",
	"SELECT y.id, (SELECT max(CASE WHEN a.s <> 0 THEN @ END) FROM a WHERE a.k = y.k) FROM c y",
}

func TestSubqueriesDoNotFailForExcludedRows(t *testing.T) {
	t.Parallel()
	reference, subjects := startReference(t), []engine{newMemoryEngine(*seed), newMemoryEngine(*seed + 1), startCluster(t).withSegments}
	runScript(t, "testdata/schema.sql", reference, subjects...)
	for _, template := range guardingQueries {
		for _, subquery := range fallibleSubqueries {
			query := statement{sql: strings.ReplaceAll(template, "@", subquery)}
			expected := mustExecute(t, reference, query.sql)
			for _, subject := range subjects {
				require.Empty(t, describeDifference(query, expected, subject.execute(t.Context(), query)))
			}
		}
	}
}

const textsByKey = "(VALUES (0, 'x'), (1, '1')) a (k, t)"

func TestGuardsPrecedeSubqueries(t *testing.T) {
	t.Parallel()
	reference, subjects := startReference(t), []engine{newMemoryEngine(*seed), startCluster(t).withSegments}
	for _, sql := range []string{
		"SELECT CASE WHEN d <> 0 THEN (SELECT sum(t::int) FROM @ WHERE k = d) END FROM generate_series(0, 1) d",
		"SELECT CASE WHEN d <> 1 THEN (SELECT sum(t::int) FROM @ WHERE k = d) END FROM generate_series(0, 1) d",
		"SELECT coalesce(nullif(d, 1), (SELECT sum(t::int) FROM @ WHERE k = d)) FROM generate_series(0, 1) d",
		"SELECT (SELECT sum(t::int) FROM @ WHERE k = d) FROM generate_series(1, 300) d",
		"SELECT d, s FROM generate_series(1, 300) d, LATERAL (SELECT sum(t::int) s FROM @ WHERE k = d) q",
		"SELECT d FROM generate_series(1, 300) d WHERE d IN (SELECT t::int FROM @ WHERE k = d)",
		"SELECT CASE WHEN d > 1 THEN d IN (SELECT t::int FROM @) END FROM generate_series(0, 1) d",
		"SELECT CASE WHEN d > 0 THEN d IN (SELECT t::int FROM @) END FROM generate_series(0, 1) d",
		"SELECT d > 0 AND d NOT IN (SELECT 1 / (k + 1) FROM @), (SELECT sum(t::int) FROM @ WHERE k = d + 1) FROM generate_series(0, 3) d",
		// The hash joins of PostgreSQL also compute their keys before the other conditions.
		"SELECT FROM (VALUES ('x'), ('1')) a (t), generate_series(1, 3) i WHERE length(t) > i AND t::int = i",
	} {
		query := statement{sql: strings.ReplaceAll(sql, "@", textsByKey)}
		expected := reference.execute(t.Context(), query)
		for _, subject := range subjects {
			require.Empty(t, describeDifference(query, expected, subject.execute(t.Context(), query)))
		}
	}
}

func TestFallbackRepeatsNoRowAndNoSideEffect(t *testing.T) { compareOnCluster(t, "subquery_fallback") }

func TestGuardsPrecedeSubqueriesOfGroupingSetsAndOuterJoins(t *testing.T) {
	for name, sql := range map[string]string{
		"rollup": "SELECT sum((SELECT k FROM @ ORDER BY k / d LIMIT 1)) FILTER (WHERE d <> 0) FROM generate_series(0, 1) d GROUP BY ROLLUP (d)",
		"on":     "SELECT FROM generate_series(0, 1) d LEFT JOIN generate_series(0, 1) e ON e = d AND CASE WHEN e <> 0 THEN (SELECT sum(k / d) FROM @) > 0 END",
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.ExpectFailure(t, "K138", "division by zero") {
				return
			}
			mustExecute(t, newMemoryEngine(1), strings.ReplaceAll(sql, "@", textsByKey))
		})
	}
}
