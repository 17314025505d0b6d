package sqltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

var sideEffectCount = flag.Uint64("side-effects", 600, "number of generated statements with stateful calls")

// sideEffectGrammar maps each symbol to its alternatives. A row has the column id. The row order of every source is defined.
var sideEffectGrammar = map[string][]string{
	"statement": {
		"SELECT <list>", "SELECT <list>", "SELECT <value>, <value> UNION ALL SELECT <row>, <row> FROM <source>", "VALUES (<value>, <value>), (<value>, <value>)",
		"SELECT <rows> FROM <source>", "SELECT <rows> FROM <source> <suffix>", "SELECT <rows> FROM <source> WHERE id <> <read>",
		"SELECT <rows> FROM <source> WHERE <read> > 0", "SELECT <value>, generate_series(1, 2), <value>", "SELECT DISTINCT <rows> FROM <source>",
		"SELECT DISTINCT ON (id / 2) <value>, <value> FROM <source> ORDER BY id / 2", "SELECT sum(<row>), <value> FROM <source>",
		"SELECT <row>, count(*) OVER (), <row> FROM <source>", "SELECT <value> INTERSECT SELECT <value>", "SELECT <value> UNION SELECT <value>",
		"SELECT *, <value> FROM (SELECT <row> a, <row> b FROM <source>) q", "SELECT count(*) FROM (SELECT <rows> FROM <source>) q",
		"SELECT b, a FROM (SELECT <row> a, <row> b FROM <source>) q", "WITH w AS (SELECT <value> a, <value> b) SELECT a, <row>, b FROM w, <source>",
		"SELECT *, <value> FROM <function> f", "SELECT <list>, a FROM (SELECT <value> a, <value> b) q",
		"SELECT <call>, a FROM (SELECT max(id) + <call> a FROM items) q", "SELECT <row>, f FROM <source>, <function> f",
		"INSERT INTO target (b, a) VALUES (<value>, <value>) RETURNING *, <call>", "INSERT INTO target (b, a) VALUES (<value>, <value>), (<value>, <value>) RETURNING *",
		"INSERT INTO target (b, a) SELECT <row>, <row> FROM <source> RETURNING *, <call>", "INSERT INTO target (a) SELECT <value> UNION ALL SELECT <value> RETURNING *",
		"UPDATE single SET b = <row>, a = <row> RETURNING *, <call>", "UPDATE single SET b = <row>, a = <row> WHERE id = 1 RETURNING *, <call>",
		"INSERT INTO single VALUES (1, <value>) ON CONFLICT (id) DO UPDATE SET b = <call>, a = <call> RETURNING *, <call>",
	},
	"list":   {"<value>", "<value>, <value>", "<value>, <value>, <value>"},
	"rows":   {"<row>, id", "<row>, <row>", "<row>, <row>, <row>"},
	"suffix": {"ORDER BY id DESC", "ORDER BY id DESC LIMIT 2", "LIMIT 1 OFFSET 1", "LIMIT 0", "ORDER BY 1, 2", "GROUP BY id ORDER BY id"},
	"source": {"generate_series(1, 3) id", "(VALUES (1), (2), (3)) v (id)", "(SELECT id FROM items ORDER BY id) i"},
	"row": {
		"<value>", "<value>", "<call>", "id", "<call> + id", "CASE WHEN id = 2 THEN <value> ELSE 0 END", "coalesce(nullif(id, 2), <value>)",
		"(SELECT max(n) + <read> FROM items WHERE n <= id)", "setval('s', id + 20)", "set_config('app.a', id::text, false)::int",
	},
	"value": {
		"<call>", "<call>", "<call>", "<call>", "7", "<value> + <value>", "(SELECT <value>)", "(SELECT max(n) + <call> FROM items)", "(SELECT count(*) FROM items WHERE n <= <read>)",
		"CASE WHEN length(version()) < 0 THEN <value> ELSE <value> END", "CASE <call> WHEN 1 THEN 2 WHEN 11 THEN 3 ELSE 4 END", "coalesce(<call>, <value>)",
		"greatest(<value>, <value>)", "(<call> IN (SELECT n + 9 FROM items))::int", "(11 IN (SELECT <read>))::int", "(<call> > 99 AND <call> > 0)::int",
		"setval('s', <value> + 1)", "set_config('app.a', (<value>)::text, false)::int", "(SELECT extract(hour FROM to_timestamp(n))::int FROM items WHERE n = 1)",
	},
	"call": {
		"nextval('s')", "nextval('s')", "nextval('t')", "nextval('public.s')", "<read>", "<read>", "setval('s', 50)", "set_config('app.a', '2', false)::int",
		"set_config('App.B', '3', false)::int", "length(set_config('TimeZone', 'Asia/Tokyo', false))", "extract(hour FROM to_timestamp(0))::int",
	},
	"read":     {"currval('s')", "currval('t')", "currval(pg_get_serial_sequence('target', 'id'))", "current_setting('app.a')::int", "current_setting('app.b')::int"},
	"function": {"nextval('s')", "currval('s')", "setval('s', 60)", "length(set_config('app.a', '5', false))"},
}

var symbolPattern = regexp.MustCompile(`<\w+>`)

func expandSymbol(random *rand.Rand, symbol string) string {
	alternatives := sideEffectGrammar[symbol]
	return symbolPattern.ReplaceAllStringFunc(alternatives[random.IntN(len(alternatives))], func(reference string) string {
		return expandSymbol(random, strings.Trim(reference, "<>"))
	})
}

// mayLeaveGap matches the statements in which one engine may call nextval for a row that it discards.
var mayLeaveGap = regexp.MustCompile(`generate_series\(1, 2\)`)

func TestAcceptedSideEffectsMatchPostgreSQL(t *testing.T) {
	t.Parallel()
	reference, subject := startReference(t), startCluster(t).withSegments
	executeOnBoth := func(sql string) {
		mustExecute(t, reference, sql)
		mustExecute(t, subject, sql)
	}
	executeOnBoth("CREATE SEQUENCE t")
	executeOnBoth("CREATE TABLE target (a bigint, id serial, b bigint)")
	executeOnBoth("CREATE SEQUENCE s")
	executeOnBoth("CREATE TABLE items AS SELECT i AS id, i AS n FROM generate_series(1, 3) i")
	executeOnBoth("CREATE TABLE single (id int PRIMARY KEY, a bigint, b bigint)")
	executeOnBoth("INSERT INTO single VALUES (1)")
	state := statement{sql: "SELECT currval('s'), nextval('s'), currval('t'), nextval('t'), nextval('target_id_seq'), current_setting('app.a'), current_setting('app.b'), current_setting('TimeZone')"}
	var acceptedCount, differenceCount uint64
	needsReset := true
	for index := range *sideEffectCount {
		if needsReset {
			executeOnBoth(`SELECT setval('s', 10), setval('t', 30), setval('target_id_seq', 40),
				set_config('app.a', '1', false), set_config('app.b', '1', false), set_config('TimeZone', 'UTC', false)`)
		}
		s := statement{sql: expandSymbol(rand.New(rand.NewPCG(*seed, index)), "statement"), hasTies: true}
		actual := subject.execute(t.Context(), s)
		if needsReset = actual.err == nil || actual.err.Code != sqlerror.FeatureNotSupported; !needsReset {
			continue
		}
		acceptedCount++
		actual.columns = nil
		expected := reference.execute(t.Context(), s)
		expected.columns = nil
		difference := describeDifference(s, expected, actual)
		if difference == "" && !mayLeaveGap.MatchString(s.sql) {
			difference = describeDifference(state, reference.execute(t.Context(), state), subject.execute(t.Context(), state))
		}
		if difference != "" {
			t.Errorf("statement %d of -seed %d: %s\n%s", index, *seed, s.sql, difference)
			differenceCount++
			require.Less(t, differenceCount, uint64(30), "differences")
		}
	}
	t.Logf("accepted %d of %d statements", acceptedCount, *sideEffectCount)
	require.Greater(t, acceptedCount, *sideEffectCount/3, "accepted statements")
}

func TestStatefulCallsKeepTheirNumberAndOrder(t *testing.T) { compareOnCluster(t, "stateful_calls") }

func TestStatefulCallsInSubqueries(t *testing.T) { compareOnCluster(t, "stateful_subqueries") }

func TestSettingsInConditions(t *testing.T) { compareOnCluster(t, "settings_in_conditions") }

func TestSideEffectIdiomsOfTools(t *testing.T) { compareOnCluster(t, "side_effect_idioms") }

func TestSubqueryWithSideEffectRunsOnlyForRows(t *testing.T) {
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE SEQUENCE numbers")
	mustExecute(t, subject, "SELECT (SELECT setval('numbers', 9)) WHERE random() < 0")
	require.Equal(t, [][]string{{"1"}}, mustExecute(t, subject, "SELECT nextval('numbers')").rows, "the unused subquery has run")
}

func TestStoresReadTheResultOfACurrvalSubquery(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE TABLE items (id serial PRIMARY KEY, batch bigint)")
	mustExecute(t, subject, "CREATE SEQUENCE batches")
	mustExecute(t, subject, "INSERT INTO items (batch) VALUES (nextval('batches')), (nextval('batches'))")
	const insert = "INSERT INTO items SELECT nextval('items_id_seq'), id FROM items WHERE batch = (SELECT currval('batches')) RETURNING *"
	require.Regexp(t, `Scan on items.*\n(.*\n)? *Filter: .*batch = \$1`, mustExecute(t, subject, "EXPLAIN "+insert).format(true))
	require.Equal(t, [][]string{{"3", "2"}}, mustExecute(t, subject, insert).rows)
}

// The result of each statement depends on the plan, also in PostgreSQL. See K238, K300 and K313.
func TestUnorderedSideEffectsAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE TABLE items (id serial PRIMARY KEY, code int UNIQUE)")
	mustExecute(t, subject, "INSERT INTO items (code) VALUES (1), (2)")
	mustExecute(t, subject, "CREATE SEQUENCE s")
	mustExecute(t, subject, "CREATE VIEW last_id AS SELECT currval('s') AS last_id")
	mustExecute(t, subject, "SELECT nextval('s'), set_config('app.id', '1', false), set_config('app.name', 'app.id', false)")
	const setID, readID = "set_config('app.id', '2', false)", "current_setting('app.id')::int"
	for _, sql := range []string{
		"SELECT FROM generate_series(1, 0) i WHERE i = (SELECT setval('s', 9))",
		"SELECT (SELECT currval('s')) FROM items WHERE id + 0 = (SELECT nextval('s'))",
		"SELECT id FROM items WHERE id = (SELECT currval('s')) AND (SELECT nextval('s')) > 0",
		"SELECT nextval('s'), (SELECT count(*) FROM generate_series(1, 9) j WHERE j >= i AND j <= (SELECT currval('s'))) FROM generate_series(1, 1) i",
		"SELECT j.id, " + setID + " FROM items i LEFT JOIN items j ON j.id = " + readID,
		"WITH c AS MATERIALIZED (TABLE items) SELECT id, " + setID + " FROM c WHERE id = " + readID,
		"SELECT id, " + setID + " FROM items WHERE current_setting('app.id') = '1' AND id + 0 <= " + readID,
		"SELECT id, " + setID + " FROM items WHERE id >= current_setting(current_setting('app.name'))::int",
		"SELECT coalesce((SELECT " + setID + "::int), 0) FROM items WHERE id = " + readID,
		"SELECT " + setID + ", (SELECT count(*) FROM pg_settings)",
		`SELECT nextval('public."s"'), last_id FROM last_id, items`,
		"SELECT nextval(lower('S')) FROM items WHERE id = currval('s')",
		"INSERT INTO items (code) SELECT code + 2 FROM items WHERE id = currval(pg_get_serial_sequence('items', 'id'))",
		"SELECT setval('s', 500) > 3 AND 1 > 3",
		"SELECT nextval('s') IN (id, 101) FROM items",
		"UPDATE items SET code = f FROM setval('s', 9) f",
		"SELECT (SELECT pg_terminate_backend(pg_backend_pid())) FROM items WHERE id < 0",
	} {
		require.Equal(t, "error "+string(sqlerror.FeatureNotSupported), subject.execute(t.Context(), statement{sql: sql}).format(false), sql)
	}
	require.Equal(t, [][]string{{"2", "1"}}, mustExecute(t, subject, "SELECT nextval('s'), "+readID).rows)
}

func TestSubqueryWithNextvalRunsOnceIfARowNeedsIt(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE TABLE items AS SELECT i AS n FROM generate_series(1, 4) i")
	mustExecute(t, subject, "CREATE SEQUENCE s")
	const update = "WITH w AS (SELECT nextval('s') id) UPDATE items SET n = n + 10 * (TABLE w) WHERE "
	for _, test := range []struct {
		sql       string
		rows      [][]string
		lastValue string
	}{
		{"SELECT (SELECT nextval('s')) FROM items WHERE n > 9", nil, "1"},
		{"SELECT (SELECT nextval('s')) FROM items LIMIT 0", nil, "1"},
		{"SELECT DISTINCT n > 9 AND (SELECT nextval('s')) > 0 FROM items", [][]string{{"f"}}, "1"},
		{"SELECT EXISTS (SELECT nextval('s')), ARRAY(SELECT n FROM items) FROM items WHERE n > 9", nil, "1"},
		{"WITH w AS (SELECT nextval('s') id) SELECT CASE WHEN n > 9 THEN (TABLE w) ELSE 0 END FROM items WHERE n = 1", [][]string{{"0"}}, "1"},
		{"INSERT INTO items SELECT (SELECT nextval('s')) FROM items WHERE n > 9 RETURNING n", nil, "1"},
		{update + "n > 9 RETURNING n", nil, "1"},
		{"SELECT DISTINCT (SELECT nextval('s')) FROM items, generate_series(1, 3000)", [][]string{{"2"}}, "2"},
		{"SELECT sum(n * (SELECT nextval('s'))) FROM items", [][]string{{"20"}}, "2"},
		{"SELECT n FROM items WHERE n = (SELECT nextval('s'))", [][]string{{"2"}}, "2"},
		{update + "n = (TABLE w) RETURNING n", [][]string{{"22"}}, "2"},
	} {
		mustExecute(t, subject, "SELECT setval('s', 1)")
		require.Equal(t, test.rows, mustExecute(t, subject, test.sql).rows, test.sql)
		require.Equal(t, [][]string{{test.lastValue, test.lastValue}}, mustExecute(t, subject, "SELECT currval('s'), last_value FROM s").rows, test.sql)
	}
}

func TestQueryOfAnInsertReadsTheTimeZoneInTheOrderOfItsList(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE TABLE target (zone text, hour int)")
	const insert = `INSERT INTO target (hour, zone) SELECT extract(hour FROM to_timestamp(0)), set_config('TimeZone', 'Asia/Tokyo', true)
		FROM generate_series(1, 2) RETURNING hour`
	mustExecute(t, subject, "SET TimeZone = 'UTC'")
	require.Equal(t, [][]string{{"0"}, {"9"}}, mustExecute(t, subject, insert).rows)
}

func TestCheckWithNextvalIsValidatedAfterTheCommit(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE SEQUENCE s")
	mustExecute(t, subject, "CREATE TABLE items AS SELECT generate_series(1, 3) AS id")
	mustExecute(t, subject, "ALTER TABLE items ADD CHECK (nextval('s') > 0)")
	require.Equal(t, [][]string{{"3"}}, mustExecute(t, subject, "SELECT currval('s')").rows)
}

func TestSerialSequenceIsTheOneThatItsColumnOwns(t *testing.T) {
	t.Parallel()
	subject := startCluster(t).withSegments
	mustExecute(t, subject, "CREATE SEQUENCE s")
	mustExecute(t, subject, "CREATE TABLE items (id serial)")
	mustExecute(t, subject, "ALTER TABLE items ALTER id SET DEFAULT nextval('s')")
	mustExecute(t, subject, "SELECT nextval('items_id_seq')")
	const query = "SELECT nextval('%s') FROM generate_series(1, 2) i WHERE i = currval(pg_get_serial_sequence('items', 'id'))"
	require.Equal(t, "error "+string(sqlerror.FeatureNotSupported), subject.execute(t.Context(), statement{sql: fmt.Sprintf(query, "items_id_seq")}).format(false))
	require.Equal(t, [][]string{{"1"}}, mustExecute(t, subject, fmt.Sprintf(query, "s")).rows)
	// An object ID may be that of any sequence.
	objectID := mustExecute(t, subject, "SELECT 'items_id_seq'::regclass::oid").rows[0][0]
	require.Equal(t, "error "+string(sqlerror.FeatureNotSupported), subject.execute(t.Context(), statement{sql: fmt.Sprintf(query, objectID)}).format(false))
}

// The test is not parallel, so the CPU time of the process is its own, whatever else the machine runs.
func TestManyStatefulCallsAreNotComparedInPairs(t *testing.T) {
	subject := startCluster(t).withSegments
	calls := make([]string, 30_000)
	for i := range calls {
		calls[i] = fmt.Sprintf("nextval('s%d')", i)
	}
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano())
	}
	startTime := getCPUTime()
	mustExecute(t, subject, "EXPLAIN SELECT ARRAY["+strings.Join(calls, ", ")+"] FROM generate_series(1, 2) ORDER BY 1")
	require.Less(t, getCPUTime()-startTime, 20*time.Second)
}
