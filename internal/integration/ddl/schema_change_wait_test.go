package ddl_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

func TestFailingMoveDoesNotDelaySchemaChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(harness.AccountsSchema)
		stores, regions := f.ListNames("store"), f.ListRegions()
		f.Network.Partition([]string{f.AddStore()}, stores)
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var move sync.WaitGroup
		defer move.Wait()
		defer cancel()
		move.Go(func() { assert.NoError(t, f.Meta.MoveRegion(ctx, regions[len(regions)-1].ID)) })
		time.Sleep(2 * time.Second)

		startTime := time.Now()
		f.First.Run("CREATE INDEX ON accounts (balance)")
		require.Less(t, time.Since(startTime), time.Second)
		require.Len(t, f.ListRegions(), len(regions)+1)
		f.Network.Heal()
		move.Wait()
	})
}

func TestSlowSplitDoesNotUseUpStatementTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isBlocking atomic.Bool
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, WrapDialed: testcluster.DropFrames(func(frame transport.Frame) bool {
			return isBlocking.Load() && protocol.AllocateRegionIDs.FindRequests(frame) != nil
		})})
		f.First.Run(harness.AccountsSchema)
		regionCount := len(f.ListRegions())
		isBlocking.Store(true)
		f.First.Run("SET statement_timeout = '2s'")
		f.First.Run("CREATE UNIQUE INDEX ON accounts (balance, id)")
		require.Len(t, f.ListRegions(), regionCount, "the split was not blocked")
	})
}

func TestSchemaChangeDoesNotWaitForLocksOfDecidedTransaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.First.Run(harness.AccountsSchema)
		f.First.Run("CALL tessel.split_at('accounts', 2)")
		f.First.Run("SET tessel.commit_fault = abandon_after_primary")
		f.Second.Run("SET statement_timeout = '1s'")
		for _, change := range []string{"ALTER TABLE accounts ADD note text", "CREATE INDEX balances ON accounts (balance)", "DROP INDEX balances"} {
			f.First.Run(harness.TransferSQL)
			require.NotEqual(t, "0", f.Second.Run("SELECT count(*) FROM tessel.locks"))
			f.Second.Run(change)
		}
		f.Second.RequireResult("SELECT balance FROM accounts ORDER BY id", "97\n100\n103")
	})
}
