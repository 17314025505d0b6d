package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// In these statements, TOP is the top table of wallets, and STORED the one that has the row with the ID 1.

// pausedTransactions have the parts before and after the transaction of another session.
var pausedTransactions = [][2]string{
	{"SELECT set_config('test.balance', balance::text, true) FROM TOP WHERE id = 1", "UPDATE STORED SET balance = current_setting('test.balance')::int + 1 WHERE id = 1"},
	{"SELECT set_config('test.balance', balance::text, true) FROM STORED WHERE id = 1", "UPDATE TOP SET balance = current_setting('test.balance')::int + 1 WHERE id = 1"},
	{"INSERT INTO archive SELECT id, balance FROM TOP", "TRUNCATE TOP"},
	{"INSERT INTO archive SELECT id, balance FROM TOP", "DROP TABLE TOP"},
	{"INSERT INTO archive SELECT id, balance FROM STORED", "TRUNCATE TOP"},
	{"CREATE TABLE rest PARTITION OF TOP DEFAULT; INSERT INTO TOP VALUES (15, 1)", "SELECT"},
	{"CREATE TABLE later PARTITION OF TOP FOR VALUES FROM (20) TO (30); INSERT INTO TOP VALUES (25, 1)", "SELECT"},
	{"INSERT INTO TOP VALUES (3, 7)", "UPDATE TOP SET balance = balance + 1"},
}

var interveningChanges = []string{
	"ALTER TABLE TOP ALTER balance TYPE bigint USING balance * 100",
	"LOCK TABLE TOP; UPDATE TOP SET balance = balance * 100",
	"LOCK TABLE STORED; UPDATE STORED SET balance = balance * 100",
	"TRUNCATE STORED; INSERT INTO TOP VALUES (1, 500)",
	"CREATE TABLE added PARTITION OF TOP FOR VALUES FROM (10) TO (20)",
	"ALTER TABLE TOP ATTACH PARTITION loaded FOR VALUES FROM (10) TO (20)",
	"ALTER TABLE TOP DETACH PARTITION STORED; CREATE TABLE added PARTITION OF TOP FOR VALUES FROM (0) TO (10); INSERT INTO TOP VALUES (1, 500)",
}

// A transaction pauses after its first part, which its client has seen, while a schema change commits.
func TestPausedTransactionBesideASchemaChangeHasASerialResult(t *testing.T) {
	const (
		others = "CREATE TABLE archive (id int, balance int); CREATE TABLE loaded (id int PRIMARY KEY, balance int); INSERT INTO loaded VALUES (11, 3);"
		reset  = "DROP TABLE IF EXISTS wallets, wallets_0, archive, loaded;" + others + "CREATE TABLE wallets (id int PRIMARY KEY, balance int)"
		fill   = "; INSERT INTO wallets VALUES (1, 5)"
	)
	for storedName, schema := range map[string]string{
		"wallets":   reset + fill,
		"wallets_0": reset + "PARTITION BY RANGE (id); CREATE TABLE wallets_0 PARTITION OF wallets FOR VALUES FROM (0) TO (10)" + fill,
	} {
		replacer := strings.NewReplacer("TOP", "wallets", "STORED", storedName)
		for _, parts := range pausedTransactions {
			t.Run(replacer.Replace(parts[0]+";"+parts[1]), func(t *testing.T) {
				harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
					for _, change := range interveningChanges {
						requireSerialPause(f, schema, replacer.Replace(parts[0]), replacer.Replace(parts[1]), replacer.Replace(change))
					}
				})
			})
		}
	}
}

// requireSerialPause runs change between two parts of a transaction, unless one of the two fails by itself.
func requireSerialPause(f harness.Fixture, schema, firstPart, secondPart, change string) {
	t, paused := f.First.T, firstPart+";"+secondPart
	changeAlone := runSeriallyIn(f.First, schema, change)
	if changeAlone == "" || runSeriallyIn(f.First, schema, paused) == "" {
		return
	}
	serialResults := []string{runSeriallyIn(f.First, schema, paused, change), runSeriallyIn(f.First, schema, change, paused)}
	for _, isolation := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		f.First.Run(schema)
		f.First.Run("BEGIN ISOLATION LEVEL " + isolation + ";" + firstPart)
		f.Second.Run(change)
		err := f.First.SendAndSleep(secondPart+"; COMMIT", 0)()
		f.First.Run("ROLLBACK")
		if err == nil {
			require.Contains(t, serialResults, dumpTables(f.First), "beside %q at %s", change, isolation)
			continue
		}
		require.Equal(t, changeAlone, dumpTables(f.First), "beside %q at %s", change, isolation)
		require.True(t, harness.GetCode(err) == sqlerror.SerializationFailure || serialResults[1] == "", "beside %q at %s: %v", change, isolation, err)
	}
}
