package auth_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestReadOnlyRoleChangesNothing(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER dashboard IN ROLE pg_read_all_data; CREATE USER other")
		dashboard := f.ConnectAs("dashboard")
		f.First.Run("CREATE TABLE later (id serial PRIMARY KEY); INSERT INTO later DEFAULT VALUES; CALL tessel.split_at('accounts', 2)")
		dashboard.RequireResult("SELECT count(*) FROM accounts, later", "3")
		dashboard.RequireResult("SHOW is_superuser", "off")
		dashboard.RequireResult("SELECT count(*) > 0, count(start_key), count(end_key) FROM tessel.regions", "t|0|0")
		f.Second.RequireResult("ANALYZE accounts; SELECT count(*) FROM pg_stats WHERE tablename = 'accounts'", "2")
		dashboard.RequireResult("SELECT count(*) FROM pg_stats", "0")
		// The administrator's plan is now in the cache of the dashboard's gateway.
		f.Second.Run(harness.AddToBalance)
		dashboard.RequireDenied(harness.AddToBalance,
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
		dashboard.Run("ALTER ROLE CURRENT_USER PASSWORD 'new'")
		f.First.RequireResult("SELECT count(*), sum(balance) FROM accounts", "3|301")
	})
}

func TestEveryReadNeedsSelect(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE USER clerk; CREATE TABLE notes (id bigint PRIMARY KEY); GRANT ALL ON notes TO clerk;
			GRANT INSERT, UPDATE, DELETE ON accounts TO clerk;
			CREATE VIEW ids AS SELECT id FROM accounts; CREATE VIEW id_count AS SELECT count(*) FROM ids; GRANT SELECT ON id_count TO clerk`)
		clerk := f.ConnectAs("clerk")
		clerk.RequireResult("SELECT * FROM id_count", "3")
		clerk.RequireDenied("SELECT count(*) FROM accounts", "TABLE ids", "SELECT * FROM id_count, accounts", "COPY accounts TO STDOUT",
			"EXPLAIN SELECT * FROM accounts", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM accounts",
			"WITH hidden AS (SELECT * FROM accounts) SELECT * FROM hidden", "SELECT (SELECT max(id) FROM accounts)",
			"SELECT 1 UNION SELECT id FROM accounts", "INSERT INTO notes SELECT id FROM accounts",
			"DELETE FROM notes USING accounts WHERE notes.id = accounts.id",
			"UPDATE accounts SET balance = 0 WHERE balance = 100", "UPDATE accounts SET balance = balance + 1",
			"DELETE FROM accounts WHERE EXISTS (SELECT FROM notes WHERE notes.id = accounts.balance)", "DELETE FROM accounts RETURNING *",
			"INSERT INTO accounts VALUES (9, 9) RETURNING id", "INSERT INTO accounts VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET balance = 9")

		_, err := clerk.Exec(f.First.T.Context(), "UPDATE accounts SET balance = NULL")
		var violation *pgconn.PgError
		require.ErrorAs(f.First.T, err, &violation)
		require.Equal(f.First.T, []string{string(sqlerror.NotNullViolation), ""}, []string{violation.Code, violation.Detail})
		clerk.RequireResult("INSERT INTO accounts VALUES (4, 0); TRUNCATE notes; UPDATE accounts SET balance = 0", "UPDATE 4")
	})
}

func TestWritesNeedTheirOwnPrivileges(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE USER clerk; CREATE TABLE notes (id serial PRIMARY KEY, body text); CREATE SEQUENCE tickets;
			GRANT SELECT, INSERT, TRUNCATE ON ALL TABLES IN SCHEMA public TO PUBLIC; CREATE TABLE later (id int)`)
		clerk := f.ConnectAs("clerk")
		clerk.RequireResult("INSERT INTO notes (body) VALUES ('a') RETURNING id", "1")
		clerk.RequireDenied("INSERT INTO notes VALUES (1, 'b') ON CONFLICT (id) DO UPDATE SET body = 'b'", "UPDATE notes SET body = 'b'",
			"DELETE FROM notes", "TRUNCATE notes RESTART IDENTITY", "TRUNCATE notes, later", "SELECT nextval('tickets')", "TABLE later")
		f.First.Run("GRANT USAGE ON SEQUENCE tickets TO clerk; GRANT pg_write_all_data TO clerk")
		clerk.RequireResult("INSERT INTO later VALUES (1); UPDATE notes SET body = 'b'; SELECT nextval('tickets')", "1")
	})
}

func TestRevocationReachesEverySessionOfAnotherGateway(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE ROLE tellers; CREATE USER teller IN ROLE tellers; GRANT SELECT, UPDATE ON accounts TO tellers")
		fresh, open, stale := f.ConnectAs("teller"), f.ConnectAs("teller"), f.ConnectAs("teller")
		historical := f.ConnectAs("teller")
		fresh.Run("PREPARE p AS " + harness.ReadBalance + "; EXECUTE p")
		historical.Run("SET tessel.read_timestamp = " + fresh.Run("SHOW tessel.last_read_timestamp"))
		historical.Run(harness.ReadBalance)
		f.First.Run("REVOKE tellers FROM teller")
		historical.RequireDenied(harness.ReadBalance)
		fresh.RequireDenied("EXECUTE p")

		f.First.Run("GRANT tellers TO teller")
		fresh.RequireResult("EXECUTE p", "100")
		open.Run("BEGIN; " + harness.ReadBalance)
		stale.Run("SET tessel.max_staleness = '1min'")
		stale.Run(harness.ReadBalance)
		f.First.Run("REVOKE SELECT ON accounts FROM tellers")
		time.Sleep(1100 * time.Millisecond)
		open.RequireDenied(harness.ReadBalance)
		stale.RequireDenied(harness.ReadBalance)
	})
}

// Only the first statement of such a transaction takes a timestamp to open its snapshot.
func TestRevocationStopsAnOpenHistoricalTransactionAtOnce(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER auditor; GRANT SELECT ON accounts TO auditor")
		auditor := f.ConnectAs("auditor")
		auditor.Run("SET tessel.read_timestamp = " + f.First.Run("SHOW tessel.last_commit_timestamp"))
		auditor.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; " + harness.ReadBalance)
		f.First.Run("REVOKE SELECT ON accounts FROM auditor")
		auditor.RequireDenied(harness.ReadBalance)
	})
}

func TestRevocationStopsTheReadsOfAGatewayWithoutMeta(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER teller; GRANT SELECT ON accounts TO teller")
		open, stale := f.ConnectAs("teller"), f.ConnectAs("teller")
		open.Run("BEGIN; " + harness.ReadBalance)
		stale.Run("SET tessel.max_staleness = '1min'")
		stale.Run(harness.ReadBalance)
		f.Network.Partition([]string{"gateway-2"}, f.ListNames("meta"))
		f.First.Run("REVOKE SELECT ON accounts FROM teller")
		time.Sleep(time.Second)
		stale.RequireError(harness.ReadBalance, sqlerror.SystemError)
		open.RequireError(harness.ReadBalance, sqlerror.SystemError)
	})
}

// A pipeline of increments starts at a spare timestamp, which may precede the revocation.
func TestRevocationStopsAWriteOnlyPipeline(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER teller; GRANT SELECT, UPDATE ON accounts TO teller")
		teller := f.ConnectAs("teller")
		const transferCount = 5
		for range transferCount {
			teller.Run(harness.AddToBalance)
		}
		f.First.Run("REVOKE UPDATE ON accounts FROM teller")
		teller.RequireDenied(harness.AddToBalance)
		f.First.RequireResult(harness.ReadBalance, fmt.Sprint(100+transferCount))
	})
}

func TestHistoricalReadNeedsAGrantThatStillExists(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER auditor; GRANT SELECT ON accounts TO auditor")
		auditor := f.ConnectAs("auditor")
		auditor.Run("SET tessel.read_timestamp = " + f.First.Run("SHOW tessel.last_commit_timestamp"))
		auditor.RequireResult(harness.ReadBalance, "100")
		f.First.Run("DROP TABLE accounts")
		auditor.RequireDenied(harness.ReadBalance)
	})
}

func TestSessionFollowsChangesOfItsRole(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER operator SUPERUSER; CREATE ROLE operators; GRANT SELECT ON accounts TO PUBLIC")
		operator := f.ConnectAs("operator")
		operator.RequireResult("CREATE TABLE mine (id int); INSERT INTO mine VALUES (1); SELECT count(*) FROM tessel.locks WHERE false", "0")
		f.First.Run("ALTER ROLE operator NOSUPERUSER")
		operator.RequireDenied("TABLE mine")
		operator.RequireResult(harness.ReadBalance, "100")
		f.First.Run("DROP ROLE operator; CREATE USER operator SUPERUSER")
		operator.RequireDenied(harness.ReadBalance)

		for _, user := range []string{"operators", "absent", "public"} {
			config := f.NewConnConfig("gateway-2")
			config.User = user
			_, err := pgx.ConnectConfig(t.Context(), config)
			require.Equal(t, sqlerror.InvalidAuthorizationSpecification, harness.GetCode(err), user)
		}
	})
}

func TestUnsupportedRoleSyntaxIsRefused(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann")
		for _, sql := range []string{
			"ALTER ROLE ann VALID UNTIL '2030-01-01'", "ALTER ROLE ann CREATEROLE", "ALTER ROLE ann NOINHERIT", "ALTER ROLE ALL SET statement_timeout = 1",
			"ALTER ROLE ann PASSWORD 'md5900150983cd24fb0d6963f7d28e17f72'", "ALTER ROLE ann RENAME TO bob", "ALTER ROLE ann IN DATABASE tessel SET statement_timeout = 1",
			"GRANT SELECT (id) ON accounts TO ann", "GRANT SELECT ON accounts TO ann WITH GRANT OPTION", "GRANT tessel TO ann",
			"GRANT pg_read_all_data TO ann WITH ADMIN OPTION", "REVOKE USAGE ON SCHEMA public FROM ann",
			"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann",
		} {
			f.First.RequireError(sql, sqlerror.FeatureNotSupported)
		}
		f.First.RequireError("ALTER ROLE tessel PASSWORD 'x'", sqlerror.ReservedName)
	})
}

func TestViewRevealsNoRowThatItHides(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE cards (id bigint PRIMARY KEY, account_id bigint, number text);
			INSERT INTO cards VALUES (1, 1, '11'), (2, 9, 'secret');
			CREATE VIEW joined AS SELECT cards.* FROM cards JOIN accounts ON accounts.id = account_id;
			CREATE VIEW grouped AS SELECT id, number FROM cards GROUP BY id, number HAVING min(account_id) = 1;
			CREATE VIEW nested AS SELECT * FROM joined;
			CREATE USER ann; GRANT SELECT ON joined, grouped, nested TO ann; CREATE USER bob IN ROLE pg_read_all_data`)
		ann := f.ConnectAs("ann")
		for _, view := range []string{"joined", "grouped", "nested"} {
			query := "SELECT count(*) FROM " + view + " WHERE "
			ann.RequireResult(query+"number::int = 11", "1")
			ann.RequireResult(query+"CASE WHEN number = 'secret' THEN 1 / 0 = 1 END", "0")
			ann.RequireResult(query+"number = 'secret' AND id = (SELECT 0) AND id = 1 / (SELECT 0)", "0")
			ann.RequireResult("SELECT (SELECT count(*) FROM "+view+" WHERE number::int = x) FROM generate_series(11, 12) x", "1\n0")
			// The error is the same whether or not a hidden row has the number.
			ann.RequireError(query+"number = 'secret' AND id = 1 / 0", sqlerror.DivisionByZero)
			ann.RequireError(query+"number = 'absent' AND id = 1 / 0", sqlerror.DivisionByZero)
			ann.RequireDenied("EXPLAIN ANALYZE " + query + "number = 'secret'")
			require.Contains(t, ann.Run("EXPLAIN "+query+"id = length(now()::text)"), "Get on cards")
			f.ConnectAs("bob").Run("EXPLAIN ANALYZE " + query + "true")
		}
	})
}

func TestGrantDoesNotExposeWhatWasRemovedBeforeIt(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER ann")
		historical, open := f.ConnectAs("ann"), f.ConnectAs("ann")
		historical.Run("SET tessel.read_timestamp = " + f.First.Run("SHOW tessel.last_commit_timestamp"))
		open.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		readCommitted := f.ConnectAs("ann")
		readCommitted.Run("BEGIN; SELECT 1")
		f.First.Run("ALTER TABLE accounts DROP balance; GRANT SELECT ON accounts TO ann")
		f.ConnectAs("ann").RequireResult("SELECT count(*) FROM accounts", "3")
		historical.RequireDenied(harness.ReadBalance)
		open.RequireDenied(harness.ReadBalance)
		readCommitted.RequireError(harness.ReadBalance, sqlerror.UndefinedColumn)
	})
}

func TestWriterWithoutSelectGetsConstantsAndConstraintNames(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE USER clerk; GRANT INSERT, UPDATE, DELETE ON accounts TO clerk")
		clerk := f.ConnectAs("clerk")
		_, err := clerk.Exec(t.Context(), "INSERT INTO accounts VALUES (1, 9)")
		var violation *pgconn.PgError
		require.ErrorAs(t, err, &violation)
		require.Equal(t, "public.accounts", violation.SchemaName+"."+violation.TableName)
		for _, write := range []string{"INSERT INTO accounts VALUES (9, 9)", "UPDATE accounts SET balance = 0", "DELETE FROM accounts"} {
			clerk.RequireDenied(write+" RETURNING 1, balance + 1", write+" RETURNING to_json(accounts)")
			clerk.Run(write + " RETURNING 1")
		}
	})
}
