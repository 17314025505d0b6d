package harness

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/timeutil"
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

// DropRowLocks makes the stores forget all row locks, as the end of their leases would, and returns the IDs of their owners.
// The next leader of a region learns its locks again.
func (f Fixture) DropRowLocks() (ownerIDs []uint64) {
	for locks, err := range f.Transactions.IterateRowLocks(f.First.T.Context()) {
		require.NoError(f.First.T, err)
		for _, lock := range locks {
			ownerIDs = append(ownerIDs, lock.Owner.Id)
		}
	}
	ownerIDs = slices.Compact(ownerIDs)
	f.endRowLockLeases(ownerIDs)
	return ownerIDs
}

func (f Fixture) endRowLockLeases(ownerIDs []uint64) {
	for _, id := range ownerIDs {
		for _, store := range f.Router.ListHealthyStores() {
			_, err := routing.Call(f.First.T.Context(), store, protocol.StoreApplyRowLockNotice, &protocol.RowLockNotice{OwnerId: id, IsFinished: true})
			assert.NoError(f.First.T, err)
		}
	}
}

// RunPastRowLocks runs sql on the second gateway after DropRowLocks. It drops the locks again while sql waits, because placement may move their leaders.
func (f Fixture) RunPastRowLocks(sql string) {
	f.First.T.Helper()
	ownerIDs := f.DropRowLocks()
	ctx, cancel := context.WithCancel(f.First.T.Context())
	var dropper sync.WaitGroup
	defer dropper.Wait()
	defer cancel()
	dropper.Go(func() {
		for timeutil.Sleep(ctx, SettleTime/10) {
			f.endRowLockLeases(ownerIDs)
		}
	})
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
