package ddl_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const (
	// openMigration cannot be rerun, so it commits only if no other change fails it.
	openMigration = "ALTER TABLE accounts ADD note text DEFAULT 'none'; SAVEPOINT a; ROLLBACK TO a"
	itemsSchema   = `CREATE TABLE items (id serial PRIMARY KEY, price int); INSERT INTO items (price) VALUES (1); CREATE SEQUENCE numbers;
		CREATE USER clerk; GRANT SELECT, INSERT ON items TO clerk`
)

func TestIdleHolderBlocksNoChangeOfOtherObjects(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
			f.First.Run(itemsSchema + "; CREATE TABLE fees (id int)")
			f.First.Run("BEGIN ISOLATION LEVEL " + isolation + "; " + openMigration + "; GRANT UPDATE ON accounts TO clerk")
			for _, change := range []string{
				"REVOKE INSERT ON items FROM clerk", "GRANT SELECT ON accounts TO PUBLIC", "ALTER USER clerk CONNECTION LIMIT 7", "SELECT setval('numbers', 50)",
				"CREATE TEMPORARY TABLE scratch AS TABLE items", "DROP TABLE scratch", "ALTER TABLE items ADD name text; UPDATE items SET name = 'pen'",
				"CREATE INDEX ON items (price)", "CREATE VIEW prices AS SELECT price FROM items",
			} {
				require.NotRegexp(t, "error|waits", f.Second.Send(change).GetResult(), change)
			}
			f.First.Run("ALTER TABLE fees ADD amount int; UPDATE accounts SET note = 'paid' WHERE id = 1; COMMIT")
			f.Second.RequireResult(`SELECT (SELECT note FROM accounts WHERE id = 1), name, nextval('numbers'), (SELECT rolconnlimit FROM pg_roles WHERE rolname = 'clerk'),
				has_table_privilege('clerk', 'items', 'INSERT'), has_table_privilege('clerk', 'items', 'SELECT'), has_table_privilege('clerk', 'accounts', 'UPDATE') FROM items`,
				"paid|pen|51|7|f|t|t")
			f.Second.Run(`DROP TABLE items, fees CASCADE; DROP SEQUENCE numbers; REVOKE ALL ON accounts FROM clerk, PUBLIC; DROP USER clerk; ALTER TABLE accounts DROP note`)
		}
	})
}

func TestIdleHolderBlocksNoPolicyOfAnotherTable(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const countPartitions = "SELECT count(*) FROM pg_inherits WHERE inhparent = '%s'::regclass"
		for _, name := range []string{"locked", "events"} {
			f.First.Run("CREATE TABLE " + name + " (at timestamptz PRIMARY KEY) PARTITION BY RANGE (at) WITH (partition_interval = '1 minute')")
		}
		time.Sleep(3 * time.Second)
		initialCount := f.Second.Run(fmt.Sprintf(countPartitions, "events"))
		f.First.Run("BEGIN; ALTER TABLE locked ADD note text; " + openMigration)
		time.Sleep(63 * time.Second)
		require.NotEqual(t, initialCount, f.Second.Run(fmt.Sprintf(countPartitions, "events")))
		f.Second.RequireResult(fmt.Sprintf(countPartitions, "locked"), initialCount)
		f.First.Run("COMMIT")
	})
}

func TestChangeWaitsForTheHolderThatItWouldFail(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(itemsSchema + "; CREATE SCHEMA archive; CREATE TYPE mood AS ENUM ('calm'); CREATE USER keeper")
		for i, test := range []struct{ held, change, expected string }{
			{"ALTER TABLE accounts ADD fee int", "ALTER TABLE accounts RENAME fee TO charge", "ALTER TABLE"},
			{"ALTER TABLE accounts DROP charge", "CREATE VIEW charges AS SELECT charge FROM accounts", "error 42703"},
			{"ALTER TABLE accounts ADD number int; ALTER TABLE accounts ALTER number SET DEFAULT nextval('numbers')", "DROP SEQUENCE numbers", "error 2BP01"},
			{"ALTER TABLE accounts ADD mood mood", "DROP TYPE mood", "error 2BP01"},
			{"CREATE TABLE archive.notes (id int)", "DROP SCHEMA archive", "error 2BP01"},
			{"CREATE INDEX taken ON accounts (balance)", "CREATE TABLE taken (id int)", "error 42P07"},
			{"ALTER TABLE accounts OWNER TO keeper", "DROP USER keeper", "error 2BP01"},
			{"GRANT UPDATE ON items TO clerk", "REVOKE INSERT ON items FROM clerk", "REVOKE"},
			{"SELECT count(*) FROM items", "TRUNCATE items", "TRUNCATE TABLE"},
			{"INSERT INTO items (price) VALUES (-1)", "ALTER TABLE items ADD CHECK (price > 0)", "error 23514"},
		} {
			// The transaction becomes a holder before or after the statement.
			format := []string{"BEGIN; LOCK accounts; %s", "BEGIN; %s; LOCK accounts"}[i%2]
			f.First.Run(fmt.Sprintf(format, test.held) + "; SAVEPOINT a; ROLLBACK TO a")
			f.Second.Run("BEGIN; CREATE TEMPORARY TABLE scratch (id int) ON COMMIT DROP; SAVEPOINT a; ROLLBACK TO a")
			waiter := f.Second.Send(test.change)
			time.Sleep(2 * time.Second)
			f.First.RequireResult(fmt.Sprintf("SELECT pg_blocking_pids(%d)", f.Second.PgConn().PID()), fmt.Sprintf("{%d}", f.First.PgConn().PID()))
			f.First.RequireResult("COMMIT", "COMMIT")
			require.Equal(t, test.expected, waiter.GetResult(), test.change)
			f.Second.Run("COMMIT")
		}
	})
}

func TestHolderBlocksNoUseOfAnEqualNameInAnotherSchema(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const objects = "CREATE TYPE state AS ENUM ('open'); CREATE TABLE orders (id serial PRIMARY KEY)"
		const migration = `DROP TABLE orders; CREATE TABLE orders (id serial PRIMARY KEY, state state DEFAULT 'open'::state);
			ALTER TYPE state ADD VALUE '%s'; SAVEPOINT a; ROLLBACK TO a`
		f.First.Run(objects + "; CREATE SCHEMA tenant_1; SET search_path = tenant_1; " + objects)
		f.Second.Run("CREATE SCHEMA tenant_10; SET search_path = tenant_10; " + objects)
		for i, schemas := range [][2]string{{"tenant_1", "tenant_10"}, {"tenant_10", "tenant_1"}, {"public", "tenant_1"}, {"tenant_1", "public"}} {
			sql := fmt.Sprintf(migration, fmt.Sprint("label_", i))
			f.First.Run("SET search_path = " + schemas[0] + "; BEGIN; " + sql)
			require.Equal(t, "COMMIT", f.Second.Send("SET search_path = "+schemas[1]+"; BEGIN; "+sql+"; COMMIT").GetResult(), schemas)
			f.First.RequireResult("COMMIT", "COMMIT")
		}
		f.First.Run("BEGIN; LOCK public.accounts; CREATE VIEW next_id AS SELECT nextval('orders_id_seq')")
		require.Equal(t, "waits", f.Second.Send("DROP SEQUENCE tenant_1.orders_id_seq CASCADE").GetResult())
		f.First.Run("ROLLBACK")
	})
}

func TestHoldersThatNeedEachOthersTablesDeadlock(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(itemsSchema)
		f.First.Run("BEGIN; LOCK accounts")
		f.Second.Run("BEGIN; LOCK items")
		first, second := f.First.Send("DELETE FROM items"), f.Second.Send("DELETE FROM accounts")
		require.Equal(t, []string{"DELETE 1", "error 40P01"}, []string{<-first, <-second})
	})
}

// Definition locks only make changes wait, so the commits must be correct without them.
func TestChangeThatHasWrittenALockedTableDoesNotCommit(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(itemsSchema)
		for _, change := range []string{"CREATE TEMPORARY TABLE scratch (id int)", "LOCK accounts"} {
			f.First.Run("BEGIN; INSERT INTO items (price) VALUES (-1); " + change + "; SAVEPOINT a; ROLLBACK TO a")
			f.RunPastRowLocks("BEGIN; ALTER TABLE items ADD CHECK (price > 0); SAVEPOINT a; ROLLBACK TO a")
			f.DropRowLocks()
			f.First.RequireError("COMMIT", sqlerror.SerializationFailure)
			f.Second.Run("COMMIT; ALTER TABLE items DROP CONSTRAINT items_price_check")
		}
	})
}

func TestConcurrentChangesOfDifferentObjectsNeverConflict(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.Network.SetDelay(func(_, _ string) time.Duration { return time.Millisecond })
		var jobs errgroup.Group
		for i := range 4 {
			connection := harness.Client{Conn: f.Connect(fmt.Sprint("gateway-", i%2+1)), T: t}
			connection.Run(fmt.Sprintf("CREATE TABLE table%d (id int)", i))
			jobs.Go(func() (err error) {
				for step := 0; step < 5 && err == nil; step++ {
					change := []string{"CREATE TEMPORARY TABLE scratch%d_%d (id int)", "ALTER TABLE table%d ADD column%d int"}[i/2]
					err = connection.SendAndSleep("BEGIN; SAVEPOINT a; ROLLBACK TO a; "+fmt.Sprintf(change, i, step)+"; COMMIT", 0)()
				}
				return err
			})
		}
		require.NoError(t, jobs.Wait())
	})
}

func TestHolderExcludesAllChangesWhileAGatewayMayBeOlder(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		silent := f.AddGateway()
		f.Connect(silent)
		f.Pause(silent)
		f.First.Run("BEGIN; " + openMigration)
		f.Resume(silent)
		require.Equal(t, "CREATE TABLE", f.RunBesideLockHolder("CREATE TABLE fees (id int)"))
	})
}
