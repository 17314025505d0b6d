package isolation_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// The partition delays the statement's first request to a store, so that the transfer commits between its snapshot and its lock.
func TestLockByKeyBesideASubqueryReadsOneSnapshot(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE VIEW total AS " + harness.SumBalances)
		for _, sql := range []string{
			"SELECT (SELECT sum(balance) FROM accounts) FROM accounts WHERE id = 1 FOR UPDATE",
			"SELECT (SELECT sum(balance) FROM accounts) FROM accounts WHERE id = 1 FOR SHARE",
			"SELECT (SELECT sum FROM total) FROM accounts WHERE id = 1 FOR UPDATE",
			"WITH everything AS (SELECT * FROM accounts) SELECT (SELECT sum(balance) FROM everything) FROM accounts WHERE id = 1 FOR UPDATE",
		} {
			f.First.Run(sql)
			f.Network.Partition([]string{"gateway-1"}, []string{"store-1", "store-2", "store-3"})
			query := f.First.Send(sql)
			time.Sleep(100 * time.Millisecond)
			f.Second.Run(harness.TransferSQL)
			f.Network.Heal()
			require.Equal(t, "SELECT 1\n300", <-query, sql)
		}
	})
}

// The item gate waits for a row lock, so that the change commits between the statement's snapshot and its write by key.
func TestWriteByKeyBesideOtherPartsAppliesOnlyToARowOfTheSnapshot(t *testing.T) {
	const (
		gate       = "WITH gate AS (SELECT FROM accounts WHERE id = 1 FOR UPDATE), "
		insertItem = "INSERT INTO items VALUES (2, 5)"
		addToItem  = "UPDATE items SET amount = amount + 4 WHERE id = 1"
		deleteItem = "DELETE FROM items WHERE id = 1"
		reuseKey   = "INSERT INTO items VALUES (1, 7)"
	)
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, amount int); CREATE TABLE archive (id int, amount int)")
		third := harness.Client{Conn: f.Connect("gateway-1"), T: t}
		for _, test := range []struct {
			changes         []string
			write, expected string
		}{
			{[]string{insertItem}, "DELETE FROM items WHERE id = 2", "1|1\n2|5"},
			{[]string{insertItem}, "UPDATE items SET amount = 0 WHERE id = 2", "1|1\n2|5"},
			{[]string{insertItem}, "UPDATE items SET amount = amount + 1 WHERE id = 2", "1|1\n2|5"},
			{[]string{addToItem}, "UPDATE items SET amount = amount - 5 WHERE id = 1 AND amount >= 5", "1|5"},
			{[]string{addToItem}, "DELETE FROM items WHERE id = 1 AND amount = 5", "1|5"},
			{[]string{addToItem}, "DELETE FROM items WHERE id = 1 AND amount = 1", "1|5"},
			{[]string{addToItem}, "UPDATE items SET amount = amount * 2 WHERE id = 1", "1|10"},
			{[]string{addToItem}, "UPDATE items SET amount = amount + 1 WHERE id = 1", "1|6"},
			{[]string{deleteItem, reuseKey}, deleteItem, "1|7"},
			{[]string{deleteItem, reuseKey}, addToItem, "1|7"},
		} {
			for _, format := range []string{
				gate + "copied AS (INSERT INTO archive SELECT items.* FROM items, gate), changed AS (%s) INSERT INTO archive SELECT 0, 0 FROM gate",
				gate + "changed AS (%s) SELECT FROM gate",
			} {
				f.First.Run("DELETE FROM items; INSERT INTO items VALUES (1, 1)")
				f.First.Run("BEGIN; SELECT FROM accounts WHERE id = 1 FOR UPDATE")
				statement := f.Second.Send(fmt.Sprintf(format, test.write))
				require.Equal(t, harness.WaitingResult, statement.GetResult())
				for _, change := range test.changes {
					third.Run(change)
				}
				f.First.Run("COMMIT")
				require.Regexp(t, "^(INSERT 0|SELECT) 1", statement.GetResult(), test.write)
				require.Equal(t, test.expected, third.Run("SELECT * FROM items ORDER BY id"), "%s after %q", test.write, test.changes)
			}
		}
	})
}

func TestIncrementsBesideOtherPartsDoNotWaitForEachOther(t *testing.T) {
	const credit = "WITH credit AS (" + harness.AddToBalance + ") SELECT 1"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("BEGIN; " + credit)
		require.Equal(t, "SELECT 1\n1", f.Second.Send(credit).GetResult())
		f.First.RequireResult("COMMIT; "+harness.ReadBalance, "102")
	})
}

func pickString(random *rand.Rand, choices ...string) string {
	return choices[random.IntN(len(choices))]
}

// generateStatementByKey returns a statement that reads items in one part, and locks or writes one of its rows in another, where @ stands for the key column.
func generateStatementByKey(random *rand.Rand) string {
	condition := " WHERE @ = " + pickString(random, "1", "1", "2") + pickString(random, "", "", " AND amount >= 5", " AND amount = 1")
	if random.IntN(3) == 0 {
		return "WITH summary AS (SELECT sum(amount) FROM items) SELECT amount, " +
			pickString(random, "(TABLE summary)", "(SELECT sum(amount) FROM items)", "ARRAY(SELECT amount FROM items ORDER BY id)") +
			" FROM items" + condition + pickString(random, " FOR UPDATE", " FOR NO KEY UPDATE", " FOR SHARE")
	}
	write := pickString(random, "DELETE FROM items", "UPDATE items SET amount = amount + 1", "UPDATE items SET amount = amount - 5", "UPDATE items SET amount = amount * 2") +
		condition + pickString(random, "", " RETURNING amount")
	return fmt.Sprintf(pickString(random,
		"WITH copied AS (INSERT INTO archive TABLE items) %s",
		"WITH changed AS (%s) INSERT INTO archive TABLE items",
		"WITH changed AS (%s) SELECT sum(amount) FROM items",
		"WITH copied AS (INSERT INTO archive TABLE items RETURNING amount), changed AS (%s) SELECT sum(amount) FROM copied"), write)
}

// The reference is the same statement with a condition that takes no shortcut. The partition delays each after its snapshot.
func TestGeneratedStatementPartsByKeyEqualThoseWithAQuery(t *testing.T) {
	const statementCount = 40
	harness.RunInEachLayout(t, func(t *testing.T, f harness.Fixture, layout harness.Layout) {
		f.First.Run(layout.FormatCreateTable("items", "id int PRIMARY KEY, amount int", "id") + "; CREATE TABLE archive (id int, amount int)")
		runBesideChange := func(sql, change string) []string {
			f.First.Run("DELETE FROM items; DELETE FROM archive; INSERT INTO items VALUES (1, 1), (3, 20)")
			f.Network.Partition([]string{"gateway-1"}, []string{"store-1", "store-2", "store-3"})
			query := f.First.Send(sql)
			time.Sleep(100 * time.Millisecond)
			f.Second.Run(change)
			f.Network.Heal()
			return []string{<-query, f.First.Run("TABLE items ORDER BY id"), f.First.Run("TABLE archive ORDER BY id")}
		}
		random := rand.New(rand.NewPCG(1, uint64(len(layout))))
		for range statementCount {
			sql := generateStatementByKey(random)
			change := pickString(random, "UPDATE items SET amount = amount + 4 WHERE id = 1; UPDATE items SET amount = amount - 4 WHERE id = 3",
				"INSERT INTO items VALUES (2, 5)", "DELETE FROM items WHERE id = 1", "DELETE FROM items WHERE id = 1; COMMIT; INSERT INTO items VALUES (1, 7)")
			expected := runBesideChange(strings.ReplaceAll(sql, "@", "id + 0"), change)
			require.NotContains(t, expected[0], "error", sql)
			require.Equal(t, expected, runBesideChange(strings.ReplaceAll(sql, "@", "id"), change), "%s beside %s", sql, change)
		}
	})
}
