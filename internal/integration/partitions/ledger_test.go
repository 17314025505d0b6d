package partitions_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tessel/internal/integration/harness"
	"tessel/internal/testcluster"
	"tessel/internal/workload/ledger"
)

// The workload needs real sockets, so this test runs on the wall clock. It asserts only that no answer is wrong.
func TestLedgerChecksItsAnswersWhilePartitionsExpire(t *testing.T) {
	t.Parallel()
	f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
	urls := []string{f.ServeOnLoopback("gateway-2")}
	dataset := ledger.Dataset{Seed: 7, MerchantCount: 20, AccountCount: 200, TransferCount: 3000, EndTime: time.Now().Truncate(time.Second)}
	_, err := ledger.Load(t.Context(), ledger.LoadOptions{URLs: urls, Dataset: dataset, ConnectionCount: 2, PartitionInterval: 2 * time.Second, Progress: io.Discard})
	require.NoError(t, err)
	setRetention := func(retention string) {
		f.First.Run("ALTER TABLE transfers SET (partition_retention = '" + retention + "'); ALTER TABLE entries SET (partition_retention = '" + retention + "')")
	}
	// runUntil runs the workload from setRetention until a query of the table transfers returns true.
	runUntil := func(retention, condition string) (report *ledger.Report) {
		stop := make(chan struct{})
		var run errgroup.Group
		run.Go(func() (err error) {
			report, err = ledger.Run(t.Context(), ledger.RunOptions{
				URLs: urls, Stop: stop, WriteRate: 20, QueryRate: 20, WriteConnectionCount: 4, QueryConnectionCount: 4, Progress: io.Discard,
			})
			return err
		})
		setRetention(retention)
		f.WaitUntil(condition, func() bool { return f.First.Run("SELECT "+condition+" FROM transfers") == "t" })
		close(stop)
		require.NoError(t, run.Wait())
		return report
	}
	first := runUntil("20 days", "min(transfer_id) > 800 AND max(transfer_id) > 3000")

	f.First.Run("UPDATE accounts SET balance = balance - 1 WHERE account_id = 200; UPDATE accounts SET balance = balance + 1 WHERE account_id = 4")
	require.ErrorIs(t, ledger.Verify(t.Context(), urls, first, 1), ledger.ErrWrongAnswer)

	second := runUntil("1 s", "min(transfer_id) > 3000 AND min(transfer_id) % (1::bigint << 32) > 20 AND count(DISTINCT transfer_id >> 32) = 1")
	require.Positive(t, second.VerifiedAnswerCount)
	require.Less(t, second.VerifiedAnswerCount, first.VerifiedAnswerCount)
}
