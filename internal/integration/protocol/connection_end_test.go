package protocol_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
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

func TestTimeoutFailsAStalledCopyAtItsNextMessage(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("SET statement_timeout = '1s'")
		f.First.SendMessages(harness.NewQuery("COPY accounts FROM STDIN"), &pgproto3.CopyData{Data: []byte("4\t4\n")})
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"error 57014"}, f.First.ListResponses(&pgproto3.CopyDone{}))
		f.First.RequireResult(harness.SumBalances, "300")
	})
}
