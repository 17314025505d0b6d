package subscription_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

const (
	referringSchema = `CREATE TABLE accounts (id int PRIMARY KEY, balance int);
		CREATE TABLE payments (id int PRIMARY KEY, account_id int CONSTRAINT payer REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE) PARTITION BY RANGE (id);
		CREATE TABLE payments_0 PARTITION OF payments FOR VALUES FROM (0) TO (100)`
	firstPayments = "INSERT INTO accounts VALUES (1, 0), (2, 0); INSERT INTO payments VALUES (1, 1), (2, 2)"
	isValidSQL    = "SELECT bool_or(convalidated) FROM pg_constraint WHERE conname = 'payer' AND conrelid IN ('payments'::regclass, 'payments_0'::regclass)"
)

func TestForeignKeyStaysValidOnlyWhileThePublisherEnforcesIt(t *testing.T) {
	const both, viaRoot = "accounts, payments", " WITH (publish_via_partition_root)"
	const writes = "UPDATE accounts SET balance = 1; INSERT INTO accounts VALUES (3, 0); INSERT INTO payments VALUES (3, 3); "
	const removals = "UPDATE accounts SET id = 4 WHERE id = 3; DELETE FROM accounts WHERE id = 2; TRUNCATE accounts CASCADE"
	f := startFixture(t, "SELECT")
	// The key is valid after harmlessSQL, and NOT VALID after violatingSQL unless that is empty.
	for _, test := range []struct{ name, publication, options, harmlessSQL, violatingSQL string }{
		{"root", both + viaRoot, "", writes + removals, ""},
		{"partitions", both, "", writes + removals, ""},
		{"dropped on the publisher", both + viaRoot, "", writes, "ALTER TABLE payments DROP CONSTRAINT payer; INSERT INTO payments VALUES (9, 9)"},
		{"archive", both + " WITH (publish = 'insert, update')", "", writes + "DELETE FROM accounts WHERE id = 2", "DELETE FROM payments; UPDATE accounts SET id = 9 WHERE id = 1"},
		{"accepted tables", both + viaRoot, " WITH (copy_data = false)", "INSERT INTO accounts VALUES (3, 0)", "INSERT INTO payments VALUES (9, 1)"},
		{"delete of the parent alone", "accounts", "", writes, "DELETE FROM accounts"},
		{"truncation of the parent alone", "accounts", "", writes, "TRUNCATE accounts CASCADE"},
		{"copy of the child alone", "payments", "", "", "SELECT"},
		{"copy of a filtered parent", "accounts WHERE (id = 1), payments" + viaRoot, "", "", "SELECT"},
	} {
		t.Log(test.name)
		f.runOnBoth(referringSchema)
		f.target.Run("CREATE TABLE payments_1 PARTITION OF payments FOR VALUES FROM (100) TO (200)")
		f.source.Run(firstPayments + "; CREATE PUBLICATION ledger FOR TABLE " + test.publication)
		f.target.Run(f.formatCreate("ledger") + test.options)
		for _, step := range []struct{ sql, isValid string }{{test.harmlessSQL, "t"}, {test.violatingSQL, "f"}} {
			if step.sql != "" {
				require.Empty(t, f.waitUntilApplied())
				f.source.Run(step.sql)
				require.Empty(t, f.waitUntilApplied())
				require.Equal(t, step.isValid, f.target.Run(isValidSQL), test.name)
			}
		}
		if test.violatingSQL == "" {
			f.target.RequireResult("SELECT count(*) FROM pg_constraint WHERE NOT convalidated", "0")
		}
		f.target.Run("DROP SUBSCRIPTION follower")
		f.source.Run("DROP PUBLICATION ledger")
		f.runOnBoth("DROP TABLE payments, accounts")
	}
}

func TestAcceptanceOfEqualTablesKeepsAForeignKeyValid(t *testing.T) {
	f := startFixture(t, referringSchema)
	f.source.Run(firstPayments)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables()
	f.runOnBoth("CREATE TABLE payments_1 PARTITION OF payments FOR VALUES FROM (100) TO (200)")
	f.source.Run("INSERT INTO payments VALUES (100, 1)")
	f.requireStop("has added table")
	f.target.Run("ALTER SUBSCRIPTION follower REFRESH PUBLICATION WITH (copy_data = false)")
	f.source.Run("INSERT INTO payments VALUES (101, 2); DELETE FROM accounts WHERE id = 1")
	f.requireEqualTables("payments", "accounts")
	f.target.RequireResult("SELECT count(*) FROM pg_constraint WHERE NOT convalidated", "0")
}

func TestForeignKeyCoversRowsThatClientsWriteIntoSubscribedTables(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1065", "a valid foreign key has an orphan") {
		return
	}
	f := startFixture(t, referringSchema)
	f.source.Run(firstPayments)
	f.target.Run(f.formatCreate("all_tables"))
	f.requireEqualTables()
	f.target.Run("INSERT INTO payments VALUES (9, 1)")
	f.source.Run("DELETE FROM accounts")
	if f.waitUntilApplied() == "" && f.target.Run(isValidSQL) == "t" {
		require.Equal(t, "0", f.target.Run("SELECT count(*) FROM payments"), "a valid foreign key has an orphan")
	}
}
