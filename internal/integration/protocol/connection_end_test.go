package protocol_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestFatalErrorFollowsTheResultOfACommit(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.SendMessages("BEGIN", harness.AddToBalance, "COMMIT", harness.AddToBalance)
		_, err := f.First.PgConn().Conn().Write(binary.BigEndian.AppendUint32([]byte{'B'}, 1<<30))
		require.NoError(t, err)
		var responses []string
		for {
			message, err := f.First.PgConn().Frontend().Receive()
			if err != nil {
				break
			}
			if response := harness.DescribeMessage(message); !strings.HasPrefix(response, "*pgproto3") {
				responses = append(responses, response)
			}
		}
		require.Equal(t, []string{"BEGIN", "UPDATE 1", "COMMIT", "error 54000"}, responses)
		f.Second.RequireResult(harness.ReadBalance, "101")
	})
}

func TestDisconnectBehindPipelinedInputCancelsTheStatement(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const countSleeping = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(60)'"
		padding := harness.NewQuery("SELECT 1" + strings.Repeat(" ", 1<<20+16<<10))
		// A client that stays connected gets all results.
		f.First.SendMessages(harness.NewQuery("SELECT pg_sleep(2)"), padding)
		require.Equal(t, []string{"", "SELECT 1", "1", "SELECT 1"}, append(f.First.ListResponses(), f.First.ListResponses()...))

		f.Second.SendMessages(harness.NewQuery("SELECT pg_sleep(60)"), padding)
		time.Sleep(time.Second)
		f.First.RequireResult(countSleeping, "1")
		require.NoError(t, f.Second.PgConn().Conn().Close())
		time.Sleep(time.Second)
		f.First.RequireResult(countSleeping, "0")
	})
}

func TestSessionThatSendsDataIsNotIdle(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SET idle_in_transaction_session_timeout = '1s'; BEGIN")
		f.First.SendMessages(harness.NewQuery("COPY accounts FROM STDIN"), &pgproto3.CopyData{Data: []byte("4\t4\n")})
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"COPY 1"}, f.First.ListResponses(&pgproto3.CopyDone{}))

		encoded, err := harness.NewQuery(harness.SumBalances).Encode(nil)
		require.NoError(t, err)
		for part := range slices.Chunk(encoded, 8) {
			time.Sleep(600 * time.Millisecond)
			_, err := f.First.PgConn().Conn().Write(part)
			require.NoError(t, err)
		}
		require.Equal(t, []string{"304", "SELECT 1"}, f.First.ListResponses())
		requireFatalError(t, f.First, sqlerror.IdleInTransactionSessionTimeout)
	})
}

func TestForgottenTransactionsEndByDefault(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 1})
		const countOpen = "SELECT count(*) FROM pg_stat_activity WHERE xact_start IS NOT NULL AND pid <> pg_backend_pid()"
		connect := func() harness.Client { return harness.Client{Conn: f.Connect("gateway-1"), T: t} }
		f.First.Run("CREATE TABLE numbers AS SELECT 1 AS n")
		connect().Run("BEGIN; TABLE numbers")
		connect().PgConn().Exec(t.Context(), "SELECT repeat('x', 1000) FROM numbers, generate_series(1, 100000)") // The client reads no row.
		connect().SendMessages(harness.NewExecution("TABLE numbers"), &pgproto3.Flush{})

		time.Sleep(time.Second)
		f.Stop("gateway-2")
		f.Crash("store-1") // An hour of their heartbeats would take long.
		f.Crash("meta-1")
		time.Sleep(time.Hour - 30*time.Second)
		f.Restart("meta-1")
		f.Restart("store-1")
		time.Sleep(20 * time.Second)
		f.First.RequireResult(countOpen, "3")
		time.Sleep(time.Minute)
		f.First.RequireResult(countOpen, "0")
	})
}

func TestTimeoutFailsAStalledCopyAtItsNextMessage(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SET statement_timeout = '1s'")
		f.First.SendMessages(harness.NewQuery("COPY accounts FROM STDIN"), &pgproto3.CopyData{Data: []byte("4\t4\n")})
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"error 57014"}, f.First.ListResponses(&pgproto3.CopyDone{}))
		f.First.RequireResult(harness.SumBalances, "300")
	})
}
