package gateway_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func (c client) sendMessages(parts ...any) {
	frontend := c.PgConn().Frontend()
	for _, message := range listMessages(parts...) {
		frontend.Send(message)
	}
	require.NoError(c.t, frontend.Flush())
}

func TestFatalErrorFollowsTheResultOfACommit(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.sendMessages("BEGIN", addToBalance, "COMMIT", addToBalance)
		_, err := f.first.PgConn().Conn().Write(binary.BigEndian.AppendUint32([]byte{'B'}, 1<<30))
		require.NoError(t, err)
		var responses []string
		for {
			message, err := f.first.PgConn().Frontend().Receive()
			if err != nil {
				break
			}
			if response := describeMessage(message); !strings.HasPrefix(response, "*pgproto3") {
				responses = append(responses, response)
			}
		}
		require.Equal(t, []string{"BEGIN", "UPDATE 1", "COMMIT", "error 54000"}, responses)
		f.second.requireResult(readBalance, "101")
	})
}

func TestDisconnectBehindPipelinedInputCancelsTheStatement(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		const countSleeping = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(60)'"
		padding := newQuery("SELECT 1" + strings.Repeat(" ", 1<<20+16<<10))
		// A client that stays connected gets all results.
		f.first.sendMessages(newQuery("SELECT pg_sleep(2)"), padding)
		require.Equal(t, []string{"", "SELECT 1", "1", "SELECT 1"}, append(f.first.listResponses(), f.first.listResponses()...))

		f.second.sendMessages(newQuery("SELECT pg_sleep(60)"), padding)
		time.Sleep(time.Second)
		f.first.requireResult(countSleeping, "1")
		require.NoError(t, f.second.PgConn().Conn().Close())
		time.Sleep(time.Second)
		f.first.requireResult(countSleeping, "0")
	})
}

func TestSessionThatSendsDataIsNotIdle(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("SET idle_in_transaction_session_timeout = '1s'; BEGIN")
		f.first.sendMessages(newQuery("COPY accounts FROM STDIN"), &pgproto3.CopyData{Data: []byte("4\t4\n")})
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"COPY 1"}, f.first.listResponses(&pgproto3.CopyDone{}))

		encoded, err := newQuery(sumBalances).Encode(nil)
		require.NoError(t, err)
		for part := range slices.Chunk(encoded, 8) {
			time.Sleep(600 * time.Millisecond)
			_, err := f.first.PgConn().Conn().Write(part)
			require.NoError(t, err)
		}
		require.Equal(t, []string{"304", "SELECT 1"}, f.first.listResponses())
		requireFatalError(t, f.first, sqlerror.IdleInTransactionSessionTimeout)
	})
}

func TestTimeoutFailsAStalledCopyAtItsNextMessage(t *testing.T) {
	runOnCluster(t, func(t *testing.T, f fixture) {
		f.first.run("SET statement_timeout = '1s'")
		f.first.sendMessages(newQuery("COPY accounts FROM STDIN"), &pgproto3.CopyData{Data: []byte("4\t4\n")})
		time.Sleep(2 * time.Second)
		require.Equal(t, []string{"error 57014"}, f.first.listResponses(&pgproto3.CopyDone{}))
		f.first.requireResult(sumBalances, "300")
	})
}
