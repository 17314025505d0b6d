package harness

import (
	"context"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// SettleTime is the virtual time in which a statement that waits for no lock ends, a deadlock's victim included.
const SettleTime = time.Second

// PendingQuery is a query whose result the test has not read yet.
type PendingQuery chan string

// Send starts a simple query without waiting. Its result is its last command tag and that statement's rows, or its SQLSTATE.
func (c Client) Send(sql string) PendingQuery {
	pending := make(PendingQuery, 1)
	go func() {
		results, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
		if err != nil {
			pending <- "error " + string(GetCode(err))
			return
		}
		lines := []string{results[len(results)-1].CommandTag.String()}
		for _, row := range results[len(results)-1].Rows {
			lines = append(lines, formatRow(row))
		}
		pending <- strings.Join(lines, "\n")
	}()
	return pending
}

const WaitingResult = "waits"

// GetResult returns WaitingResult if the query is still running after SettleTime.
func (p PendingQuery) GetResult() string {
	select {
	case result := <-p:
		return result
	case <-time.After(SettleTime):
		return WaitingResult
	}
}

// DropRowLocks makes the stores forget all row locks, as a failure of their leaders would.
func (f Fixture) DropRowLocks() {
	t := f.First.T
	for locks, err := range f.Transactions.IterateRowLocks(t.Context()) {
		require.NoError(t, err)
		for i, lock := range locks {
			if i > 0 && lock.Owner.Id == locks[i-1].Owner.Id {
				continue
			}
			for _, store := range f.Router.ListHealthyStores() {
				_, err := routing.Call(t.Context(), store, protocol.StoreApplyRowLockNotice, &protocol.RowLockNotice{OwnerId: lock.Owner.Id, IsFinished: true})
				require.NoError(t, err)
			}
		}
	}
}

// RunPastRowLocks runs sql on the second gateway after DropRowLocks.
func (f Fixture) RunPastRowLocks(sql string) {
	f.First.T.Helper()
	f.DropRowLocks()
	f.Second.Run(sql)
}

// RunBesideLockHolder requires that sql waits on the second gateway until the first has committed, and returns its result.
func (f Fixture) RunBesideLockHolder(sql string) string {
	f.First.T.Helper()
	waiter := f.Second.Send(sql)
	require.Equal(f.First.T, WaitingResult, waiter.GetResult(), sql)
	f.First.RequireResult("COMMIT", "COMMIT")
	return waiter.GetResult()
}
