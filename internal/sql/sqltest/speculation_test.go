package sqltest

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

// formatPaymentRows returns an INSERT of the payments from firstID to lastID. Their values repeat with valueCount, and each column has NULLs.
func formatPaymentRows(firstID, lastID, valueCount int) string {
	return fmt.Sprintf(`INSERT INTO payments SELECT i, nullif(i * 7 %% %[3]d, 21), nullif('C' || i %% %[3]d, 'C9'), nullif('t' || i %% 90, 't3'),
		round(nullif(i %% %[3]d, 5) / 2.0, 1 + i %% 2), (ARRAY['open', 'open', 'closed', NULL, 'failed'])[i %% 5 + 1],
		timestamptz '2024-01-01 00:00+00' + CASE WHEN i %% 97 > 0 THEN i * 37 %% (%[3]d + 7) END * interval '1 minute',
		CASE WHEN i %% 13 > 0 THEN jsonb_build_object('reference', 'R' || i %% %[3]d, 'number', nullif(i %% (%[3]d + 1), 7)) ELSE '{}' END
		FROM generate_series(%[1]d, %[2]d) AS i`, firstID, lastID, valueCount)
}

// generateMatch returns an equality of the payment p and the line l, and sometimes further conditions.
func (g *generator) generateMatch() string {
	return pick(g,
		"p.metadata->>'reference' = l.reference", "upper(l.reference) = p.metadata->>'reference'", "p.metadata->>'reference' = 'R' || l.number",
		"lower(p.code) = lower(l.reference)", "p.status = 'open' AND lower(p.code) = lower(l.reference)",
		"p.status = 'closed' AND (p.metadata->>'number')::int = l.number", "p.amount * 2 = l.amount", "p.amount * 2 = l.id AND p.payer = l.number",
		"p.id + 1000 = l.number + 1000", "p.id = l.number", "p.id = l.id + 1", "p.payer = l.number", "p.tag = l.tag", "p.tag = l.reference",
		"p.id = CASE WHEN l.kind = 'number' THEN l.reference::int END", "p.metadata->>'reference' IN (l.reference, upper(l.reference))",
		"p.payer IN (l.id, l.number, l.amount)", "p.id = ANY (ARRAY[l.id, l.number])", "l.number IN (p.id, p.payer)",
	) + pick(g, "", "", "", " AND p.amount > l.amount", " AND p.status <> 'failed'", " AND l.kind = 'text'", " AND p.id % 2 = l.id % 2", " AND p.id > $1")
}

func (g *generator) generateJoinCondition() string {
	condition := g.generateMatch()
	for g.isChosen(35) {
		condition += " OR " + g.generateMatch()
	}
	return "(" + condition + ")" + pick(g, "", "", "", " AND p.status = 'open'", " AND (p.id % 2 = 0) = (l.id % 2 = 0)", " AND l.id > $1")
}

func (g *generator) generateLookupQuery() string {
	condition, payments := g.generateJoinCondition(), "payments p"
	if g.isChosen(15) {
		condition, payments = strings.ReplaceAll(condition, "p.metadata->>'reference'", "p.reference"), "referenced p"
	}
	matches := " FROM " + payments + " WHERE " + condition
	return pick(g,
		"SELECT l.id, p.id, p.amount FROM lines l "+pick(g, "", "", "LEFT ")+"JOIN "+payments+" ON "+condition+pick(g, "", " ORDER BY 1, 2", " ORDER BY l.id, 2 LIMIT 7"),
		"SELECT l.id, p.id, a.name FROM "+payments+" JOIN lines l ON "+condition+" LEFT JOIN accounts a ON a.id = p.payer",
		"SELECT l.id FROM lines l WHERE "+pick(g, "", "NOT ")+"EXISTS (SELECT"+matches+") ORDER BY l.id DESC",
		"SELECT p.id FROM "+payments+" WHERE EXISTS (SELECT FROM lines l WHERE "+condition+")",
		"SELECT l.id, EXISTS (SELECT"+matches+"), l.number "+pick(g, "", "NOT ")+"IN (SELECT p.payer"+matches+") FROM lines l",
		"SELECT l.id, (SELECT "+pick(g, "count(*)", "sum(p.amount)", "max(p.id)")+matches+") FROM lines l",
		"SELECT l.id, (SELECT p.id"+matches+pick(g, "", " ORDER BY p.created_at DESC, p.id LIMIT 1")+") FROM lines l WHERE l.id "+pick(g, "> 0", "= 3", "= $1"),
		"SELECT p.id FROM payments p WHERE p.metadata->>'reference' "+pick(g, "", "", "NOT ")+"IN (SELECT "+pick(g, "reference", "upper(reference)")+" FROM lines)",
		"SELECT l.id FROM lines l WHERE l.reference "+pick(g, "", "", "NOT ")+"IN (SELECT metadata->>'reference' FROM payments)",
		"SELECT p.id, random() < 2 FROM payments p WHERE "+g.generateKeyCondition()+pick(g, "", " OR "+g.generateKeyCondition(), " OR p.id = $1"),
	)
}

func (g *generator) generateKeyCondition() string {
	return pick(g, "p.metadata->>'reference' = 'R7'", "p.metadata->>'reference' LIKE 'R1%'", "p.metadata->>'reference' BETWEEN 'R20' AND 'R23'", "p.payer = $1",
		"p.id IN (7, 8, 49)", "lower(p.code) = 'c7' AND p.status = 'open'", "lower(p.code) = 'c8'", "p.tag = 't7' AND p.amount > 9", "p.amount * 2 = 7")
}

// generateTopNQuery returns only columns that its order determines.
func (g *generator) generateTopNQuery() string {
	direction := pick(g, "", " DESC", " DESC", " DESC NULLS LAST", " NULLS FIRST")
	leadingKeys := pick(g, "p.created_at", "p.created_at", "p.created_at", "p.payer"+direction+", p.created_at", "p.id", "p.amount", "p.tag", "p.status", "a.name")
	joins := pick(g, "payments p JOIN accounts a ON a.id = p.payer", "payments p LEFT JOIN accounts a ON a.id = p.payer",
		"accounts a JOIN payments p ON a.id = p.payer", "accounts a LEFT JOIN payments p ON a.id = p.payer", "referenced p FULL JOIN accounts a ON a.id = p.payer")
	joins += pick(g, " JOIN", " LEFT JOIN", " LEFT JOIN") + " postings o ON o.payment = p.id % 300" + pick(g, "", " AND o.side = 1", " AND o.amount > 7")
	filter := pick(g, "true", "true", "a.country = 'c1'", "p.status = 'open'", "p.payer = 7", "p.id > 150", "a.name || p.code = 'name7C1'", "o.side IS NULL",
		"(p.created_at, p.id) < ('2024-01-01 01:00+00', 9)", "EXISTS (SELECT FROM lines WHERE number = p.payer)", "NOT EXISTS (SELECT FROM lines WHERE number = a.id)")
	columns, laterKeys := "p.id, a.id, a.name, o.side", pick(g, "p.id"+direction+", a.id, o.side", "a.id, o.side, p.id", "o.side DESC, p.id, a.id")
	if g.isChosen(30) {
		columns, laterKeys = "p.id, p.amount, (SELECT count(*) FROM postings WHERE payment = p.id)", "p.id"+direction
	}
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s ORDER BY %s%s, %s LIMIT %s%s", columns, joins, filter, leadingKeys, direction, laterKeys,
		pick(g, "1", "3", "20", "0", "$1", "$1"), pick(g, "", "", " OFFSET 2", " OFFSET 30"))
}

// generateSpeculativeQuery returns a query of testdata/speculation_schema.sql that may get a speculative plan, or a join with alternative keys.
func generateSpeculativeQuery(seed, queryIndex uint64) (s statement) {
	g := &generator{random: rand.New(rand.NewPCG(seed, queryIndex))}
	if s.sql = pick(g, g.generateLookupQuery, g.generateLookupQuery, g.generateTopNQuery)(); strings.Contains(s.sql, "$1") {
		s.sql, s.parameters = strings.ReplaceAll(s.sql, "$1", "$1::int"), []string{pick(g, "2", "7", "14", nullText)}
	}
	return s
}

// compareSpeculativeQueries requires that getPlan, which returns the plan of the last query, has had each of operators.
func compareSpeculativeQueries(t *testing.T, reference connectionEngine, subject engine, first, count uint64, getPlan func(statement) string, operators ...string) {
	t.Helper()
	var plans strings.Builder
	for index := first; index < first+count; index++ {
		s := generateSpeculativeQuery(*seed, index)
		expected := executeIsolated(t, reference, s)
		if expected.err != nil {
			require.EqualValues(t, "21000", expected.err.Code, "%s", s)
			if reference.connection.TxStatus() != 'I' {
				continue
			}
		}
		require.Empty(t, describeDifference(s, expected, subject.execute(t.Context(), s)), "query %d of -seed %d", index, *seed)
		plans.WriteString(getPlan(s))
	}
	for _, operator := range operators {
		require.True(t, regexp.MustCompile(operator).MatchString(plans.String()), "no plan has %s", operator)
	}
}

func TestSpeculativePlansInMemory(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), newMemoryEngine(*seed)
	subject.recordsStatistics, subject.smallTableName = true, "lines"
	runScript(t, "testdata/speculation_schema.sql", reference, subject)
	for _, e := range []engine{reference, subject} {
		mustExecute(t, e, formatPaymentRows(1, 300, 130))
	}
	compareSpeculativeQueries(t, reference, subject, 0, *queryCount/4, func(statement) string { return subject.explainLastQuery() },
		"Batched Hash Inner", "Batched Hash Left", "Batched Hash Semi", "Batched Hash Anti", "Batched Hash Mark", "Batched Hash Single",
		"Alternative Key", "Union All", `Leading Rows\n *Sort Key`, `Leading rows: \d+\n *Leading rows`, "Abandoned")
}

func TestSpeculativePlansOnCluster(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	executeOnBoth := func(statements ...string) {
		for _, sql := range statements {
			mustExecute(t, reference, sql)
			mustExecute(t, subject, sql)
		}
	}
	script := readScript(t, "testdata/speculation_schema.sql")
	executeOnBoth(script[0].sql+" PARTITION BY RANGE (id)", "CREATE TABLE old PARTITION OF payments FOR VALUES FROM (0) TO (200)",
		"CREATE TABLE new PARTITION OF payments FOR VALUES FROM (200) TO (100000)")
	compareStatements(t, "the schema", script[1:], reference, subject)
	executeOnBoth(formatPaymentRows(1, 6000, 2500), "ANALYZE", "BEGIN", formatPaymentRows(6001, 6100, 30), "DELETE FROM payments WHERE id % 50 = 7",
		`UPDATE payments SET metadata = '{"reference": "R2"}', created_at = created_at + interval '9 days', status = 'open' WHERE id % 400 = 3`)
	getPlan := func(s statement) string {
		s.sql = "EXPLAIN " + s.sql
		return subject.execute(t.Context(), s).format(true)
	}
	compareSpeculativeQueries(t, reference, subject, *queryCount, *queryCount/30, getPlan, "Batched Hash", "Alternative Key")
}

var actualRowsPattern = regexp.MustCompile(`(?:Scan|Get) on .*\n(?: +[A-Z][\w ]*: .*\n)*? +Actual: rows=(\d+)`)

// countReadRows returns the rows that the scans of sql have returned, and its plan.
func countReadRows(t *testing.T, subject engine, sql string) (rowCount int, plan string) {
	t.Helper()
	plan = mustExecute(t, subject, "EXPLAIN ANALYZE "+sql).format(true)
	for _, match := range actualRowsPattern.FindAllStringSubmatch(plan, -1) {
		var count int
		_, err := fmt.Sscan(match[1], &count)
		require.NoError(t, err)
		rowCount += count
	}
	return rowCount, plan
}

func TestSpeculativePlansReadFewRows(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	for _, sql := range []string{
		"CREATE TABLE payments (id int PRIMARY KEY, payer int, created_at int NOT NULL, metadata jsonb, note text)",
		"CREATE TABLE accounts (id int PRIMARY KEY, name text)",
		"CREATE TABLE lines (id int PRIMARY KEY, reference text, kind text)",
		"CREATE TABLE matches (id serial PRIMARY KEY, payment int)",
		"INSERT INTO payments SELECT i, i % 5000, i / 2, jsonb_build_object('reference', 'R' || i, 'day', i % 2) FROM generate_series(1, 20000) i",
		"INSERT INTO accounts SELECT i, 'name' || i FROM generate_series(0, 5000) i",
		"INSERT INTO lines VALUES (1, 'R7', 'text'), (2, 'r8', 'text'), (3, '9', 'number')",
		"CREATE INDEX ON payments ((metadata->>'reference'))", "CREATE INDEX ON payments (((metadata->>'day')::int))", "CREATE INDEX ON payments (created_at)", "ANALYZE",
	} {
		mustExecute(t, reference, sql)
		mustExecute(t, subject, sql)
	}
	const key, latest = "metadata->>'reference'", "SELECT p.id, name FROM payments p JOIN accounts a ON a.id = payer "
	compare := func(sql string) {
		query := statement{sql: sql}
		require.Empty(t, describeDifference(query, reference.execute(t.Context(), query), subject.execute(t.Context(), query)))
	}
	for _, sql := range []string{
		"SELECT (SELECT id FROM payments WHERE " + key + " = reference) FROM lines",
		"SELECT (SELECT sum(payer) FROM payments WHERE " + key + " = reference) FROM lines",
		"SELECT payer FROM unnest(ARRAY['R1', 'R2']) r JOIN payments ON " + key + " = r",
		"SELECT payer FROM payments WHERE " + key + " IN (SELECT reference FROM lines)",
		"SELECT payer FROM payments WHERE EXISTS (SELECT FROM lines WHERE " + key + " = upper(reference))",
		"SELECT payer FROM payments WHERE EXISTS (SELECT FROM lines l WHERE " + key + " IN (reference, upper(reference)) AND payer > l.id)",
		"SELECT l.id, payer FROM lines l LEFT JOIN payments p ON " + key + " = reference AND payer > l.id",
		"SELECT payer FROM lines JOIN payments ON " + key + " = reference OR " + key + " = upper(reference)",
		"SELECT payer FROM payments WHERE " + key + " = 'R5' OR id = 77",
		"SELECT payer FROM payments WHERE " + key + " LIKE 'R1234%'",
		"UPDATE payments SET note = v.note FROM (VALUES ('R1', 'a'), ('R2', 'b')) v (r, note) WHERE " + key + " = r",
		"INSERT INTO matches (payment) SELECT p.id FROM lines JOIN payments p ON " + key + " = reference",
		latest + "ORDER BY created_at DESC, p.id DESC LIMIT 5",
		latest + "ORDER BY created_at DESC, name LIMIT 5",
		latest + "WHERE (created_at, p.id) < (5000, 0) ORDER BY created_at DESC, p.id DESC LIMIT 5",
	} {
		compare(sql)
		rowCount, plan := countReadRows(t, subject, sql)
		require.Less(t, rowCount, 200, plan)
	}
	// The estimates of these are wrong, which must cost no more than a bounded attempt.
	for _, sql := range []string{
		"SELECT sum(payer) FROM lines l JOIN payments ON (metadata->>'day')::int = l.id",
		"SELECT sum(payer) FROM payments WHERE " + key + " LIKE 'R%'",
		latest + "WHERE name || created_at = 'name10' ORDER BY created_at DESC LIMIT 5",
	} {
		compare(sql)
		_, plan := countReadRows(t, subject, sql)
		require.Contains(t, plan, "Abandoned")
		require.NotRegexp(t, `Get on payments\n.*\n *Actual: rows=\d{4}`, plan)
	}
	// A key of one operand fails for a row that does not reach it, and then for one that does.
	const byNumber = "SELECT p.id FROM lines l JOIN payments p ON p.id < 30 AND (" + key + " = reference OR length(kind) + p.id * 0 = 6 AND p.id = reference::int)"
	require.ElementsMatch(t, [][]string{{"7"}, {"9"}}, mustExecute(t, subject, byNumber).rows)
	compare("SELECT p.id FROM lines l JOIN payments p ON " + key + " = reference OR p.id = reference::int")
}

func TestAlternativeKeysStayWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE TABLE customers AS SELECT i AS id, 'user' || i AS email FROM generate_series(1, 60000) i")
	mustExecute(t, subject, "SET tessel.query_memory_limit = '1MB'")
	require.Equal(t, [][]string{{"nobody"}}, mustExecute(t, subject, `SELECT s FROM (VALUES ('user7'), ('USER59000'), ('nobody')) v (s)
		WHERE NOT EXISTS (SELECT FROM customers WHERE email = s OR upper(email) = s OR email || '1' = s OR email || '2' = s)`).rows)
}

func TestSpeculationYieldsToACheapPlan(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	for _, sql := range []string{
		"CREATE TABLE payments (id int PRIMARY KEY, payer int, amount int, email text)",
		"INSERT INTO payments SELECT i, i % 100, i, 'u' || i FROM generate_series(1, 40000) i",
		"CREATE INDEX ON payments (lower(email))", "CREATE INDEX ON payments ((amount + 1))", "ANALYZE",
	} {
		mustExecute(t, subject, sql)
	}
	for _, sql := range []string{
		"SELECT id FROM payments WHERE lower(email) BETWEEN 'u10' AND 'u128' ORDER BY id LIMIT 5",
		"SELECT sum(payer) FROM payments WHERE amount + 1 BETWEEN 1000 AND 4000",
		`SELECT p.id FROM payments p LEFT JOIN (SELECT id, row_number() OVER (PARTITION BY payer ORDER BY email) r FROM payments) ranked USING (id)
			WHERE r + p.id * 0 > 1000 OR r IS NULL ORDER BY p.id LIMIT 10`,
	} {
		_, plan := countReadRows(t, subject, sql)
		require.NotRegexp(t, `Get on payments\n.*\n *Actual: rows=\d{4}|Retry`, plan)
	}
	// The attempt reads no more index entries than its budget allows lookups.
	_, plan := countReadRows(t, subject, "SELECT id FROM payments WHERE lower(email) LIKE 'u%' ORDER BY id LIMIT 5")
	require.Contains(t, plan, "Abandoned")
	require.Regexp(t, `Partial Limit\n *Count: \$1\n *Actual: rows=2001\n *-> Ordered Scan on payments_lower_idx`, plan)
}

func TestWideRangeOfASmallTableIsScanned(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1266", "rows=1500") {
		return
	}
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE TABLE payments (id int PRIMARY KEY, payer int, amount int)")
	mustExecute(t, subject, "INSERT INTO payments SELECT i, i % 100, i FROM generate_series(1, 40000) i")
	mustExecute(t, subject, "CREATE INDEX ON payments ((amount + 1))")
	mustExecute(t, subject, "ANALYZE")
	_, plan := countReadRows(t, subject, "SELECT sum(payer) FROM payments WHERE amount + 1 BETWEEN 1001 AND 2500")
	require.NotRegexp(t, `Get on payments\n.*\n *Actual: rows=\d{4}`, plan)
}
