package isolation_test

import (
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

func TestClientRetriesOfOneRowCommitInTurn(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const clientCount, commitCount, maxAttemptCount = 16, 4, 4
		f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
		addOne := func(tx pgx.Tx) error {
			var balance int64
			if err := tx.QueryRow(t.Context(), "SELECT balance FROM accounts WHERE id = $1", 1).Scan(&balance); err != nil {
				return err
			}
			_, err := tx.Exec(t.Context(), "UPDATE accounts SET balance = $1 WHERE id = 1", balance+1)
			return err
		}
		var clients sync.WaitGroup
		for i := range clientCount {
			connection := f.Connect(f.ListNames("gateway")[i%2])
			clients.Go(func() {
				for range commitCount {
					attemptCount := 0
					for isDone := false; !isDone; attemptCount++ {
						err := pgx.BeginTxFunc(t.Context(), connection, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, addOne)
						isDone = err == nil || !assert.Equal(t, sqlerror.SerializationFailure, harness.GetCode(err))
					}
					assert.LessOrEqual(t, attemptCount, maxAttemptCount)
				}
			})
		}
		clients.Wait()
		f.First.RequireResult("SELECT balance FROM accounts WHERE id = 1", "164")
	})
}

func TestReadAfterASerializationFailureWaitsForNoRowLock(t *testing.T) {
	for _, mode := range []string{"ISOLATION LEVEL READ COMMITTED", "ISOLATION LEVEL REPEATABLE READ READ ONLY"} {
		t.Run(mode, func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				f.First.Run("BEGIN ISOLATION LEVEL REPEATABLE READ")
				f.First.Run(harness.ReadBalance)
				f.Second.Run(harness.AddToBalance)
				f.First.RequireError("UPDATE accounts SET balance = 0 WHERE id = 1", sqlerror.SerializationFailure)
				f.First.Run("ROLLBACK; BEGIN " + mode)
				f.Second.Run("BEGIN; " + harness.ReadBalance + " FOR UPDATE")
				startTime := time.Now()
				f.First.RequireResult(harness.ReadBalance, "101")
				assert.Zero(t, time.Since(startTime))
			})
		})
	}
}
