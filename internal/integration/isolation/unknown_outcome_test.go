package isolation_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
)

const insertAccountSQL, countAccountsSQL = "INSERT INTO accounts VALUES (4, 1)", "SELECT count(*) FROM accounts"

// runDelayedCommit sends sql through the first client, and calls interrupt while its commit command takes 1.8 s to reach the stores.
// After that, query must have the same result as later.
func runDelayedCommit(t *testing.T, sql, query string, interrupt func(f harness.Fixture, wait func() error)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run(harness.AccountsSchema)
		f.First.Run("SET tessel.commit_pause = '200ms'")
		time.Sleep(2 * time.Second) // The scheduler finishes its leader transfers.
		wait := f.First.SendAndSleep(sql, 150*time.Millisecond)
		delayEnd := time.Now().Add(time.Second)
		f.Network.SetDelay(func(source, destination string) time.Duration {
			if source == "gateway-1" && (strings.HasPrefix(destination, "store") || destination == "gateway-2") && time.Now().Before(delayEnd) {
				return 1800 * time.Millisecond
			}
			return 0
		})
		time.Sleep(100 * time.Millisecond)
		interrupt(f, wait)
		firstResult := f.Second.Run(query)
		time.Sleep(timeouts.OrphanedLockLimit)
		f.Second.RequireResult(query, firstResult)
	})
}

func disconnectFirst(f harness.Fixture, wait func() error) {
	require.NoError(f.First.T, f.First.PgConn().Conn().Close())
	require.Error(f.First.T, wait())
}

func TestReadRightAfterADisconnectIsFinal(t *testing.T) {
	if knownbug.ExpectFailure(t, "K1103", `actual  : "4"`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run(harness.AccountsSchema)
		f.First.Run("SET tessel.commit_pause = '200ms'")
		disconnectFirst(f, f.First.SendAndSleep(insertAccountSQL, 100*time.Millisecond))
		firstResult := f.Second.Run(countAccountsSQL)
		time.Sleep(timeouts.OrphanedLockLimit)
		f.Second.RequireResult(countAccountsSQL, firstResult)
	})
}

// K1003
func TestReadAfterAnInterruptedCommitIsFinal(t *testing.T) {
	interruptWith := func(function string) func(harness.Fixture, func() error) {
		return func(f harness.Fixture, wait func() error) {
			harness.Client{Conn: f.Connect("gateway-1"), T: f.First.T}.Run(f.First.SelectSignal(function))
			if err := wait(); err != nil {
				require.Contains(f.First.T, []sqlerror.Code{sqlerror.StatementCompletionUnknown, sqlerror.QueryCanceled, sqlerror.AdminShutdown}, harness.GetCode(err), err)
			}
		}
	}
	t.Run("cancel", func(t *testing.T) {
		runDelayedCommit(t, insertAccountSQL, countAccountsSQL, interruptWith("pg_cancel_backend"))
	})
	t.Run("termination", func(t *testing.T) {
		runDelayedCommit(t, insertAccountSQL, countAccountsSQL, interruptWith("pg_terminate_backend"))
	})
	t.Run("catalog", func(t *testing.T) {
		runDelayedCommit(t, "CREATE TABLE notes (id int PRIMARY KEY)", "SELECT count(*) FROM pg_class WHERE relname = 'notes'", interruptWith("pg_cancel_backend"))
	})
	t.Run("next holder of an advisory lock after a disconnect", func(t *testing.T) {
		runDelayedCommit(t, "BEGIN; SELECT pg_advisory_xact_lock(1); "+insertAccountSQL+"; COMMIT", countAccountsSQL, func(f harness.Fixture, wait func() error) {
			disconnectFirst(f, wait)
			f.Second.Run("SELECT pg_advisory_lock(1)")
		})
	})
	t.Run("end of the session after a disconnect", func(t *testing.T) {
		runDelayedCommit(t, insertAccountSQL, countAccountsSQL, func(f harness.Fixture, wait func() error) {
			disconnectFirst(f, wait)
			countSessions := fmt.Sprint("SELECT count(*) FROM pg_stat_activity WHERE pid = ", f.First.PgConn().PID())
			f.WaitUntil("the session has ended", func() bool { return f.Second.Run(countSessions) == "0" })
		})
	})
}

// K1315: a commit that was sent just before the outage may be applied with any timestamp up to its limit.
func TestReadAfterAnOutageOfMetaIsAboveEachEarlierLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 3, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }})
		f.First.Run(harness.AccountsSchema)
		f.First.Run(insertAccountSQL)
		limitTS := protocol.Timestamp(f.First.ShowLastCommitTS()).Add(timeouts.CommitCheckValidity)
		for _, name := range f.ListNames("meta") {
			f.Isolate(name)
		}
		offset.Store(int64(-time.Minute))
		time.Sleep(timeouts.MetaUnavailableTimeout)
		f.Network.Heal()
		f.Second.Run(countAccountsSQL)
		readTS, err := strconv.ParseUint(f.Second.Run("SHOW tessel.last_read_timestamp"), 10, 64)
		require.NoError(t, err)
		require.Greater(t, protocol.Timestamp(readTS), limitTS)
	})
}
