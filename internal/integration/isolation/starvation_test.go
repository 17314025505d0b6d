package isolation_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
)

// runBesideWriters calls body while other clients run the statements of getSQL, none of which may fail. It returns their count.
func runBesideWriters(f harness.Fixture, getSQL func(index int64) string, body func()) (writeCount int64) {
	t := f.First.T
	f.Network.SetDelay(func(string, string) time.Duration { return time.Millisecond })
	f.First.Run("SET statement_timeout = '10s'")
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	var count atomic.Int64
	defer func() {
		isStopped.Store(true)
		writers.Wait()
		writeCount = count.Load()
	}()
	for range 4 {
		connection := f.Connect("gateway-2")
		writers.Go(func() {
			for !isStopped.Load() {
				_, err := connection.Exec(t.Context(), getSQL(count.Add(1)))
				assert.NoError(t, err)
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	body()
	return 0
}

func TestLargeUpdateCommitsBesideSmallOnes(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const rowCount = 2000
		f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i", rowCount))
		f.First.Run("CALL tessel.split_at('accounts', 1000)")
		// Each writer also adds a row, and updates a recent one, which earlier attempts of the large update have not seen.
		writeCount := runBesideWriters(f, func(index int64) string {
			return fmt.Sprintf(`UPDATE accounts SET balance = balance - 1 WHERE id = %d AND balance > 0; INSERT INTO accounts VALUES (%d, 0);
				UPDATE accounts SET balance = 0 WHERE id = %d`, 1+index*617%rowCount, -100-index, -95-index)
		}, func() {
			f.First.Run("UPDATE accounts SET balance = balance + (id > 0)::int; SELECT pg_sleep(0.3)")
		})
		f.First.RequireResult(harness.SumBalances, fmt.Sprint(101*rowCount-writeCount))
	})
}

func TestSlowTransactionCommitsOnAHotRow(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		writeCount := runBesideWriters(f, func(int64) string { return harness.AddToBalance }, func() {
			f.First.Run(harness.AddToBalance + " AND balance > 0; SELECT pg_sleep(1.5)")
			// The client has rows, so it must retry the transaction itself.
			for attemptCount := 1; ; attemptCount++ {
				err := pgx.BeginFunc(t.Context(), f.First, func(tx pgx.Tx) error {
					f.First.Run("DECLARE c CURSOR FOR " + harness.ReadBalance + " FOR UPDATE; FETCH c")
					time.Sleep(300 * time.Millisecond)
					_, err := tx.Exec(t.Context(), harness.SumBalances+"; "+harness.AddToBalance)
					return err
				})
				if err == nil {
					break
				}
				require.Equal(t, sqlerror.SerializationFailure, harness.GetCode(err))
				require.Less(t, attemptCount, 10)
			}
		})
		f.First.RequireResult(harness.ReadBalance, fmt.Sprint(102+writeCount))
	})
}

func TestWholeRepeatableReadTransactionCommitsBesideWritersOfAllItsRows(t *testing.T) {
	harness.RunOnCluster(t, func(_ *testing.T, f harness.Fixture) {
		const rowCount, roundCount = 3000, 5
		f.First.Run(fmt.Sprintf("INSERT INTO accounts SELECT i, 100 FROM generate_series(4, %d) i", rowCount))
		writeCount := runBesideWriters(f, func(index int64) string {
			return fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2, 3, %d)", 4+index*617%(rowCount-3))
		}, func() {
			for range roundCount {
				f.First.RequireResult(`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM pg_sleep(0.1) WHERE false; `+harness.AddToBalance+`;
					SELECT FROM accounts WHERE id = 2 AND pg_sleep(0.1) IS NULL FOR UPDATE;
					UPDATE accounts SET balance = balance + 1 WHERE id > 1 AND (SELECT pg_sleep(0.1) IS NOT NULL); COMMIT`, "COMMIT")
			}
		})
		f.First.RequireResult(harness.SumBalances, fmt.Sprint((100+roundCount)*rowCount+4*writeCount))
	})
}
