package isolation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// drawWrite returns a statement on few keys, with amounts near the limits of the columns.
func drawWrite(random *rand.Rand) string {
	id, amount := random.IntN(5), (random.IntN(13)-6)*1000
	switch random.IntN(12) {
	case 0, 1:
		return fmt.Sprintf("INSERT INTO items VALUES (%d, %d, %d, 0, 0)", id, random.IntN(8), random.IntN(8)-1)
	case 2:
		return fmt.Sprintf("INSERT INTO items VALUES (%d, NULL, 0, 9000, 0), (%d, 7, %d, NULL, 0)", id, random.IntN(8), random.IntN(3)-1)
	case 3:
		return fmt.Sprintf("UPDATE items SET small = small - %d, amount = amount + %d WHERE id = %d", random.IntN(3)*15000, amount, id)
	case 4:
		return fmt.Sprintf("UPDATE items SET amount = amount + 0.005 WHERE id = %d", id)
	case 5:
		return drawOtherStatement(random, id)
	default:
		return fmt.Sprintf("UPDATE items SET amount = amount + %d WHERE id = %d", amount, id)
	}
}

func drawOtherStatement(random *rand.Rand, id int) string {
	formats := []string{
		"DELETE FROM items WHERE id = %d", "SELECT 1 / amount FROM items WHERE id = %d", "UPDATE items SET code = code + 1 WHERE id >= %d",
		"INSERT INTO items VALUES (%d, NULL, 0, 0, 0) ON CONFLICT DO NOTHING", "UPDATE items SET amount = amount + NULL WHERE id = %d",
	}
	return fmt.Sprintf(formats[random.IntN(len(formats))], id)
}

// REPEATABLE READ with one statement at a time takes no shortcut: it reads each row, and defers no check.
func TestShortcutsOfGeneratedTransactionsMatchPlainExecution(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(`CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, tag int CHECK (tag >= 0), amount numeric(6, 2), small smallint);
			CREATE INDEX ON items (tag)`)
		sendEach := func(statements []string) (responses []string) {
			for _, statement := range statements {
				if responses = append(responses, f.First.ListResponses(harness.NewQuery(statement))...); strings.HasPrefix(responses[len(responses)-1], "error") {
					break
				}
			}
			return responses
		}
		sendString := func(statements []string) []string {
			return f.First.ListResponses(harness.NewQuery(strings.Join(statements, "; ")))
		}
		sendPipeline := func(statements []string) []string {
			var messages harness.MessageList
			for _, statement := range statements {
				messages = append(messages, harness.NewExecution(statement)...)
			}
			return f.First.ListResponses(messages, &pgproto3.Sync{})
		}
		run := func(send func([]string) []string, begin string, statements []string) []string {
			f.First.Run("DELETE FROM items; INSERT INTO items VALUES (0, 0, 0, 9000, 0), (1, 1, 0, -9000, 0), (2, 2, 0, 0, 0)")
			time.Sleep(10 * time.Millisecond) // The locks of that commit are resolved, so they cause no conflict.
			responses := send(slices.Concat([]string{begin}, statements, []string{"COMMIT"}))
			return append(responses, f.First.Run("ROLLBACK; SELECT * FROM items ORDER BY id"))
		}
		random := rand.New(rand.NewPCG(1, 2))
		for range 200 {
			statements := make([]string, 1+random.IntN(5))
			for i := range statements {
				statements[i] = drawWrite(random)
			}
			expected := run(sendEach, "BEGIN ISOLATION LEVEL REPEATABLE READ", statements)
			for i, send := range []func([]string) []string{sendEach, sendString, sendString, sendPipeline} {
				require.Equal(t, expected, run(send, "BEGIN", statements), "method %d: %s", i, strings.Join(statements, "; "))
			}
		}
	})
}

func TestNothingRunsAfterInsertOfDuplicateKey(t *testing.T) {
	const duplicate, violation = "INSERT INTO accounts VALUES (1, 999); ", "error 23505 accounts_pkey"
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("PREPARE get_balance AS " + harness.ReadBalance)
		for _, following := range []string{
			"DEALLOCATE get_balance", "SELECT repeat('x', 300000)", "SELECT 1 / (balance - 999) FROM accounts", "COPY accounts TO STDOUT",
		} {
			require.Equal(t, []string{violation}, f.First.ListResponses(harness.NewQuery(duplicate+following)), following)
		}
		f.First.Run("EXECUTE get_balance; BEGIN; INSERT INTO accounts VALUES (4, 1); SAVEPOINT s")
		require.Equal(t, []string{violation}, f.First.ListResponses(harness.NewQuery(duplicate+"COMMIT")))
		f.First.RequireResult("ROLLBACK TO s; COMMIT; "+harness.SumBalances, "301")
	})
}

func TestScriptBeyondTheRerunLimitChecksItsRows(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		responses := f.First.ListResponses(harness.NewQuery("UPDATE accounts SET balance = balance + 1 WHERE id = 9; " + strings.Repeat(harness.AddToBalance+"; ", 10_001)))
		require.Equal(t, "UPDATE 0", responses[0])
		f.First.RequireResult(harness.ReadBalance, "10101")
	})
}

func TestOwnIncrementsApplyInTheirOrder(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const add = "UPDATE items SET amount = amount + %d WHERE id = %d; "
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, amount numeric(6, 2)); INSERT INTO items VALUES (1, 9000), (2, -9000)")
		f.First.Run(fmt.Sprintf(add+add, -5000, 1, 4000, 1))
		f.First.RequireError(fmt.Sprintf(add+add, -5000, 2, 5000, 2), sqlerror.NumericValueOutOfRange)
		f.First.RequireResult("SELECT amount FROM items ORDER BY id", "8000.00\n-9000.00")
	})
}

func TestIncrementStaysWithinTheDigitsOfNumeric(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE items (id int PRIMARY KEY, amount numeric); INSERT INTO items VALUES (1, repeat('9', 131072)::numeric)")
		f.First.RequireError("UPDATE items SET amount = amount + 1 WHERE id = 1", sqlerror.NumericValueOutOfRange)
	})
}

func TestDeposedLeaderDoesNotAnswerExistenceCheck(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		regionID := f.First.Run("SELECT region_id FROM tessel.regions WHERE table_name = 'accounts'")
		f.First.Run("CALL tessel.transfer_leader(" + regionID + ", 'store-1')")
		f.First.Run(harness.AddToBalance)
		time.Sleep(time.Second)
		f.Network.Partition([]string{"store-1"}, []string{"store-2", "store-3", "meta-1", "gateway-2"})
		f.Second.Run("DELETE FROM accounts WHERE id = 1")
		require.Equal(t, "UPDATE 0", f.First.Run("BEGIN; "+harness.AddToBalance))
	})
}
