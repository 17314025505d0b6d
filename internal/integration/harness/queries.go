package harness

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func (c Client) SelectSignal(function string) string {
	return fmt.Sprintf("SELECT %s(%d)", function, c.PgConn().PID())
}

const TransferSQL = "UPDATE accounts SET balance = balance - 1 WHERE id = 1; UPDATE accounts SET balance = balance + 1 WHERE id = 3"

const (
	CountUnfinished = "SELECT (SELECT count(*) FROM pg_index WHERE NOT indisvalid) + (SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND NOT convalidated)"
	ChangeItems     = "DELETE FROM items WHERE id < 100; UPDATE items SET code = -code WHERE id < 200; INSERT INTO items VALUES (1000, 0, 7)"
	SumCodes        = "SELECT count(*), sum(code) FROM items WHERE code > -1000"
)

// SendAndSleep sends sql and returns after delay. wait returns its error.
func (c Client) SendAndSleep(sql string, delay time.Duration) (wait func() error) {
	var group errgroup.Group
	group.Go(func() error {
		_, err := c.PgConn().Exec(context.Background(), sql).ReadAll()
		return err
	})
	time.Sleep(delay)
	return group.Wait
}

func (c Client) ShowLastCommitTS() uint64 {
	commitTS, err := strconv.ParseUint(c.Run("SHOW tessel.last_commit_timestamp"), 10, 64)
	require.NoError(c.T, err)
	return commitTS
}

const SumBalances = "SELECT sum(balance) FROM accounts"

const (
	CountTableLocks = "SELECT count(*) FROM tessel.locks WHERE key LIKE '/9/%' OR key IN ('table lock', 'schema change')"
	AddNote         = "ALTER TABLE accounts ADD note text"
	InsertAccount   = "INSERT INTO accounts (id, balance) VALUES (4, 4)"
)

const (
	ReadBalance   = "SELECT balance FROM accounts WHERE id = 1"
	DoubleBalance = "UPDATE accounts SET balance = balance * 2 WHERE id = 1"
	AddToBalance  = "UPDATE accounts SET balance = balance + 1 WHERE id = 1"
)
