package timetravel_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestRetentionChangesOnARunningCluster(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 3, StoreCount: 3, Retention: harness.ShortRetention})
		f.First.Run(harness.AccountsSchema)
		readAtPresent := func() string {
			return "SET tessel.read_timestamp = '" + f.First.Run("SELECT now()") + "'; " + harness.ListAccounts
		}
		collected := readAtPresent()
		time.Sleep(harness.CollectionTime)
		for _, interval := range []string{"1s", "-1 hour", "2 years"} {
			f.First.RequireError("CALL tessel.set_retention('"+interval+"')", sqlerror.InvalidParameterValue)
		}
		f.First.Run("CALL tessel.set_retention('1 hour')")
		kept := readAtPresent()
		f.First.Run("UPDATE accounts SET balance = 0")
		for _, name := range []string{"meta-1", "meta-2", "meta-3"} {
			f.Crash(name)
			f.Restart(name)
			time.Sleep(harness.CollectionTime)
		}
		f.First.RequireResult("SELECT retention, now() - oldest_read_time BETWEEN '45s' AND '1 minute' FROM tessel.retention", "01:00:00|t")
		f.Second.RequireError(collected, sqlerror.SnapshotTooOld)
		f.Second.RequireResult(kept, harness.InitialRows)

		f.First.Run("CALL tessel.set_retention('0')")
		f.First.RequireResult("SELECT retention, now() - oldest_read_time < '5s' FROM tessel.retention", "00:00:02|t")
		time.Sleep(time.Minute + harness.CollectionTime)
		f.Second.RequireError(harness.ListAccounts, sqlerror.SnapshotTooOld)
	})
}

func TestStatementWritesRowsThatItReadsAtAPastTime(t *testing.T) {
	harness.RunWithShortRetention(t, func(t *testing.T, f harness.Fixture) {
		c := f.First
		usePast := "SET LOCAL tessel.source_timestamp = '" + c.Run("SELECT now()") + "'; "
		c.Run("UPDATE accounts SET balance = 0; DELETE FROM accounts WHERE id = 2; INSERT INTO accounts (id, balance) VALUES (4, 4)")
		c.Run(usePast + "INSERT INTO accounts SELECT * FROM accounts ON CONFLICT (id) DO UPDATE SET balance = excluded.balance")
		c.RequireResult(harness.ListAccounts, harness.InitialRows+"\n4|4")
		c.Run("DROP TABLE accounts")
		c.Run(usePast + "CREATE TABLE accounts AS TABLE accounts")
		c.RequireResult(harness.ListAccounts, harness.InitialRows)

		const copyRows = "INSERT INTO accounts TABLE accounts"
		c.RequireError("SET LOCAL tessel.source_timestamp = '2999-01-01'; "+copyRows, sqlerror.InvalidParameterValue)
		c.RequireError(usePast+"SET LOCAL tessel.source_snapshot = 'close'; "+copyRows, sqlerror.InvalidParameterValue)
		time.Sleep(harness.CollectionTime)
		c.RequireError(usePast+copyRows, sqlerror.SnapshotTooOld)
	})
}
