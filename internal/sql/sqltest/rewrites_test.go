package sqltest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
)

func TestOrderSurvivesJoinsPartitioningAndSpilling(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	runScript(t, "testdata/sessions/row_order.sql", reference, subject)
	mustExecute(t, reference, "CREATE INDEX ON entries (account_id)")
	mustExecute(t, reference, "CREATE INDEX ON entries (amount)")
	const countEntries = "SELECT id, (SELECT count(*) FROM entries WHERE amount = score) FROM accounts ORDER BY score LIMIT "
	for _, test := range []struct{ name, memoryLimit, sql string }{
		{"aggregate after join", "1MB", "SELECT id, (SELECT max(tier) FROM tiers WHERE min_score <= score) FROM accounts ORDER BY score"},
		{"row numbers", "1MB", "SELECT id, row_number() OVER () FROM (SELECT id FROM entries ORDER BY amount LIMIT ALL) s ORDER BY 2"},
		{"volatile limit", "256MB", countEntries + "1000 + floor(random())"},
		{"limit with subquery", "256MB", countEntries + "CASE WHEN 1 IN (SELECT id FROM accounts) THEN 1000 END"},
		{"array subquery", "256MB", "SELECT id, ARRAY(SELECT amount FROM entries WHERE account_id = a.id ORDER BY amount) FROM accounts a ORDER BY id"},
		{"sorted input of groups", "4MB", "SELECT account_id, array_agg(amount) FROM (SELECT * FROM entries ORDER BY amount) s GROUP BY 1 ORDER BY 1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			mustExecute(t, subject, "SET tessel.query_memory_limit = '"+test.memoryLimit+"'")
			query := statement{sql: test.sql}
			// PostgreSQL may group by a sort, which is not stable.
			expected := mustExecute(t, reference, strings.Replace(test.sql, "array_agg(amount", "array_agg(amount ORDER BY amount", 1))
			require.Empty(t, describeDifference(query, expected, subject.execute(t.Context(), query)))
		})
	}
}

func TestSubscriptsCountAsNesting(t *testing.T) {
	query := statement{sql: "SELECT ('[]'::jsonb)" + strings.Repeat("[0]", parser.MaxDepth+1)}
	require.Equal(t, "error "+string(sqlerror.StatementTooComplex), newMemoryEngine(1).execute(t.Context(), query).format(false))
}

func TestGroupingByAddedPrimaryKey(t *testing.T) { compareOnCluster(t, "added_primary_key") }

func TestUnconstrainedBpcharKeepsTrailingSpaces(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	runScript(t, "testdata/sessions/bpchar.sql", startReference(t), subject)
	for _, condition := range []string{"code = 'a'", "code < 'b'::text", "code = ANY ('{a}'::text[])"} {
		require.Contains(t, mustExecute(t, subject, "EXPLAIN SELECT * FROM tags WHERE "+condition).format(true), "Key Range", condition)
	}
}

func TestNullifKeepsSkippedLocalTime(t *testing.T) { compareOnCluster(t, "nullif") }

func TestRecordOfNullIsOneRow(t *testing.T) {
	compareOnCluster(t, "null_records")
	// PostgreSQL has this only with ROWS FROM.
	result := mustExecute(t, newMemoryEngine(1), "SELECT ordinality FROM jsonb_to_record(NULL) WITH ORDINALITY m (a int)")
	require.Equal(t, [][]string{{"1"}}, result.rows)
}

func TestConditionsStayBehindTheirGuards(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	runScript(t, "testdata/sessions/guards.sql", startReference(t), subject)
	mustExecute(t, subject, "EXPLAIN ANALYZE SELECT * FROM fields WHERE owner = ANY (ARRAY(SELECT generate_series(1, 1100))) AND id = ANY (ARRAY(SELECT generate_series(1, 1100)))")
	explained := mustExecute(t, subject, "EXPLAIN SELECT id FROM fields WHERE (kind, account) IN (SELECT kind, max(account) FROM fields GROUP BY kind) AND id * id > 9")
	require.Regexp(t, `(Hash|Lookup) (Semi|Inner) Join`, explained.format(true))
	explained = mustExecute(t, subject, "EXPLAIN SELECT id FROM fields JOIN kinds USING (kind) WHERE is_number AND value::int = 4")
	require.Regexp(t, `Scan on fields.*\n.*\n *Filter: .*value`, explained.format(true))
	// A condition beside the key would make the join list all matches of each row.
	explained = mustExecute(t, subject, "EXPLAIN SELECT id FROM fields f WHERE kind = 1 OR EXISTS (SELECT FROM fields WHERE kind = f.kind + 1)")
	require.NotContains(t, explained.format(true), "Condition:")
	// A guard runs once for each left row, not for each pair.
	explained = mustExecute(t, subject, "EXPLAIN SELECT id FROM fields f WHERE lower(value) = 'x' OR EXISTS (SELECT FROM kinds WHERE kind > f.kind + 1)")
	require.Regexp(t, `Output: .*TRY\(.*\n *-> Scan on fields`, explained.format(true))
	for _, guard := range []string{ // PostgreSQL may reorder these.
		"JOIN kinds USING (kind) WHERE is_number",
		"f JOIN kinds k ON f.kind = k.kind AND is_number",
		"WHERE kind IN (SELECT kind FROM kinds WHERE is_number)",
		"f WHERE (SELECT is_number FROM kinds k WHERE k.kind = f.kind)",
		"WHERE kind < least(length(current_user), 1)",
	} {
		require.Equal(t, [][]string{{"1495"}}, mustExecute(t, subject, "SELECT count(*) FROM fields "+guard+" AND value::int > 10").rows, guard)
	}
}

func TestSubqueryThatReadsAStatefulInitPlanBecomesAJoin(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE TABLE items (id serial PRIMARY KEY, batch bigint, code text)")
	mustExecute(t, subject, "CREATE SEQUENCE batches")
	const nextID, matches = "nextval('items_id_seq')", "EXISTS (SELECT FROM items WHERE code = i.code AND batch <> "
	for _, query := range []string{
		"WITH b AS (SELECT " + nextID + " n) SELECT FROM items i WHERE NOT " + matches + "(SELECT n FROM b))",
		"SELECT set_config('application_name', 'x', true) FROM items i WHERE " + matches + "(SELECT min(id) FROM items))",
		"SELECT " + nextID + ", " + matches + "(SELECT currval('batches'))) FROM items i",
	} {
		require.Regexp(t, `Hash \w+ Join`, mustExecute(t, subject, "EXPLAIN "+query).format(true))
	}
}

func TestStoresAggregateWithASubqueryThatWhereAlsoReads(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE SEQUENCE batches")
	mustExecute(t, subject, "CREATE TABLE entries (id int PRIMARY KEY, batch bigint, account text)")
	explained := mustExecute(t, subject, `EXPLAIN WITH b AS (SELECT nextval('batches') n)
		SELECT account, count(*) FILTER (WHERE batch = (SELECT n FROM b) - 1) FROM entries WHERE batch < (SELECT n FROM b) GROUP BY account`)
	require.Regexp(t, `Partial.*Aggregate`, explained.format(true))
}

func TestJoinAfterASideEffectSpills(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE SEQUENCE batches")
	mustExecute(t, subject, "CREATE TABLE items AS SELECT i AS id, repeat(md5(i::text), 6) AS code FROM generate_series(1, 20000) i")
	mustExecute(t, subject, "SET tessel.query_memory_limit = '4MB'")
	require.Len(t, mustExecute(t, subject, `WITH b AS (SELECT nextval('batches') n)
		SELECT (SELECT n FROM b), EXISTS (SELECT FROM items WHERE code = i.code AND id <> (SELECT n FROM b)) FROM items i`).rows, 20000)
}

func TestCursorWithGuardedSubqueryStreams(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	// The last row fails, so the FETCH succeeds only if it does not wait for the whole result.
	mustExecute(t, subject, "CREATE SEQUENCE numbers")
	mustExecute(t, subject, "BEGIN")
	mustExecute(t, subject, `DECLARE export CURSOR FOR SELECT nextval('numbers'), 1 / (i - 1000000), coalesce(i, (SELECT sum(j * j) FROM generate_series(1, 3) j WHERE j = i))
		FROM generate_series(1, 1000000) i`)
	require.Equal(t, [][]string{{"1", "0", "1"}}, mustExecute(t, subject, "FETCH 1 FROM export").rows)
	mustExecute(t, subject, "ROLLBACK")
}

func TestStatefulCallsInValuesAndUnusedSubqueries(t *testing.T) {
	for name, statements := range map[string][]string{
		"values": {"INSERT INTO items (n) VALUES (currval('items_id_seq')), (7)"},
		"setval": {"SELECT nextval('items_id_seq')", "INSERT INTO items SELECT setval('items_id_seq', 1), currval('items_id_seq')"},
	} {
		t.Run(name, func(t *testing.T) {
			subject := startCluster(t).withSegments
			mustExecute(t, subject, "CREATE TABLE items (id serial PRIMARY KEY, n bigint)")
			mustExecute(t, subject, "SELECT nextval('items_id_seq')")
			for _, sql := range statements {
				mustExecute(t, subject, sql)
			}
			require.Equal(t, [][]string{{"1"}}, mustExecute(t, subject, "SELECT min(n) FROM items").rows)
		})
	}
}

func TestJoinsInTheOrderOfAKeySpill(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	for _, e := range []engine{reference, subject} {
		mustExecute(t, e, "CREATE TABLE payments (id int PRIMARY KEY, reference text, batch int)")
		mustExecute(t, e, "CREATE TABLE bank (reference text PRIMARY KEY, batch int)")
		mustExecute(t, e, "CREATE TABLE lines (batch int, id int, note text, PRIMARY KEY (batch, id))")
		mustExecute(t, e, "INSERT INTO payments SELECT i, repeat(md5(i::text), 4), i % 2 FROM generate_series(1, 30000) i")
		mustExecute(t, e, "INSERT INTO bank SELECT repeat(md5((i * 7)::text), 4), i % 3 FROM generate_series(1, 5000) i")
		mustExecute(t, e, "INSERT INTO lines SELECT batch, id, reference FROM payments")
	}
	mustExecute(t, subject, "SET tessel.query_memory_limit = '3MB'")
	for _, sql := range []string{
		"SELECT reference FROM bank b WHERE NOT EXISTS (SELECT FROM payments p WHERE p.reference = b.reference) ORDER BY 1",
		"SELECT reference, id FROM bank LEFT JOIN payments USING (reference) ORDER BY 1",
		"SELECT reference FROM bank WHERE reference NOT IN (SELECT reference FROM payments) ORDER BY 1",
		"SELECT reference, (SELECT id FROM payments WHERE reference = b.reference) FROM bank b ORDER BY batch, 1",
		"SELECT i, count(note), max(note) FROM (VALUES (0), (1), (2)) v (i) LEFT JOIN lines ON batch = i GROUP BY 1 ORDER BY 1",
		"SELECT i, max(reference) FROM (VALUES (0), (9), (30000)) v (i) LEFT JOIN payments ON id > i GROUP BY 1 ORDER BY 1",
	} {
		query := statement{sql: sql}
		require.Empty(t, describeDifference(query, mustExecute(t, reference, sql), subject.execute(t.Context(), query)))
	}
}

func TestReorderedJoinsEvaluateNoExcludedRow(t *testing.T) {
	compareOnCluster(t, "reordered_joins")
}

func TestRewritesOfAggregatesAndStoredRowsKeepResults(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	for _, e := range []engine{reference, subject} {
		mustExecute(t, e, "CREATE TABLE customers (id int PRIMARY KEY, name text, city text, score numeric)")
		mustExecute(t, e, "CREATE TABLE sales (id int PRIMARY KEY, customer int, year int, kind text, amount numeric(9, 2))")
		mustExecute(t, e, "INSERT INTO customers SELECT i, 'name' || i % 7000, nullif('city' || i % 9, 'city0'), i % 5 * 0.5 FROM generate_series(1, 11000) i")
		mustExecute(t, e, "INSERT INTO sales SELECT i, nullif(i * 7 % 12000, 7), 2000 + i % 3, nullif('kind' || i % 4, 'kind0'), nullif(i % 1000, 5) / 7.0 FROM generate_series(1, 60000) i")
		mustExecute(t, e, "ANALYZE")
	}
	const joined = " FROM sales s JOIN customers c ON c.id = s.customer "
	for _, test := range []struct{ planPattern, sql string }{
		{`(?s)Aggregate.*Join.*Aggregate.*Scan on sales`, "SELECT name, city, sum(amount), avg(amount), count(*), min(kind), count(amount) FILTER (WHERE year > 2000)" + joined + "GROUP BY 1, 2"},
		{`group_value`, "SELECT c.id, name, city, score, count(s.id) FROM customers c LEFT JOIN sales s ON c.id = s.customer GROUP BY 1, 2, 3, 4"},
		{`Work ?Table`, "SELECT year, kind, grouping(year, kind), sum(amount), avg(amount), count(*), stddev(amount) FROM sales GROUP BY CUBE (year, kind)"},
		{`Work ?Table`, "SELECT year, kind, count(*), sum(amount) FROM sales WHERE amount + 0 < 0 GROUP BY ROLLUP (year, kind)"},
		{`Filter: .*year = 2000.* OR .*year = 2001`, `WITH totals AS (SELECT customer, year, kind, sum(amount) FROM sales GROUP BY 1, 2, 3)
			SELECT a.kind, a.sum, b.sum FROM totals a JOIN totals b ON b.customer = a.customer + 7 WHERE a.year = 2000 AND b.year = 2001`},
		{`Scan on customers.*\n(.*\n)? *Filter: .* OR `, "SELECT s.id" + joined + "WHERE city = 'city1' AND year = 2000 OR city IS NULL AND kind = 'kind2'"},
	} {
		require.Regexp(t, test.planPattern, mustExecute(t, subject, "EXPLAIN "+test.sql).format(true), test.sql)
		query := statement{sql: test.sql}
		require.Empty(t, describeDifference(query, mustExecute(t, reference, test.sql), subject.execute(t.Context(), query)))
	}
}
