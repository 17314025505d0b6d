package gateway_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

func TestFailingMoveDoesNotDelaySchemaChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1})
		f.first.run(accountsSchema)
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
		f.first.run("CREATE INDEX ON accounts (balance)")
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
		f := startFixture(t, testcluster.Options{MetaCount: 1, WrapDialed: testcluster.DropFrames(func(frame transport.Frame) bool {
			return isBlocking.Load() && protocol.AllocateRegionIDs.FindRequests(frame) != nil
		})})
		f.first.run(accountsSchema)
		regionCount := len(f.ListRegions())
		isBlocking.Store(true)
		f.first.run("SET statement_timeout = '2s'")
		f.first.run("CREATE UNIQUE INDEX ON accounts (balance, id)")
		require.Len(t, f.ListRegions(), regionCount, "the split was not blocked")
	})
}

func TestSchemaChangeDoesNotWaitForLocksOfDecidedTransaction(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, testcluster.Options{MetaCount: 1, AllowsCommitFaults: true})
		f.first.run(accountsSchema)
		f.first.run("CALL tessel.split_at('accounts', 2)")
		f.first.run("SET tessel.commit_fault = abandon_after_primary")
		f.second.run("SET statement_timeout = '1s'")
		for _, change := range []string{"ALTER TABLE accounts ADD note text", "CREATE INDEX balances ON accounts (balance)", "DROP INDEX balances"} {
			f.first.run(transferSQL)
			require.NotEqual(t, "0", f.second.run("SELECT count(*) FROM tessel.locks"))
			f.second.run(change)
		}
		f.second.requireResult("SELECT balance FROM accounts ORDER BY id", "97\n100\n103")
	})
}
