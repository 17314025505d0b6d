package ledger

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"tessel/internal/workload/client"
)

const retentionInterval = 2 * time.Second

// getSummaryEntryTime returns the created_at of the entry that sums up the deleted entries of an
// account. It precedes every transfer, and so every value of parameters.Since.
func (d Dataset) getSummaryEntryTime() time.Time {
	return d.EndTime.Add(-historyDuration - time.Second)
}

// runRetention deletes the oldest transfers at the configured rate, until stop is closed.
func (r *runner) runRetention(ctx context.Context, stop <-chan struct{}, pool *client.Pool) {
	batchSize := int64(min(math.Ceil(r.options.DeleteRate*retentionInterval.Seconds()), maxRowCount))
	ticker := time.NewTicker(retentionInterval)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		var deletedCount int64
		err := withConnection(ctx, pool, func(ctx context.Context, conn *pgxpool.Conn) error {
			return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) (err error) {
				deletedCount, err = deleteOldestTransfers(ctx, tx, batchSize)
				return err
			})
		})
		r.recorder.recordRetention(deletedCount, err)
	}
}

// deleteOldestTransfers deletes up to batchSize loaded transfers with their entries, and adds the
// amounts to the summary entries, so that every account still reconciles. It returns the number of transfers.
func deleteOldestTransfers(ctx context.Context, tx pgx.Tx, batchSize int64) (int64, error) {
	d, err := readDataset(ctx, tx)
	if d.ExpiryTime != 0 {
		return 0, errors.New("a partitioned ledger expires by dropping partitions, and takes no delete rate")
	}
	transferCount := min(batchSize, d.TransferCount-d.DeletedCount)
	if err != nil || transferCount == 0 {
		return 0, err
	}
	firstTime := time.UnixMicro(d.getTransferTime(d.DeletedCount + 1))
	lastTime := time.UnixMicro(d.getTransferTime(d.DeletedCount + transferCount))
	batch := &pgx.Batch{}
	batch.Queue(`INSERT INTO entries
		SELECT account_id, $3::timestamptz, 0, sum(amount), currency FROM entries
		WHERE created_at BETWEEN $1 AND $2 GROUP BY account_id, currency
		ON CONFLICT (account_id, created_at, transfer_id) DO UPDATE SET amount = entries.amount + excluded.amount`,
		firstTime, lastTime, d.getSummaryEntryTime())
	batch.Queue("DELETE FROM entries WHERE created_at BETWEEN $1 AND $2", firstTime, lastTime)
	batch.Queue("DELETE FROM transfers WHERE created_at BETWEEN $1 AND $2", firstTime, lastTime)
	batch.Queue("UPDATE ledger_dataset SET deleted_count = $1", d.DeletedCount+transferCount)
	return transferCount, tx.SendBatch(ctx, batch).Close()
}
