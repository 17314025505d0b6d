package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func connectAs(t testing.TB, cluster *testcluster.Cluster, gatewayName, user string) *pgx.Conn {
	config := cluster.NewConnConfig(gatewayName)
	config.User = user
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close(context.Background())) })
	return connection
}

// connectAs connects to the gateway that f.first does not use.
func (f fixture) connectAs(user string) client {
	return client{connectAs(f.first.t, f.Cluster, "gateway-2", user), f.first.t}
}

func (c client) requireDenied(statements ...string) {
	c.t.Helper()
	for _, sql := range statements {
		c.requireError(sql, sqlerror.InsufficientPrivilege)
		c.run("ROLLBACK")
	}
}

func TestReadOnlyRoleChangesNothing(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER dashboard IN ROLE pg_read_all_data; CREATE USER other")
		dashboard := f.connectAs("dashboard")
		f.first.run("CREATE TABLE later (id serial PRIMARY KEY); INSERT INTO later DEFAULT VALUES; CALL tessel.split_at('accounts', 2)")
		dashboard.requireResult("SELECT count(*) FROM accounts, later", "3")
		dashboard.requireResult("SHOW is_superuser", "off")
		dashboard.requireResult("SELECT count(*) > 0, count(start_key), count(end_key) FROM tessel.regions", "t|0|0")
		f.second.requireResult("ANALYZE accounts; SELECT count(*) FROM pg_stats WHERE tablename = 'accounts'", "2")
		dashboard.requireResult("SELECT count(*) FROM pg_stats", "0")
		// The administrator's plan is now in the cache of the dashboard's gateway.
		f.second.run(addToBalance)
		dashboard.requireDenied(addToBalance,
			"INSERT INTO accounts VALUES (4, 0)", "DELETE FROM accounts", "TRUNCATE accounts", "COPY accounts FROM STDIN",
			"COPY (DELETE FROM accounts RETURNING id) TO STDOUT", "EXPLAIN ANALYZE DELETE FROM accounts",
			"PREPARE p AS DELETE FROM accounts; EXECUTE p", "SELECT * FROM accounts FOR UPDATE",
			"BEGIN; DECLARE c CURSOR FOR SELECT * FROM accounts FOR UPDATE",
			"SELECT nextval('later_id_seq')", "SELECT setval('later_id_seq', 9)",
			"CREATE TABLE mine (id int)", "CREATE TABLE mine AS SELECT * FROM accounts", "CREATE VIEW mine AS SELECT 1", "CREATE SEQUENCE mine",
			"CREATE INDEX ON accounts (balance)", "ALTER TABLE accounts ADD note text", "ALTER TABLE accounts RENAME TO mine", "DROP TABLE accounts",
			"CREATE ROLE mine", "DROP ROLE other", "ALTER ROLE dashboard SUPERUSER", "ALTER ROLE dashboard PASSWORD 'x' SUPERUSER",
			"ALTER ROLE other PASSWORD 'x'", "GRANT ALL ON accounts TO dashboard", "GRANT pg_write_all_data TO dashboard",
			"ANALYZE", "CALL tessel.split_at('accounts', 3)", "CALL tessel.move_region(1)", "SELECT * FROM tessel.locks")
		dashboard.run("ALTER ROLE CURRENT_USER PASSWORD 'new'")
		f.first.requireResult("SELECT count(*), sum(balance) FROM accounts", "3|301")
	})
}

func TestEveryReadNeedsSelect(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE USER clerk; CREATE TABLE notes (id bigint PRIMARY KEY); GRANT ALL ON notes TO clerk;
			GRANT INSERT, UPDATE, DELETE ON accounts TO clerk;
			CREATE VIEW ids AS SELECT id FROM accounts; CREATE VIEW id_count AS SELECT count(*) FROM ids; GRANT SELECT ON id_count TO clerk`)
		clerk := f.connectAs("clerk")
		clerk.requireResult("SELECT * FROM id_count", "3")
		clerk.requireDenied("SELECT count(*) FROM accounts", "TABLE ids", "SELECT * FROM id_count, accounts", "COPY accounts TO STDOUT",
			"EXPLAIN SELECT * FROM accounts", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM accounts",
			"WITH hidden AS (SELECT * FROM accounts) SELECT * FROM hidden", "SELECT (SELECT max(id) FROM accounts)",
			"SELECT 1 UNION SELECT id FROM accounts", "INSERT INTO notes SELECT id FROM accounts",
			"DELETE FROM notes USING accounts WHERE notes.id = accounts.id",
			"UPDATE accounts SET balance = 0 WHERE balance = 100", "UPDATE accounts SET balance = balance + 1",
			"DELETE FROM accounts WHERE EXISTS (SELECT FROM notes WHERE notes.id = accounts.balance)", "DELETE FROM accounts RETURNING *",
			"INSERT INTO accounts VALUES (9, 9) RETURNING id", "INSERT INTO accounts VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET balance = 9")

		_, err := clerk.Exec(f.first.t.Context(), "UPDATE accounts SET balance = NULL")
		var violation *pgconn.PgError
		require.ErrorAs(f.first.t, err, &violation)
		require.Equal(f.first.t, []string{string(sqlerror.NotNullViolation), ""}, []string{violation.Code, violation.Detail})
		clerk.requireResult("INSERT INTO accounts VALUES (4, 0); TRUNCATE notes; UPDATE accounts SET balance = 0", "UPDATE 4")
	})
}

func TestWritesNeedTheirOwnPrivileges(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run(`CREATE USER clerk; CREATE TABLE notes (id serial PRIMARY KEY, body text); CREATE SEQUENCE tickets;
			GRANT SELECT, INSERT, TRUNCATE ON ALL TABLES IN SCHEMA public TO PUBLIC; CREATE TABLE later (id int)`)
		clerk := f.connectAs("clerk")
		clerk.requireResult("INSERT INTO notes (body) VALUES ('a') RETURNING id", "1")
		clerk.requireDenied("INSERT INTO notes VALUES (1, 'b') ON CONFLICT (id) DO UPDATE SET body = 'b'", "UPDATE notes SET body = 'b'",
			"DELETE FROM notes", "TRUNCATE notes RESTART IDENTITY", "TRUNCATE notes, later", "SELECT nextval('tickets')", "TABLE later")
		f.first.run("GRANT USAGE ON SEQUENCE tickets TO clerk; GRANT pg_write_all_data TO clerk")
		clerk.requireResult("INSERT INTO later VALUES (1); UPDATE notes SET body = 'b'; SELECT nextval('tickets')", "1")
	})
}

func TestRevocationReachesEverySessionOfAnotherGateway(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE ROLE tellers; CREATE USER teller IN ROLE tellers; GRANT SELECT, UPDATE ON accounts TO tellers")
		fresh, open, stale := f.connectAs("teller"), f.connectAs("teller"), f.connectAs("teller")
		historical := f.connectAs("teller")
		fresh.run("PREPARE p AS " + readBalance + "; EXECUTE p")
		historical.run("SET tessel.read_timestamp = " + fresh.run("SHOW tessel.last_read_timestamp"))
		historical.run(readBalance)
		f.first.run("REVOKE tellers FROM teller")
		historical.requireDenied(readBalance)
		fresh.requireDenied("EXECUTE p")

		f.first.run("GRANT tellers TO teller")
		fresh.requireResult("EXECUTE p", "100")
		open.run("BEGIN; " + readBalance)
		stale.run("SET tessel.max_staleness = '1min'")
		stale.run(readBalance)
		f.first.run("REVOKE SELECT ON accounts FROM tellers")
		time.Sleep(1100 * time.Millisecond)
		open.requireDenied(readBalance)
		stale.requireDenied(readBalance)
	})
}

// Only the first statement of such a transaction takes a timestamp to open its snapshot.
func TestRevocationStopsAnOpenHistoricalTransactionAtOnce(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER auditor; GRANT SELECT ON accounts TO auditor")
		auditor := f.connectAs("auditor")
		auditor.run("SET tessel.read_timestamp = " + f.first.run("SHOW tessel.last_commit_timestamp"))
		auditor.run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + readBalance)
		f.first.run("REVOKE SELECT ON accounts FROM auditor")
		auditor.requireDenied(readBalance)
	})
}

func TestRevocationStopsTheReadsOfAGatewayWithoutMeta(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER teller; GRANT SELECT ON accounts TO teller")
		open, stale := f.connectAs("teller"), f.connectAs("teller")
		open.run("BEGIN; " + readBalance)
		stale.run("SET tessel.max_staleness = '1min'")
		stale.run(readBalance)
		f.Network.Partition([]string{"gateway-2"}, f.ListNames("meta"))
		f.first.run("REVOKE SELECT ON accounts FROM teller")
		time.Sleep(time.Second)
		stale.requireError(readBalance, sqlerror.SystemError)
		open.requireError(readBalance, sqlerror.SystemError)
	})
}

// A pipeline of increments starts at a spare timestamp, which may precede the revocation.
func TestRevocationStopsAWriteOnlyPipeline(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE USER teller; GRANT SELECT, UPDATE ON accounts TO teller")
		teller := f.connectAs("teller")
		const transferCount = 5
		for range transferCount {
			teller.run(addToBalance)
		}
		f.first.run("REVOKE UPDATE ON accounts FROM teller")
		teller.requireDenied(addToBalance)
		f.first.requireResult(readBalance, fmt.Sprint(100+transferCount))
	})
}

func TestHistoricalReadNeedsAGrantThatStillExists(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER auditor; GRANT SELECT ON accounts TO auditor")
		auditor := f.connectAs("auditor")
		auditor.run("SET tessel.read_timestamp = " + f.first.run("SHOW tessel.last_commit_timestamp"))
		auditor.requireResult(readBalance, "100")
		f.first.run("DROP TABLE accounts")
		auditor.requireDenied(readBalance)
	})
}

func TestSessionFollowsChangesOfItsRole(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE USER operator SUPERUSER; CREATE ROLE operators; GRANT SELECT ON accounts TO PUBLIC")
		operator := f.connectAs("operator")
		operator.requireResult("CREATE TABLE mine (id int); INSERT INTO mine VALUES (1); SELECT count(*) FROM tessel.locks WHERE false", "0")
		f.first.run("ALTER ROLE operator NOSUPERUSER")
		operator.requireDenied("TABLE mine")
		operator.requireResult(readBalance, "100")
		f.first.run("DROP ROLE operator; CREATE USER operator SUPERUSER")
		operator.requireDenied(readBalance)

		for _, user := range []string{"operators", "absent", "public"} {
			config := f.NewConnConfig("gateway-2")
			config.User = user
			_, err := pgx.ConnectConfig(t.Context(), config)
			require.Equal(t, sqlerror.InvalidAuthorizationSpecification, getCode(err), user)
		}
	})
}

func TestUnsupportedRoleSyntaxIsRefused(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER ann")
		for _, sql := range []string{
			"ALTER ROLE ann VALID UNTIL '2030-01-01'", "ALTER ROLE ann CREATEROLE", "ALTER ROLE ann NOINHERIT", "ALTER ROLE ALL SET statement_timeout = 1",
			"ALTER ROLE ann PASSWORD 'md5900150983cd24fb0d6963f7d28e17f72'", "ALTER ROLE ann RENAME TO bob", "ALTER ROLE ann IN DATABASE tessel SET statement_timeout = 1",
			"GRANT SELECT (id) ON accounts TO ann", "GRANT SELECT ON accounts TO ann WITH GRANT OPTION", "GRANT tessel TO ann",
			"GRANT pg_read_all_data TO ann WITH ADMIN OPTION", "REVOKE USAGE ON SCHEMA public FROM ann",
			"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann",
		} {
			f.first.requireError(sql, sqlerror.FeatureNotSupported)
		}
		f.first.requireError("ALTER ROLE tessel PASSWORD 'x'", sqlerror.ReservedName)
	})
}

func TestViewRevealsNoRowThatItHides(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run(`CREATE TABLE cards (id bigint PRIMARY KEY, account_id bigint, number text);
			INSERT INTO cards VALUES (1, 1, '11'), (2, 9, 'secret');
			CREATE VIEW joined AS SELECT cards.* FROM cards JOIN accounts ON accounts.id = account_id;
			CREATE VIEW grouped AS SELECT id, number FROM cards GROUP BY id, number HAVING min(account_id) = 1;
			CREATE VIEW nested AS SELECT * FROM joined;
			CREATE USER ann; GRANT SELECT ON joined, grouped, nested TO ann; CREATE USER bob IN ROLE pg_read_all_data`)
		ann := f.connectAs("ann")
		for _, view := range []string{"joined", "grouped", "nested"} {
			query := "SELECT count(*) FROM " + view + " WHERE "
			ann.requireResult(query+"number::int = 11", "1")
			ann.requireResult(query+"CASE WHEN number = 'secret' THEN 1 / 0 = 1 END", "0")
			ann.requireResult(query+"number = 'secret' AND id = (SELECT 0) AND id = 1 / (SELECT 0)", "0")
			ann.requireResult("SELECT (SELECT count(*) FROM "+view+" WHERE number::int = x) FROM generate_series(11, 12) x", "1\n0")
			// The error is the same whether or not a hidden row has the number.
			ann.requireError(query+"number = 'secret' AND id = 1 / 0", sqlerror.DivisionByZero)
			ann.requireError(query+"number = 'absent' AND id = 1 / 0", sqlerror.DivisionByZero)
			ann.requireDenied("EXPLAIN ANALYZE " + query + "number = 'secret'")
			require.Contains(t, ann.run("EXPLAIN "+query+"id = length(now()::text)"), "Get on cards")
			f.connectAs("bob").run("EXPLAIN ANALYZE " + query + "true")
		}
	})
}

func TestGrantDoesNotExposeWhatWasRemovedBeforeIt(t *testing.T) {
	runOnCluster(t, func(_ *testing.T, f fixture) {
		f.first.run("CREATE USER ann")
		historical, open := f.connectAs("ann"), f.connectAs("ann")
		historical.run("SET tessel.read_timestamp = " + f.first.run("SHOW tessel.last_commit_timestamp"))
		open.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		readCommitted := f.connectAs("ann")
		readCommitted.run("BEGIN; SELECT 1")
		f.first.run("ALTER TABLE accounts DROP balance; GRANT SELECT ON accounts TO ann")
		f.connectAs("ann").requireResult("SELECT count(*) FROM accounts", "3")
		historical.requireDenied(readBalance)
		open.requireDenied(readBalance)
		readCommitted.requireError(readBalance, sqlerror.UndefinedColumn)
	})
}

func TestWriterWithoutSelectGetsConstantsAndConstraintNames(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("CREATE USER clerk; GRANT INSERT, UPDATE, DELETE ON accounts TO clerk")
		clerk := f.connectAs("clerk")
		_, err := clerk.Exec(t.Context(), "INSERT INTO accounts VALUES (1, 9)")
		var violation *pgconn.PgError
		require.ErrorAs(t, err, &violation)
		require.Equal(t, "public.accounts", violation.SchemaName+"."+violation.TableName)
		for _, write := range []string{"INSERT INTO accounts VALUES (9, 9)", "UPDATE accounts SET balance = 0", "DELETE FROM accounts"} {
			clerk.requireDenied(write+" RETURNING 1, balance + 1", write+" RETURNING to_json(accounts)")
			clerk.run(write + " RETURNING 1")
		}
	})
}
