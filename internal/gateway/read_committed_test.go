package gateway_test

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestEachStatementSeesEarlierCommits(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("BEGIN; INSERT INTO accounts VALUES (4, 0); DECLARE old CURSOR FOR SELECT sum(balance) FROM accounts; SAVEPOINT s")
		f.second.run(addToBalance + "; CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)")
		f.first.requireResult("SELECT sum(balance) FROM accounts", "301")
		f.first.requireResult("FETCH old", "300")
		f.first.requireResult("ROLLBACK TO s; INSERT INTO notes SELECT 2 WHERE NOT EXISTS (SELECT FROM notes)", "INSERT 0 0")
		f.second.run(addToBalance + "; CREATE TABLE other (id int)")
		_, err := f.first.Exec(t.Context(), "INSERT INTO other VALUES ($1)", 1)
		require.NoError(t, err)
		f.first.requireResult(doubleBalance+" RETURNING balance", "204")
		f.second.run("UPDATE accounts SET balance = 7 WHERE id = 2")
		f.first.requireResult("DELETE FROM accounts WHERE balance = 7", "DELETE 1")
		f.first.run("COMMIT")
		f.second.requireResult("SELECT balance FROM accounts ORDER BY id", "204\n100\n0")
	})
}

func TestStatementAfterASchemaChangeOfItsTransactionSeesEarlierCommits(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("BEGIN; CREATE TABLE copy (balance bigint)")
		f.second.run(addToBalance)
		f.first.requireResult("INSERT INTO copy "+readBalance+" RETURNING balance", "101")
		f.first.run("COMMIT")
	})
}

func TestPortalReadsAsOfItsBind(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		frontend, end := f.first.PgConn().Frontend(), &pgproto3.Query{String: "SELECT 'end'"}
		recordResponses(t, frontend, listMessages("BEGIN", &pgproto3.Parse{Query: readBalance}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{}, end))
		f.second.run(addToBalance)
		require.Contains(t, recordResponses(t, frontend, listMessages(&pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}, end)), "100")
	})
}

func TestLockingPortalSkipsRowsThatItsTransactionHasUpdatedSinceItsBind(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		frontend, end := f.first.PgConn().Frontend(), &pgproto3.Query{String: "SELECT 'end'"}
		for statement, expectedTag := range map[string]string{
			addToBalance: "SELECT 0", "UPDATE accounts SET balance = 7 WHERE id = 1": "SELECT 0", "DELETE FROM accounts WHERE id = 1": "SELECT 0",
			readBalance + " FOR UPDATE": "SELECT 1", "UPDATE accounts SET balance = 7 WHERE id = 2": "SELECT 1",
		} {
			for _, clause := range []string{" FOR UPDATE", " FOR SHARE"} {
				recordResponses(t, frontend, listMessages("BEGIN", &pgproto3.Parse{Query: readBalance + clause}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{}, end))
				responses := recordResponses(t, frontend, listMessages(statement, &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}, "ROLLBACK", end))
				require.Equal(t, expectedTag, responses[slices.Index(responses, "ROLLBACK")-5], "%s, then%s", statement, clause)
			}
		}
	})
}

func TestLockingPortalFailsOnARowThatBothTransactionsHaveUpdated(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		frontend, end := f.first.PgConn().Frontend(), &pgproto3.Query{String: "SELECT 'end'"}
		recordResponses(t, frontend, listMessages("BEGIN", &pgproto3.Parse{Query: readBalance + " FOR UPDATE"}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Sync{}, end))
		f.second.run(addToBalance)
		responses := recordResponses(t, frontend, listMessages("UPDATE accounts SET balance = 7 WHERE id = 1", &pgproto3.Execute{Portal: "p"}, &pgproto3.Sync{}, "ROLLBACK", end))
		require.Contains(t, responses, "error 40001")
	})
}

func TestCursorRefusesAChangeOfASettingThatItsRowsDependOn(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		for output, change := range map[string]string{
			"now()::text": "TimeZone = 'Asia/Tokyo'", "('1/2/200' || id)::date": "DateStyle = DMY", "current_setting('application_name')": "application_name = other",
		} {
			f.first.run("BEGIN; DECLARE c CURSOR FOR SELECT " + output + " FROM accounts; FETCH 1 c; SET " + change)
			f.first.requireError("FETCH 1 c", sqlerror.FeatureNotSupported)
			f.first.run("ROLLBACK")
		}
	})
}

func TestSideEffectsWhoseTimeWouldShowAreRefused(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE tickets; SELECT set_config('TimeZone', 'America/Lima', false), 1")
		f.first.requireError("SELECT CASE WHEN false THEN (SELECT setval('tickets', 100)) END", sqlerror.FeatureNotSupported)
		f.first.requireError("SELECT now()::date FROM set_config('TimeZone', 'Asia/Tokyo', false)", sqlerror.FeatureNotSupported)
		f.first.requireError("SELECT set_config('TimeZone', 'Asia/Tokyo', true), now()", sqlerror.FeatureNotSupported)
		f.first.requireResult("SELECT nextval('tickets'), current_setting('TimeZone')", "1|America/Lima")
	})
}

func TestRepeatableReadFollowsASetvalOfAnotherSession(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE SEQUENCE tickets")
		f.first.requireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT nextval('tickets')", "1")
		f.second.run("SELECT setval('tickets', 100)")
		client{f.Connect("gateway-1"), t}.run("TABLE accounts") // Its timestamp tells the idle gateway of the change.
		f.first.requireResult("SELECT nextval('tickets')", "101")
	})
}

func TestInsertThatDuplicatesAnOwnRowWaitsForNoOtherKey(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE)")
		f.first.run("BEGIN; INSERT INTO users VALUES (1, 'a')")
		f.second.run("SET lock_timeout = '1s'; BEGIN; INSERT INTO users VALUES (2, 'b')")
		f.second.requireError("INSERT INTO users VALUES (2, 'a')", sqlerror.UniqueViolation)
	})
}

func TestExpressionsWithQualifiedColumnsSurviveARename(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE TABLE draft (id int CHECK (draft.id > 0), "order" int, CHECK (draft . order < draft.id),
			twice int GENERATED ALWAYS AS (2 * draft.id) STORED); CREATE UNIQUE INDEX ON draft ((draft.id / 2)) WHERE draft.id < 10`)
		f.first.run("ALTER TABLE draft RENAME TO final; INSERT INTO final VALUES (2, 1)")
		f.second.requireResult("SELECT twice FROM final", "4")
		f.second.requireError("INSERT INTO final VALUES (3, 1)", sqlerror.UniqueViolation)
		f.second.requireError("INSERT INTO final VALUES (0, -1)", sqlerror.CheckViolation)
		f.second.requireError("INSERT INTO final VALUES (2, 2)", sqlerror.CheckViolation)
	})
}

// The concurrent change of the written table's definition makes the commit rerun the transaction.
func TestRerunRestoresTheStateOfTheSession(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE lines (value text); INSERT INTO orders DEFAULT VALUES")
		commitAfterChange := func(sql string) {
			f.first.run("DELETE FROM lines")
			f.first.run("BEGIN; " + sql)
			f.second.run("ALTER TABLE lines ADD extra int")
			f.second.run("ALTER TABLE lines DROP extra; ALTER TABLE lines ALTER value SET DEFAULT '" + f.second.run("SHOW tessel.last_commit_timestamp") + "'")
		}
		const insertLine = "INSERT INTO lines VALUES (currval('orders_id_seq'));"
		commitAfterChange(insertLine + "INSERT INTO orders DEFAULT VALUES;" + insertLine)
		f.first.run("COMMIT")
		f.first.requireResult("SELECT value FROM lines ORDER BY 1", "1\n3")
		f.first.requireResult("SELECT id FROM orders ORDER BY 1", "1\n3")

		const readSetting = "INSERT INTO lines VALUES (current_setting('app.name'));"
		commitAfterChange("SET app.name = a; INSERT INTO lines VALUES (current_setting('app.name') || set_config('app.name', 'b', false));" +
			readSetting + "SET app.name = c")
		f.first.requireResult("COMMIT; SHOW app.name; SELECT value FROM lines ORDER BY 1", "c\nab\nb")

		f.first.run("PREPARE add_line (text) AS INSERT INTO lines VALUES ($1)")
		for _, sql := range []string{
			"INSERT INTO lines VALUES (set_config('app.name', nextval('orders_id_seq')::text, false));" + readSetting,
			"INSERT INTO orders DEFAULT VALUES; EXECUTE add_line (currval('orders_id_seq'))",
			insertLine + "DISCARD SEQUENCES",
		} {
			commitAfterChange(sql)
			f.first.requireError("COMMIT", sqlerror.SerializationFailure)
		}
	})
}
