package catalog

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// BuildHeartbeatInterval is the time between two heartbeats of a build.
const BuildHeartbeatInterval = 5 * time.Second

// SendBuildHeartbeats records, from delay on and until ctx ends, that a build of a committed definition runs on the table with storageID.
func (c *Catalog) SendBuildHeartbeats(ctx context.Context, storageID keys.TableID, delay time.Duration) {
	for ; timeutil.Sleep(ctx, delay); delay = BuildHeartbeatInterval {
		err := c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
			return writeValue(transaction, newSystemKey(buildHeartbeatsTableID, storageID), transaction.ReadTS())
		})
		if err != nil && ctx.Err() == nil {
			c.logger.Debug("cannot record the heartbeat of a build", "storage_id", storageID, "error", err)
		}
	}
}

// ReadBuildHeartbeat returns the timestamp of the last heartbeat on the table with storageID, or 0.
func (c *Catalog) ReadBuildHeartbeat(ctx context.Context, storageID keys.TableID) (heartbeatTS protocol.Timestamp, err error) {
	err = c.transactions.RunTransaction(ctx, func(reader *txn.Transaction) error {
		return readValue(ctx, reader, newSystemKey(buildHeartbeatsTableID, storageID), &heartbeatTS)
	})
	return heartbeatTS, err
}
