package session

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tessel/internal/admission"
	"tessel/internal/clustererror"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sql/tablelock"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
)

// commit ends the transaction, except when a rerun fails in a statement whose result is unsent, or a failure leaves such a result unverified.
// The client then sees that statement fail, and the COMMIT as skipped.
func (s *Session) commit(ctx context.Context) error {
	t := &s.transaction
	if t.snapshot == nil || !t.buffer.Transaction.HasWrites() {
		s.endTransaction(true)
		return nil
	}
	defer observeDuration(s.engine.commitDurations, time.Now())
	s.closePortals()
	hasStatementFailed, err := s.commitWithReruns(ctx)
	if hasStatementFailed {
		return err
	} else if t.withdrawUncheckedResults(ctx, err) {
		t.block.DropSavepoints() // The failed commit has ended what they would return to.
		return err
	}
	snapshot, loadedIDs, lossCheck := t.snapshot, t.loadedIDs, t.lossCheck
	if err == nil && snapshot.HasUncommittedChanges() {
		// The build decides the outcome, and with it that of the settings and the end of the advisory locks.
		t.releaseSnapshot()
		err = s.buildCommitted(ctx, snapshot, lossCheck)
	}
	s.endTransaction(err == nil)
	_ = s.engine.config.Gate.Wait(ctx, admission.GateResponse) // A cancellation must not replace the commit's result.
	for i := 0; i < len(loadedIDs) && err == nil; i++ {
		s.engine.config.Catalog.Loads.WaitForLoadedSegments(ctx, loadedIDs[i])
	}
	return err
}

func observeDuration(histogram prometheus.Observer, startTime time.Time) {
	histogram.Observe(time.Since(startTime).Seconds())
}

func (s *Session) commitWrites(ctx context.Context) error {
	t := &s.transaction
	if err := s.checkCommitFault(s.settings); err != nil {
		return err
	}
	if err := s.finishForeignKeys(ctx); err != nil {
		return err
	}
	t.buffer.Transaction.CommitFault, t.buffer.Transaction.FailsOnRowLock = s.settings.CommitFault, t.buffer.DefersChecks && t.log.CanRerunUnnoticed() || s.isReplica
	commitTransaction := s.commitRows
	if t.snapshot.HasUncommittedChanges() {
		if err := t.buffer.Transaction.LockIncrementedRows(ctx); err != nil {
			return err
		}
		commitTransaction = s.commitChange
	}
	s.isCommitting.Store(true)
	commitTS, err := commitTransaction(ctx)
	if s.isCommitting.Store(false); err != nil {
		return s.attributeToTableChange(ctx, err)
	}
	s.lastCommitTS = cmp.Or(commitTS, s.lastCommitTS)
	if t.isProvisional {
		s.lastReadTS = s.getEquivalentReadTS(commitTS)
	}
	return nil
}

// attributeToTableChange replaces a write conflict that allows no rerun by catalog.ErrTableChanged, if that applies too.
// A migration passes the row locks of the writers that wait for it.
func (s *Session) attributeToTableChange(ctx context.Context, err error) error {
	if t := &s.transaction; clustererror.HasType[*txn.ConflictError](err) && !t.log.CanRerunAfter(t.classifyFailure(ctx, err)) && t.log.CanRerunAfter(sqltxn.TableChange) {
		if now, metaErr := s.engine.config.Meta.GetTimestamp(ctx); metaErr == nil && errors.Is(s.checkDefinitionsAt(ctx, now), catalog.ErrTableChanged) {
			return catalog.ErrTableChanged
		}
	}
	return err
}

// commitRows commits a transaction that has not changed the catalog.
func (s *Session) commitRows(ctx context.Context) (protocol.Timestamp, error) {
	t, definitions := &s.transaction, s.engine.config.Catalog
	s.tableLocks.ReleaseLocks(tablelock.Mark{}) // A rerun may lack the change of an earlier attempt.
	t.buffer.Transaction.TableLockTS = 0
	// The check may run on another goroutine, also after a canceled Commit has returned.
	snapshot, used, isProvisional, clock := t.snapshot, tablelock.UsedTables{Written: t.writtenTables, Reads: t.tableReads, Partitions: t.partitionReads}, t.isProvisional, t.clock
	advisoryLocks, freshness := s.advisoryLocks, t.freshness
	if err := s.waitForUsedTables(ctx); err != nil {
		return 0, err
	}
	lossCheck := t.lossCheck
	return t.buffer.Transaction.Commit(ctx, func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
		if err := advisoryLocks.CheckCommit(ctx, oracleCommitTS); err != nil {
			return err
		}
		if err := lossCheck.CheckCommit(snapshot, used.Written); err != nil {
			return err
		}
		if err := s.engine.config.TableLocks.CheckCommit(ctx, used, oracleCommitTS); err != nil || !isProvisional {
			return err
		}
		if freshness.FindConfirmingTS() == 0 {
			if err := definitions.CheckUnchanged(ctx, snapshot, oracleCommitTS); err != nil {
				return err
			}
		}
		return clock.checkEstimate(s.engine.config.Meta, oracleCommitTS)
	})
}

// checkCommitFault refuses the settings that leave locks behind, unless the gateway's operator has allowed them.
func (s *Session) checkCommitFault(values *settings.Values) error {
	if values.CommitFault.IsSet() && !s.engine.config.AllowsCommitFaults {
		return sqlerror.New(sqlerror.InsufficientPrivilege,
			"tessel.commit_fault and tessel.commit_pause need a gateway that was started with --allow-commit-faults")
	}
	return nil
}
