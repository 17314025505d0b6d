package protocol_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/pgtest"
	"tessel/internal/testcluster"
	"tessel/internal/types"
)

// TestProtocolSequencesMatchPostgres sends each sequence at once on a new connection, and compares all
// responses up to that of a final query. Unlike exchange, it assumes nothing about their number.
func TestProtocolSequencesMatchPostgres(t *testing.T) {
	t.Parallel()
	reference := pgtest.Start(t)
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1})
	for name, messages := range listProtocolSequences() {
		t.Run(name, func(t *testing.T) {
			messages := harness.ListMessages(
				&pgproto3.Query{String: "SET client_min_messages = warning; DROP TABLE IF EXISTS t CASCADE; CREATE TABLE t (id int PRIMARY KEY, name text, at timestamptz, data bytea)"},
				messages, &pgproto3.Query{String: "SELECT * FROM t ORDER BY id"}, &pgproto3.Query{String: "SELECT 'end'"})
			assert.Equal(t, harness.RecordResponses(t, reference.Connect(t).PgConn().Frontend(), messages),
				harness.RecordResponses(t, cluster.Connect("gateway-1").PgConn().Frontend(), messages))
		})
	}
}

func listProtocolSequences() map[string]harness.MessageList {
	type (
		parse    = pgproto3.Parse
		bind     = pgproto3.Bind
		describe = pgproto3.Describe
		execute  = pgproto3.Execute
	)
	sync, copyDone := &pgproto3.Sync{}, &pgproto3.CopyDone{}
	query := func(sql string) *pgproto3.Query { return &pgproto3.Query{String: sql} }
	copyData := func(data string) *pgproto3.CopyData { return &pgproto3.CopyData{Data: []byte(data)} }
	fetchRow := func(sql string) harness.MessageList {
		return append(harness.NewExecution(sql)[:3], &execute{MaxRows: 1})
	}
	binary := func(sql string, values ...string) harness.MessageList {
		messages := harness.NewExecution(sql, values...)
		messages[1].(*bind).ParameterFormatCodes = []int16{1}
		return messages
	}
	// PostgreSQL would evaluate 1/0 when it plans the statement, and so fail in an earlier message.
	const divisionByZero = "SELECT 1 / i FROM generate_series(0, 0) i"
	const failingQuery = "SELECT 10 / (5000 - i) * 0 FROM generate_series(1, 9000) i"
	const binaryCopy = "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00" + "\x00\x01\x00\x00\x00\x04\x00\x00\x00\x07" + "\xff\xff"
	return map[string]harness.MessageList{
		"query after a failed execution":   harness.ListMessages(divisionByZero, query("INSERT INTO t VALUES (1)"), "INSERT INTO t VALUES (2)", sync),
		"query commits earlier executions": harness.ListMessages("INSERT INTO t VALUES (1)", query("SELECT 1"), "INSERT INTO t VALUES (1)", sync),
		"outdated statement fails at its Bind": harness.ListMessages("CREATE TABLE widened (id int)", &parse{Name: "all", Query: "SELECT * FROM widened"}, sync,
			query("ALTER TABLE widened ADD note text"), "SELECT 1", &bind{PreparedStatement: "all"}, &pgproto3.Describe{ObjectType: 'P'}, &execute{}, sync,
			query("DROP TABLE widened"), &bind{PreparedStatement: "all"}, &execute{MaxRows: 1}, sync),
		"query drops the unnamed statement": harness.ListMessages(&parse{Query: "INSERT INTO t VALUES (1)"}, sync, query("SELECT 1"),
			&bind{}, &execute{}, sync),
		"query drops the unnamed portal": harness.ListMessages("BEGIN", &parse{Query: "INSERT INTO t VALUES (1)"}, &bind{}, sync,
			query("SELECT 1"), &execute{}, sync, query("COMMIT")),
		"failed parse drops the unnamed statement": harness.ListMessages(&parse{Query: "INSERT INTO t VALUES (1)"}, sync,
			&parse{Query: "INSRT"}, sync, &bind{}, &execute{}, sync),
		"set_config precedes a later bind": harness.ListMessages("SELECT set_config('TimeZone', 'Asia/Tokyo', true)",
			harness.NewExecution("INSERT INTO t (id, at) VALUES (1, $1)", "2024-01-01 00:00"), sync),
		"set_config in a view precedes a later bind": harness.ListMessages(query("CREATE VIEW v AS SELECT set_config('TimeZone', 'Asia/Tokyo', true), count(*) FROM t"), "SELECT * FROM v",
			harness.NewExecution("INSERT INTO t (id, at) VALUES (1, $1)", "2024-01-01 00:00"), sync),
		"cached literal": harness.ListMessages(query("SELECT extract(epoch from '2024-01-01'::timestamptz)::bigint"),
			query("SET timezone='Asia/Tokyo'"), query("SELECT extract(epoch from '2024-01-01'::timestamptz)::bigint")),
		"bind in a failed transaction": harness.ListMessages(&parse{Name: "s", Query: "SELECT 1"}, sync, query("BEGIN; "+divisionByZero),
			&bind{PreparedStatement: "s"}, sync, "ROLLBACK", sync),
		"failed cursor": harness.ListMessages(query("BEGIN; DECLARE c CURSOR FOR "+failingQuery+"; SAVEPOINT s"), query("MOVE 8000 c"),
			query("ROLLBACK TO s"), query("MOVE ALL c"), query("ROLLBACK")),
		"failed portal": harness.ListMessages(query("BEGIN"), &parse{Query: divisionByZero}, &bind{DestinationPortal: "p"},
			"SAVEPOINT s", &execute{Portal: "p"}, sync,
			query("ROLLBACK TO s"), &execute{Portal: "p"}, sync, query("ROLLBACK")),
		"portal after a savepoint": harness.ListMessages(query("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1), (2)"),
			&parse{Query: "SELECT id FROM t ORDER BY id"}, &bind{DestinationPortal: "p"}, &execute{Portal: "p", MaxRows: 1}, sync,
			query("ROLLBACK TO s"), &execute{Portal: "p"}, sync, query("ROLLBACK")),
		"cursor name reused":       harness.ListMessages(query("BEGIN; DECLARE c CURSOR FOR SELECT 1; SAVEPOINT s; CLOSE c; DECLARE c CURSOR FOR SELECT 2; ROLLBACK TO s; FETCH c"), query("ROLLBACK")),
		"cursor in implicit block": harness.ListMessages(query("DECLARE c CURSOR FOR SELECT 1; FETCH c")),
		"completed portals": harness.ListMessages("", &execute{}, "INSERT INTO t VALUES (1) RETURNING id", &execute{},
			"SHOW timezone", &execute{}, sync, "INSERT INTO t VALUES (2)", &execute{}, sync),
		"row limit without rows": harness.ListMessages(&parse{Query: "INSERT INTO t VALUES (1), (2)"}, &bind{}, &execute{MaxRows: 1}, sync),
		"type modifiers": harness.ListMessages(query("ALTER TABLE t ADD a varchar(5), ADD b numeric(9, 2), ADD c char(2), ADD d timestamp(3), ADD e interval(2)"),
			"SELECT a, b, c, d, e, b + 1, 1::numeric(3), 'a'::varchar(3), coalesce(a, a), ARRAY[a] FROM t", "SELECT max(a), min(b), sum(b) FROM t", sync),
		"no columns":       harness.ListMessages("SELECT", "SELECT FROM generate_series(1, 2)", sync, query("SELECT")),
		"too many columns": harness.ListMessages(query("SELECT 1" + strings.Repeat(",1", 70000))),
		"parameter numbers": harness.ListMessages(&parse{Query: "SELECT $2::int"}, &describe{ObjectType: 'S'}, sync,
			&parse{Query: "SELECT $0"}, sync),
		"declared parameters": harness.ListMessages(&parse{Query: "SELECT 1", ParameterOIDs: []uint32{23}}, &describe{ObjectType: 'S'}, sync,
			&parse{Query: "SELECT $1 + 1", ParameterOIDs: []uint32{705}}, &describe{ObjectType: 'S'}, sync,
			&parse{Query: "SELECT 1", ParameterOIDs: []uint32{0}}, &describe{ObjectType: 'S'}, sync,
			&parse{Query: "BEGIN", ParameterOIDs: []uint32{23}}, &describe{ObjectType: 'S'}, sync,
			&parse{Query: "SELECT $1"}, &describe{ObjectType: 'S'}, sync),
		"binary values outlive the receive buffer": harness.ListMessages(
			binary("INSERT INTO t (id, name, data) VALUES (1, $1, $2)", "first", "one"),
			binary("SELECT length($1::text)", strings.Repeat("x", 7000)), binary("SELECT length($1::text)", strings.Repeat("y", 7000)),
			sync),
		"invalid text": harness.ListMessages(harness.NewExecution("SELECT $1::text", "\xff"), sync, harness.NewExecution("SELECT $1::text", "a\x00b"), sync,
			binary("SELECT $1::text", "\xff"), sync, binary("SELECT $1::text", "a\x00"), sync, query("SELECT '\xff'"),
			binary("SELECT $1::jsonb", "\x01\"\xff\""), sync, harness.NewExecution("SELECT $1::text[]", "{\xff}"), sync),
		"invalid binary": harness.ListMessages(binary("SELECT $1::int", "\x00\x00\x01\x00\x00"), sync, binary("SELECT $1::bool", "\x02"), sync,
			binary("SELECT $1::timestamptz", "\x7f\xff\xff\xff\xff\xff\xff\x00"), sync, binary("SELECT $1::date", "\x7f\xff\xff\xff"),
			sync, binary("SELECT $1::numeric", "\x00\x01\x00\x00\x00\x00\x00\x01\x27\x10"), sync,
			binary("SELECT $1::numeric", "\x00\x02\x00\x00\x00\x00\x00\x01\x00\x01\x16\x2e"), sync,
			binary("SELECT $1::time", "\x7f\xff\xff\xff\xff\xff\xff\x00"), sync),
		"copy fails after the end marker": harness.ListMessages(query("COPY t (id) FROM STDIN"), copyData("1\n\\.\n"),
			&pgproto3.CopyFail{Message: "abandoned"}),
		"binary copy fails after the trailer": harness.ListMessages(query("COPY t (id) FROM STDIN (FORMAT binary)"), copyData(binaryCopy),
			&pgproto3.CopyFail{Message: "abandoned"}),
		"binary copy has data after the trailer": harness.ListMessages(query("COPY t (id) FROM STDIN (FORMAT binary)"),
			copyData(binaryCopy), copyData("x"), copyDone),
		"two copies in one query": harness.ListMessages(query("COPY t (id) FROM STDIN; COPY t (id) FROM STDIN; COPY t TO STDOUT"),
			copyData("1\n\\.\n"), copyData("3\n"), copyDone, copyData("2"), copyData("2\n"), copyDone),
		"extended copy": harness.ListMessages("COPY t (id) FROM STDIN", sync, copyData("1\n"), &pgproto3.Flush{}, copyDone, sync,
			"COPY t (id) FROM STDIN", sync, copyData("x\n"), copyData("2\n"), copyDone, sync, "COPY t TO STDOUT", sync),
		"copy messages outside a copy": harness.ListMessages(copyData("1\n"), copyDone, &pgproto3.CopyFail{}),
		"copy with invalid text": harness.ListMessages(query("COPY t (id, name) FROM STDIN"), copyData("1\t\xff\n"),
			copyDone, query("COPY t (id, name) FROM STDIN"), copyData("1\t\\xff\n"), copyDone),
		"parameter status": harness.ListMessages(query("BEGIN; SET application_name = 'a'"), query("ROLLBACK"),
			query("SET timezone = 'Asia/Tokyo'; "+divisionByZero), query("SET default_transaction_read_only = on"), query("RESET ALL")),
		"commit in a pipeline": harness.ListMessages("INSERT INTO t VALUES (1)", "COMMIT", "INSERT INTO t VALUES (2)", divisionByZero, sync),
		"begin adopts the implicit transaction": harness.ListMessages("INSERT INTO t VALUES (1)", "BEGIN", "INSERT INTO t VALUES (2)", sync,
			"ROLLBACK", sync),
		"duplicate key before a commit": harness.ListMessages(query("INSERT INTO t VALUES (1)"),
			"BEGIN", "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "COMMIT", "INSERT INTO t VALUES (3)", sync, "ROLLBACK", sync),
		"duplicate key before other messages": harness.ListMessages(query("INSERT INTO t VALUES (1)"),
			"INSERT INTO t VALUES (1)", &parse{Query: "SELECT 5"}, sync, &bind{}, &execute{}, sync),
		"skipped bind creates no portal": harness.ListMessages(query("BEGIN; SAVEPOINT s"), divisionByZero, &parse{Query: "SELECT 5"},
			&bind{DestinationPortal: "p"}, sync, query("ROLLBACK TO s"), &execute{Portal: "p"}, sync, query("ROLLBACK")),
		"ddl before parse":         harness.ListMessages("ALTER TABLE t ADD COLUMN extra int", "INSERT INTO t (id, extra) VALUES (1, 2) RETURNING *", sync),
		"select into before parse": harness.ListMessages("SELECT 1 AS a INTO u", "SELECT * FROM u", "DROP TABLE u", sync),
		"setval before parse": harness.ListMessages(query("CREATE SEQUENCE q"),
			"SELECT setval('q', 5)", "SELECT nextval('q')", "DROP SEQUENCE q", sync),
		"setval with a row limit": harness.ListMessages(query("CREATE SEQUENCE limited"), fetchRow("SELECT setval('limited', 5)"), sync, query("SELECT nextval('limited')"),
			fetchRow("SELECT * FROM setval('limited', 50)"), fetchRow("SELECT nextval('limited')"), fetchRow("VALUES (setval('limited', (SELECT count(*) + 9 FROM t)))"),
			&execute{}, sync, query("SELECT nextval('limited'); DROP SEQUENCE limited")),
		"set_config with a row limit": harness.ListMessages(fetchRow("SELECT set_config('TimeZone', 'Asia/Tokyo', false), to_timestamp(0)"), sync, query("BEGIN"),
			fetchRow("SELECT set_config('app.tenant', '7', true)"), sync, query("SELECT current_setting('app.tenant'), to_timestamp(0)"),
			query("COMMIT; SELECT concat(current_setting('app.tenant', true))")),
		"unused set_config with a row limit": harness.ListMessages(
			fetchRow("SELECT CASE WHEN i < 0 THEN set_config('app.tenant', '7', false) END FROM generate_series(1, 3) i"), &execute{}, sync),
		"names in declared parameters": harness.ListMessages(query("BEGIN; CREATE TABLE named ()"),
			&parse{Query: "SELECT $1::text, $2::text, $3::text", ParameterOIDs: []uint32{types.RegClass.OID(), types.RegClass.Array().OID(), types.RegNamespace.OID()}},
			&bind{Parameters: [][]byte{[]byte("public.NAMED"), []byte("{t,t_pkey,NULL,7}"), []byte("public")}}, &execute{}, sync, query("ROLLBACK"),
			&parse{Query: "SELECT $1::text", ParameterOIDs: []uint32{types.RegClass.OID()}}, &bind{Parameters: [][]byte{[]byte("t")}}, &execute{},
			&bind{Parameters: [][]byte{[]byte("named")}}, &execute{}, sync),
		"names in copy": harness.ListMessages(query("ALTER TABLE t ADD relation regclass, ADD relations regclass[]"), query("COPY t (id, relation, relations) FROM STDIN"),
			copyData("1\tt\t{t_pkey,pg_class}\n2\t7\t\\N\n"), copyDone, query("COPY t TO STDOUT"),
			query("COPY t (id, relation) FROM STDIN"), copyData("3\tmissing\n"), copyDone, query("ALTER TABLE t DROP relation, DROP relations")),
		"execute a cursor": harness.ListMessages(query("BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1,3)"),
			&describe{ObjectType: 'P', Name: "c"}, &execute{Portal: "c", MaxRows: 2}, &execute{Portal: "c"}, sync, query("ROLLBACK")),
		"show after rollback": harness.ListMessages("BEGIN", divisionByZero, sync, "ROLLBACK", "SELECT 1", sync),
		"deallocate all keeps unnamed": harness.ListMessages(&parse{Query: "SELECT 1"}, &parse{Name: "d", Query: "DEALLOCATE ALL"},
			&bind{PreparedStatement: "d"}, &execute{}, &bind{}, &execute{}, sync),
		"invalid subtypes": harness.ListMessages(&describe{ObjectType: 'X'}, sync, &pgproto3.Close{ObjectType: 'X'}, sync),
	}
}

func TestNewerMinorVersionsAreNegotiatedDown(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		config := f.NewConnConfig("gateway-1")
		for _, minorVersion := range []uint32{1, 2, 9999} {
			socket, err := config.DialFunc(t.Context(), "tcp", fmt.Sprintf("%s:%d", config.Host, config.Port))
			require.NoError(t, err)
			frontend := pgproto3.NewFrontend(socket, socket)
			frontend.Send(&pgproto3.StartupMessage{
				ProtocolVersion: pgproto3.ProtocolVersion30 + minorVersion, Parameters: map[string]string{"user": config.User, "_pq_.test": ""},
			})
			require.NoError(t, frontend.Flush())
			message, err := frontend.Receive()
			require.NoError(t, err)
			require.Equal(t, &pgproto3.NegotiateProtocolVersion{
				NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: []string{"_pq_.test"},
			}, message, minorVersion)
			require.NoError(t, socket.Close())
		}
	})
}

// JDBC sends a row limit of 1 with each write.
func TestRowLimitOfWriteKeepsItsPipeline(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const networkDelay = time.Millisecond
		f.Network.SetDelay(func(_, _ string) time.Duration { return networkDelay })
		measureLatency := func(rowLimit uint32) time.Duration {
			var messages harness.MessageList
			for _, id := range []string{"1", "2", "3"} {
				execution := harness.NewExecution("UPDATE accounts SET balance = balance + 1 WHERE id = $1", id)
				messages = append(append(messages, execution[:3]...), &pgproto3.Execute{MaxRows: rowLimit})
			}
			time.Sleep(time.Second)
			startTime := time.Now()
			require.Contains(t, exchange(t, f.First.Conn, "", append(messages, &pgproto3.Sync{})...), "UPDATE 1")
			return time.Since(startTime)
		}
		measureLatency(0)
		require.Equal(t, measureLatency(0), measureLatency(1))
	})
}

func TestCallsBeyondARowLimitHaveNoEffect(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE SEQUENCE invoices; SET app.tenant = 0")
		for _, call := range []string{"setval('invoices', i)", "set_config('app.tenant', i::text, false)"} {
			messages := append(harness.NewExecution("SELECT " + call + " FROM generate_series(1, 2) i")[:3], &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{})
			require.Contains(t, fmt.Sprint(exchange(t, f.First.Conn, "", messages...)), "0A000")
		}
		f.First.RequireResult("SELECT nextval('invoices'), current_setting('app.tenant')", "1|0")
	})
}

func TestStartupReportsTheParametersOfPostgres(t *testing.T) {
	t.Parallel()
	expected := pgtest.Start(t).Connect(t).PgConn()
	actual := testcluster.Start(t, testcluster.Options{MetaCount: 1, GatewayCount: 1}).Connect("gateway-1").PgConn()
	for _, name := range []string{
		"client_encoding", "DateStyle", "default_transaction_read_only", "in_hot_standby", "integer_datetimes", "IntervalStyle",
		"is_superuser", "server_encoding", "standard_conforming_strings", "TimeZone",
	} {
		assert.Equal(t, expected.ParameterStatus(name), actual.ParameterStatus(name), name)
	}
	assert.Equal(t, "tessel", actual.ParameterStatus("session_authorization"))
}
