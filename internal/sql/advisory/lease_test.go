package advisory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sql/advisory"
	"tessel/internal/testcluster"
	"tessel/internal/timeouts"
	"tessel/internal/txn/txntest"
)

func TestCommitFailsBeforeARenewalHasFoundTheLoss(t *testing.T) {
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		ctx, request := f.T.Context(), advisory.Request{Lock: advisory.Lock{Key: advisory.Key{Value: 1}, Mode: advisory.Exclusive}, IsTry: true}
		client := advisory.NewClient(f.Transactions)
		defer client.Close()
		acquireLock := func(processID uint32) *advisory.Holder {
			holder := client.NewHolder(processID, func(error) {})
			isGranted, err := holder.Acquire(ctx, f.Begin(f.Transactions), request)
			require.NoError(f.T, err)
			require.True(f.T, isGranted)
			return holder
		}
		stalled := acquireLock(1)
		defer stalled.Close()
		stalled.StopRenewals()
		require.NoError(f.T, stalled.CheckCommit(ctx, f.GetTimestamp()))
		time.Sleep(timeouts.AdvisoryLockLease + time.Second)
		defer acquireLock(2).Close()
		require.ErrorIs(f.T, stalled.CheckCommit(ctx, f.GetTimestamp()), advisory.ErrLost)
	})
}
