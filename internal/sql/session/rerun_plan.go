package session

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tessel/internal/clustererror"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/dml"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

// maxRefusedKeyCount is the number of refusals, of one key or several, after which the next one ends the deferral. A commit reports one key, so each costs an attempt.
const maxRefusedKeyCount = 2

// stagingBackoff delays a rerun after isHolderRefused, and that of a deadlock's victim that has staged rows. Their waiter
// is in no row's queue, so a rerun on a gateway that is nearer to the stores would otherwise stage them again first.
var stagingBackoff = timeutil.Backoff{Min: 16 * time.Millisecond, Max: 2 * time.Second}

// rerunPlan is what a failed attempt passes to the next.
type rerunPlan struct {
	conflict             *txn.ConflictError
	deferral             dml.Deferral
	locks                txn.DetachedLocks
	followsTableChange   bool
	releasesSessionLocks bool
	delay                time.Duration
	// build is nil, or the index for whose build the rerun waits.
	build *dml.BuildingArbiterError
	// mayResumeAttempt is set if the failed attempt could still commit without its locks.
	mayResumeAttempt bool
}

// planRerun follows the failure of the current attempt with cause, and takes its row locks. They are kept if the client may rely on
// them, or if they protect the next snapshot of REPEATABLE READ. Otherwise they may be out of the statements' order, and are released.
func (s *Session) planRerun(cause error) rerunPlan {
	t := &s.transaction
	conflict, _ := errors.AsType[*txn.ConflictError](cause)
	plan := rerunPlan{conflict: cmp.Or(conflict, &txn.ConflictError{}), deferral: t.planDeferral(cause), followsTableChange: errors.Is(cause, catalog.ErrTableChanged)}
	plan.build, _ = errors.AsType[*dml.BuildingArbiterError](cause)
	plan.releasesSessionLocks = clustererror.HasType[*txn.DeadlockError](cause) && s.canReleaseSessionLocks()
	protectsSnapshot := conflict != nil && t.buffer.Transaction.IsRepeatableRead
	plan.deferral.PostponesConflicts = plan.deferral.PostponesConflicts || protectsSnapshot
	if protectsSnapshot && t.buffer.Transaction.HasStagedChanges() {
		plan.deferral.StagedConflictCount++
	}
	if s.isHolderRefused(cause) || clustererror.HasType[*txn.DeadlockError](cause) && t.buffer.Transaction.HasStagedRows() {
		plan.delay = stagingBackoff.GetDelay(plan.deferral.BackoffCount)
		plan.deferral.BackoffCount++
	}
	if plan.locks, plan.mayResumeAttempt = t.buffer.DetachLocks(); t.log.CanRerunUnnoticed() && !protectsSnapshot {
		plan.locks.Release()
		plan.locks = txn.DetachedLocks{}
	}
	return plan
}

// planDeferral returns what the rerun after cause leaves to its commit. Were each guard to take an exclusive lock instead,
// the queue of a hot row would never drain. The error of a statement may follow from a false guard, though.
func (t *transaction) planDeferral(cause error) dml.Deferral {
	var refusedKey keys.Key
	isSole := errors.Is(cause, catalog.ErrTableChanged)
	if duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](cause); isDuplicate {
		refusedKey, isSole = duplicate.Key, duplicate.IsSole
	} else if conflict, isConflict := errors.AsType[*txn.ConflictError](cause); isConflict && conflict.HasFailedGuard() {
		refusedKey, isSole = conflict.Key, conflict.IsSole
	}
	next := t.buffer.Deferral
	next.DefersConditions = next.DefersConditions && (refusedKey != nil || isConflict(cause))
	next.DefersConditions = next.DefersConditions && (refusedKey == nil || len(next.RefusedKeys) < maxRefusedKeyCount)
	// The commit can check the rows again, except for a refused one, unless an earlier statement may have to fail first.
	next.DefersChecks = next.DefersChecks && next.DefersConditions && isSole
	if refusedKey != nil {
		next.RefusedKeys = append(slices.Clip(next.RefusedKeys), refusedKey)
	}
	return next
}
