package backup_test

import (
	"fmt"
	"testing"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

const paymentsSchema = `CREATE TYPE status AS ENUM ('open', 'paid'); CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
	CREATE SCHEMA billing; CREATE SEQUENCE billing.tickets START 500;
	CREATE TABLE merchants (id int PRIMARY KEY);
	CREATE TABLE payments (id serial PRIMARY KEY, merchant_id int REFERENCES merchants, state status DEFAULT 'open'::status, amount cents,
		ticket bigint DEFAULT nextval('billing.tickets'), origin regclass DEFAULT 'merchants');
	CREATE INDEX payments_open ON payments (amount) WHERE state = 'open';
	CREATE TABLE billing.events (id bigint GENERATED ALWAYS AS IDENTITY, day int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
	CREATE TABLE billing.early PARTITION OF billing.events FOR VALUES FROM (0) TO (10);
	CREATE TABLE billing.late PARTITION OF billing.events FOR VALUES FROM (10) TO (20);
	CREATE INDEX ON billing.events (id);
	CREATE VIEW totals AS SELECT sum(amount) FROM payments;
	CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON payments TO ann`

func formatRestore(options string) string {
	return fmt.Sprintf("CALL tessel.restore_backup('%s', '', '', '', %s)", harness.BackupPath, options)
}

func startPaymentsCluster(t *testing.T, volume *harness.BackupVolume) harness.Fixture {
	f := volume.StartCluster(t, 3)
	f.First.Run(paymentsSchema)
	f.First.Run(`INSERT INTO merchants VALUES (1); INSERT INTO payments (merchant_id, amount) VALUES (1, 10), (1, 20);
		INSERT INTO billing.events (day) VALUES (1), (11)`)
	f.First.Run(harness.CreateBackup)
	return f
}

func TestRestoreOfTablesBesideTheLiveOnes(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		f := startPaymentsCluster(t, volume)
		c := f.First
		c.Run("ALTER TYPE status ADD VALUE 'void'")
		c.Run("UPDATE payments SET amount = 0, state = 'void'")
		c.Run(formatRestore(`tables => 'payments, billing.events', into_schema => 'before'`))

		c.RequireResult("SELECT table_name FROM information_schema.tables WHERE table_schema = 'before' ORDER BY 1", "early\nevents\nlate\npayments")
		c.RequireResult("SELECT id, state, amount, origin::text FROM before.payments WHERE state = 'open' AND amount > 0 ORDER BY id", "1|open|10|merchants\n2|open|20|merchants")
		c.Run("UPDATE payments p SET amount = b.amount, state = b.state FROM before.payments b WHERE b.id = p.id")
		c.RequireResult("TABLE totals", "30")

		// The copy has its own serial, shares the other sequence, and has no foreign key to a table that was not selected.
		c.Run("SELECT setval('payments_id_seq', 100000)")
		c.RequireResult("INSERT INTO before.payments (merchant_id) VALUES (7) RETURNING id BETWEEN 3 AND 1000, ticket = currval('billing.tickets')", "t|t")
		c.RequireError("INSERT INTO before.payments (amount) VALUES (-1)", sqlerror.CheckViolation)
		c.RequireResult("INSERT INTO before.events (day) VALUES (12) RETURNING id = currval('before.events_id_seq')", "t")
		c.RequireResult("SELECT count(*) FROM before.late", "2")
		ann := f.ConnectAs("ann")
		ann.RequireError("TABLE before.payments", sqlerror.InsufficientPrivilege)
		c.Run("GRANT USAGE ON SCHEMA before TO ann")
		ann.RequireResult("SELECT count(*) FROM before.payments", "3")

		c.RequireError(formatRestore(`tables => 'payments', into_schema => 'before'`), sqlerror.DuplicateTable)
		c.Run("DROP SCHEMA before CASCADE")
		c.RequireResult("INSERT INTO payments (amount) VALUES (1) RETURNING id", "100001")

		c.Run(formatRestore(`into_schema => '"All"'`))
		c.RequireError(`INSERT INTO "All".payments (merchant_id) VALUES (7)`, sqlerror.ForeignKeyViolation)
		c.Run(formatRestore(`tables => 'billing.late', into_schema => 'single'`))
		c.RequireResult("INSERT INTO single.late OVERRIDING SYSTEM VALUE VALUES (9, 99); SELECT day FROM single.late ORDER BY 1", "11\n99")
	})
}

func TestRestoreOfTablesAddsWhatTheyUse(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		startPaymentsCluster(t, volume)
		c := volume.StartCluster(t, 1).First
		for options, code := range map[string]sqlerror.Code{
			"tables => 'missing'": sqlerror.UndefinedTable, "tables => 'totals'": sqlerror.UndefinedTable, "tables => ','": sqlerror.InvalidName,
			"tables => 'a.b.c'": sqlerror.InvalidName, "into_schema => 'pg_x'": sqlerror.ReservedName, "into_schema => 'a b'": sqlerror.InvalidName,
			"other => 'a'": sqlerror.UndefinedFunction, "tables => 'payments', tables => 'payments'": sqlerror.SyntaxError,
		} {
			c.RequireError(formatRestore(options), code)
		}
		c.Run("CREATE TYPE status AS ENUM ('paid', 'open')")
		c.RequireError(formatRestore("tables => 'payments'"), sqlerror.DuplicateObject)
		c.Run("DROP TYPE status")

		c.Run(formatRestore("tables => 'payments'"))
		c.RequireResult("SELECT table_name FROM information_schema.tables WHERE table_schema IN ('public', 'billing')", "payments")
		c.RequireResult("SELECT count(*) FROM pg_roles WHERE rolname = 'ann'", "0")
		c.RequireResult("INSERT INTO payments (amount, origin) VALUES (5, NULL) RETURNING id > 2, ticket > 501, state", "t|t|open")
		c.RequireResult("SELECT sum(amount) FROM payments", "35")
		c.RequireResult("SELECT count(*) FROM pg_tables WHERE tablename = 'payments' AND tableowner = 'tessel'", "1")
	})
}

func TestRowOfRestoredPartitionMovesToASiblingWithItsHiddenKey(t *testing.T) {
	harness.RunWithVolume(t, func(t *testing.T, volume *harness.BackupVolume) {
		const createParent = "CREATE TABLE events (day int, note text) PARTITION BY RANGE (day); CREATE INDEX ON events (note);"
		source, target := volume.StartCluster(t, 1).First, volume.StartCluster(t, 1).First
		source.Run(createParent + "CREATE TABLE events_old PARTITION OF events FOR VALUES FROM (0) TO (10); INSERT INTO events VALUES (1, 'old')")
		source.Run(harness.CreateBackup)
		target.Run(createParent + "CREATE TABLE events_new PARTITION OF events FOR VALUES FROM (10) TO (20); INSERT INTO events VALUES (11, 'new')")
		target.Run(formatCall("restore_backup", "tables => 'events_old'"))
		target.Run("ALTER TABLE events ATTACH PARTITION events_old FOR VALUES FROM (0) TO (10)")
		target.Run("UPDATE events SET day = 12 WHERE note = 'old'")
		target.RequireResult("SELECT * FROM events_new ORDER BY day", "11|new\n12|old")
		target.Run("CALL tessel.verify_replicas(false)")
	})
}
