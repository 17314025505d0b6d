package subscription_test

import (
	"fmt"
	"testing"

	"tessel/internal/sqlerror"
)

func TestRowsThatShareAKeyForAMomentStayApart(t *testing.T) {
	f := startFixture(t, "SELECT")
	f.target.Run(`CREATE TABLE rates (id int PRIMARY KEY, rate text); CREATE TABLE pairs (id int PRIMARY KEY, version int);
		CREATE TABLE halves (id int PRIMARY KEY, amount int)`)
	f.source.Run(`CREATE TABLE rates (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, rate text); ALTER TABLE rates REPLICA IDENTITY FULL;
		CREATE TABLE pairs (id int, version int, PRIMARY KEY (id, version)); INSERT INTO rates VALUES (1, NULL); INSERT INTO pairs VALUES (1, 1);
		CREATE TABLE halves (id int, amount int, half int GENERATED ALWAYS AS (amount / 2) STORED, PRIMARY KEY (id, half)); INSERT INTO halves VALUES (1, 2)`)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireNoRestart(func() {
		f.source.Run("INSERT INTO rates VALUES (1, ''); DELETE FROM rates WHERE rate IS NULL")
		f.source.Run("INSERT INTO rates VALUES (5, 'a'), (6, 'b'); UPDATE rates SET id = id + 1 WHERE id >= 5")
		f.source.Run("INSERT INTO pairs VALUES (1, 2); DELETE FROM pairs WHERE version = 1")
	}, "rates", "pairs")
	// The table here cannot hold the intermediate states of these transactions.
	for _, sql := range []string{
		"UPDATE rates SET id = 13 - id WHERE id > 5",
		"INSERT INTO rates VALUES (1, 'new'); TRUNCATE pairs; DELETE FROM rates WHERE rate = ''",
	} {
		f.source.Run(sql)
		f.requireRepair("already exists", "rates")
	}
	if f.source.Run("SELECT current_setting('server_version_num')::int < 180000") == "t" { // Later versions refuse the DELETE.
		f.source.Run("INSERT INTO halves VALUES (1, 4); DELETE FROM halves WHERE amount = 2")
		f.requireRepair("already exists", "(SELECT id, amount FROM halves) AS published")
	}
}

func TestMoveIntoARowFilterNeedsTheLargeValues(t *testing.T) {
	f := startFixture(t, "CREATE TABLE contracts (id int PRIMARY KEY, body text NOT NULL)")
	f.source.Run(`ALTER TABLE contracts ALTER body SET STORAGE EXTERNAL; CREATE PUBLICATION positive FOR TABLE contracts WHERE (id > 0);
		INSERT INTO contracts VALUES (-1, repeat('a', 5000)), (-2, repeat('b', 5000))`)
	f.target.Run(f.formatCreate("positive"))
	f.requireEqualTables()
	f.source.Run("UPDATE contracts SET id = 1 WHERE id = -1; ALTER TABLE contracts REPLICA IDENTITY FULL")
	f.requireRepair("REPLICA IDENTITY FULL", "contracts WHERE id > 0")
	f.source.Run("UPDATE contracts SET id = 2 WHERE id = -2")
	f.requireEqualTables("contracts")
}

func TestDomainsMatchByTheirBaseTypes(t *testing.T) {
	f := startFixture(t, `CREATE DOMAIN currency AS char(3); CREATE DOMAIN amount AS numeric(18, 2); CREATE TYPE side AS ENUM ('debit', 'credit');
		CREATE TABLE payments (reference text PRIMARY KEY, currency currency, amount amount, side side)`)
	f.target.Run("ALTER TABLE payments ADD fee real, ADD fees numeric(18, 2)[]")
	f.source.Run(`CREATE DOMAIN fee AS amount; ALTER TABLE payments ADD fee fee, ADD fees amount[];
		INSERT INTO payments VALUES (E'\uFEFFa', 'EUR', 1234567890123456.78, 'debit', 123456789.12, '{1.5}')`)
	f.target.RequireError(f.formatCreate("all_tables"), sqlerror.DatatypeMismatch)
	f.target.Run("ALTER TABLE payments DROP fee, DROP fees, ADD fee numeric, ADD fees numeric(18, 2)[]")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireNoRestart(func() {
		f.source.Run(`INSERT INTO payments SELECT E'\uFEFFb', currency, amount, side, fee, fees FROM payments; UPDATE payments SET amount = amount + 1`)
	}, "payments")
	f.source.Run("CREATE DOMAIN exact_amount AS numeric(20, 4); ALTER TABLE payments ALTER amount TYPE exact_amount; UPDATE payments SET amount = 0.0001")
	f.requireStop("numeric(18,2) here, and numeric(20,4) on the publisher")
}

func TestChangesThatClientsMayNotMakeAreApplied(t *testing.T) {
	f := startFixture(t, `CREATE TABLE documents (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, body text);
		CREATE TABLE accounts (id int PRIMARY KEY, revision int GENERATED ALWAYS AS IDENTITY)`)
	f.target.Run("CREATE TABLE logins (account_id int); ALTER TABLE logins ADD FOREIGN KEY (account_id) REFERENCES accounts NOT VALID")
	f.source.Run("ALTER TABLE documents ALTER body SET STORAGE EXTERNAL; INSERT INTO documents (body) VALUES (repeat('a', 5000)); INSERT INTO accounts VALUES (1)")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireNoRestart(func() { f.source.Run("UPDATE documents SET body = body; UPDATE accounts SET revision = DEFAULT") }, "documents", "accounts")
	f.requireNoRestart(func() { f.source.Run("UPDATE documents SET id = DEFAULT; TRUNCATE accounts") }, "documents", "accounts")
	// The subscription has run the same text.
	f.target.RequireError(`TRUNCATE "public"."accounts"`, sqlerror.FeatureNotSupported)
}

func TestUniqueKeysOutsideTheTableDefinitionAreRespected(t *testing.T) {
	f := startFixture(t, `CREATE TABLE events (id int PRIMARY KEY, code int) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT;
		CREATE UNIQUE INDEX ON events_all (code); CREATE TABLE notes (id int NOT NULL, body text); CREATE UNIQUE INDEX notes_id ON notes (id);
		CREATE TABLE seats (id int PRIMARY KEY, holder int NOT NULL)`)
	f.target.Run("ALTER TABLE notes ADD PRIMARY KEY USING INDEX notes_id")
	f.source.Run(`ALTER PUBLICATION all_tables SET (publish_via_partition_root); ALTER TABLE notes REPLICA IDENTITY FULL;
		CREATE UNIQUE INDEX seats_holder ON seats (holder); ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_holder;
		INSERT INTO events VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1, 'a'); INSERT INTO seats VALUES (1, 1), (2, 2)`)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireNoRestart(func() {
		f.source.Run(`UPDATE events SET code = NULL WHERE id = 1; UPDATE events SET code = 1 WHERE id = 2; UPDATE events SET code = 2 WHERE id = 1;
			UPDATE seats SET id = 0 WHERE holder = 1; UPDATE seats SET id = 1 WHERE holder = 2; UPDATE seats SET id = 2 WHERE holder = 1; UPDATE notes SET body = 'b'`)
	}, "events", "notes", "seats")
}

// Only the parent has the full identity, so its old rows have NULL outside the key.
func TestPartitionWithAnotherIdentityThanItsRoot(t *testing.T) {
	f := startFixture(t, "CREATE TABLE events (id int PRIMARY KEY, code int) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT")
	f.source.Run("ALTER PUBLICATION all_tables SET (publish_via_partition_root); ALTER TABLE events REPLICA IDENTITY FULL")
	f.target.Run(f.formatCreate("all_tables"))
	f.requireNoRestart(func() {
		f.source.Run("INSERT INTO events VALUES (1, 1), (2, 2); UPDATE events SET code = 3; UPDATE events SET id = 5 WHERE id = 1; DELETE FROM events WHERE id = 2")
	}, "events")
}

func TestUpdateFollowsANewTypeOfItsColumn(t *testing.T) {
	f := startFixture(t, "CREATE TABLE rates (id int PRIMARY KEY, rate real)")
	f.source.Run("INSERT INTO rates VALUES (1, 1)")
	f.target.Run(f.formatCreate("all_tables"))
	// Batches take the sessions in turn, so each soon has prepared the statement.
	for i := range 12 {
		f.requireEqualTables("rates")
		f.source.Run(fmt.Sprint("UPDATE rates SET rate = ", i))
	}
	f.requireEqualTables("rates")
	f.runOnBoth("ALTER TABLE rates ALTER rate TYPE float8")
	for i := range 3 {
		f.source.Run(fmt.Sprintf("UPDATE rates SET rate = %d.123456789012", i))
		f.requireEqualTables("rates")
	}
}
