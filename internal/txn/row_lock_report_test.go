package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/txn"
	"tessel/internal/txn/txntest"
)

func TestPageOfAReportCollectsOnlyItsOwnLocks(t *testing.T) {
	const lockCount, pageLockCount = 100_000, 16 << 10
	txntest.Run(t, testcluster.Options{}, func(f *txntest.Fixture) {
		holder, rowKeys := f.Begin(f.Transactions), make([]keys.Key, lockCount)
		defer holder.Close()
		for i := range rowKeys {
			rowKeys[i] = txntest.EncodeKey(i)
		}
		_, err := holder.LockRows(f.T.Context(), rowKeys, txn.LockOptions{Mode: protocol.RowLockExclusive})
		require.NoError(f.T, err)
		recovery := &protocol.RowLockRecovery{
			StoreId: uint64(f.FindRegionWithLeader(rowKeys[0]).Leader), Regions: []*protocol.LedSpan{{Span: protocol.NewSpan(keys.FullSpan())}},
		}
		var reportedKeys []keys.Key
		for isLast := false; !isLast; {
			page := f.Transactions.ReportRowLocks(recovery)
			require.Len(f.T, page.Reports, 1)
			require.Less(f.T, cap(page.Reports[0].Keys), 2*pageLockCount)
			reportedKeys = append(reportedKeys, page.Reports[0].Keys...)
			recovery.StartKey, isLast = page.NextKey, page.NextKey == nil
		}
		require.Equal(f.T, rowKeys, reportedKeys)
	})
}
