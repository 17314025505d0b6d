package session

import (
	"context"
	"time"

	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// buildPollInterval separates the looks at the gateway's cached catalog, which send no request.
const buildPollInterval = 20 * time.Millisecond

// waitForBuild precedes the rerun after a dml.BuildingArbiterError. It returns once the index with indexID is valid or gone.
// The build may need a lock that the session keeps, so with one it fails after timeouts.ConflictRetryTimeout.
func (s *Session) waitForBuild(ctx context.Context, indexID keys.TableID, keepsRowLocks bool, timeoutErr error) error {
	defer s.tableLocks.SuspendWriter()()
	isBuilding := func(snapshot *catalog.Snapshot) bool {
		table := snapshot.MapKeyPrefixes()[indexID]
		return table != nil && table.FindIndex(indexID).Index.IsBuilding
	}
	keepsLocks := keepsRowLocks || s.advisoryLocks.HasLocks()
	var previous *catalog.Snapshot
	for startTime := time.Now(); ; {
		current, err := s.engine.config.Catalog.GetCurrentSnapshot(ctx)
		switch waitTime := time.Since(startTime); {
		case err != nil || current != previous && !isBuilding(current):
			return err
		case s.settings.LockTimeout > 0 && waitTime >= s.settings.LockTimeout:
			return txn.ErrLockTimeout
		case s.tableLocks.IsHolder(), keepsLocks && waitTime >= timeouts.ConflictRetryTimeout:
			return timeoutErr
		case !timeutil.Sleep(ctx, buildPollInterval):
			return ctx.Err()
		}
		previous = current
	}
}
