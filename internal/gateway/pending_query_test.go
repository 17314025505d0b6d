package gateway_test

import (
	"context"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/routing"
)

// settleTime is the virtual time in which a statement that waits for no lock ends, a deadlock's victim included.
const settleTime = time.Second

// pendingQuery is a query whose result the test has not read yet.
type pendingQuery chan string

// send starts a simple query without waiting. Its result is its last command tag and that statement's rows, or its SQLSTATE.
func (c client) send(sql string) pendingQuery {
	pending := make(pendingQuery, 1)
	go func() {
		results, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
		if err != nil {
			pending <- "error " + string(getCode(err))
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

const waitingResult = "waits"

// getResult returns waitingResult if the query is still running after settleTime.
func (p pendingQuery) getResult() string {
	select {
	case result := <-p:
		return result
	case <-time.After(settleTime):
		return waitingResult
	}
}

// dropRowLocks makes the stores forget all row locks, as a failure of their leaders would.
func (f fixture) dropRowLocks() {
	t := f.first.t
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

// runPastRowLocks runs sql on the second gateway after dropRowLocks.
func (f fixture) runPastRowLocks(sql string) {
	f.first.t.Helper()
	f.dropRowLocks()
	f.second.run(sql)
}

// runBesideLockHolder requires that sql waits on the second gateway until the first has committed, and returns its result.
func (f fixture) runBesideLockHolder(sql string) string {
	f.first.t.Helper()
	waiter := f.second.send(sql)
	require.Equal(f.first.t, waitingResult, waiter.getResult(), sql)
	f.first.requireResult("COMMIT", "COMMIT")
	return waiter.getResult()
}
