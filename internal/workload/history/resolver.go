package history

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
)

// runResolver finds the outcomes of the transactions that may have committed.
func (s *session) runResolver(ctx context.Context) error {
	defer s.close()
	for unknown := range s.unknownTransactions {
		s.waitUntilResumed()
		// retry has recorded any other error as a violation.
		if err := s.retry(ctx, func(ctx context.Context) error { return s.resolveOutcome(ctx, unknown) }); err != nil && ctx.Err() != nil {
			return fmt.Errorf("the outcome of %s stayed unknown: %w", unknown.description, err)
		}
		s.recorder.endOperation(unknown.operation)
	}
	return nil
}

func (s *session) resolveOutcome(ctx context.Context, unknown *transaction) error {
	commit := unknown.commitEvent
	if err := s.execute(ctx, "RESET tessel.read_timestamp"); err != nil {
		return err
	}
	if unknown.needsFinalRead {
		_, err := s.readMarker(ctx, commit.transactionID)
		if unknown.isReadAsAbsent = errors.Is(err, pgx.ErrNoRows); err != nil && !unknown.isReadAsAbsent {
			return err
		}
		unknown.needsFinalRead = false
	}
	if err := s.execute(ctx, "INSERT INTO history_markers VALUES ($1, false) ON CONFLICT DO NOTHING", commit.transactionID); err != nil {
		return err
	}
	isCommitted, err := s.readMarker(ctx, commit.transactionID)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return newViolation(WrongOutcome, "the marker of %s is missing after its insert was acknowledged", commit.description)
	case err != nil:
		return err
	case !isCommitted && commit.ackTime != 0:
		return newViolation(WrongOutcome, "%s was acknowledged, but has not committed", commit.description)
	case isCommitted && unknown.isReadAsAbsent:
		return newViolation(WrongOutcome, "%s has committed, although a read after its 40003 found no marker", commit.description)
	case !isCommitted:
		s.options.Logger.Info("unknown outcome aborted", "transaction", commit.description)
		s.recorder.updateReport(func(report *Report) { report.UnknownAbortedCount++ })
		return nil
	}
	visibleTS, err := s.getTimestamp(ctx, lastReadSetting)
	if err != nil {
		return err
	}
	// One below the bound lets a commit that is too early show as such.
	commit.commitTS, err = searchCommitTS(unknown.operation.lowerBound-2, visibleTS, func(readTS protocol.Timestamp) (bool, error) {
		if err := s.setReadTimestamp(ctx, readTS); err != nil {
			return false, err
		}
		isVisible, err := s.readMarker(ctx, commit.transactionID)
		if errors.Is(err, pgx.ErrNoRows) {
			return false, nil
		}
		return isVisible, err
	})
	if hasCode(err, sqlerror.SnapshotTooOld) {
		commit.gapStart = unknown.operation.lowerBound
		err = s.adoptRows(ctx, &commit)
	}
	if err != nil {
		return err
	}
	s.options.Logger.Info("unknown outcome committed", "transaction", commit.description, "commit_ts", commit.commitTS, "gap_start", commit.gapStart)
	s.recorder.recordCommit(commit)
	s.recorder.updateReport(func(report *Report) { report.UnknownCommittedCount++ })
	return nil
}

func (s *session) readMarker(ctx context.Context, transactionID int64) (isCommitted bool, err error) {
	err = s.conn.QueryRow(ctx, "SELECT is_committed FROM history_markers WHERE id = $1", transactionID).Scan(&isCommitted)
	return isCommitted, err
}

// searchCommitTS returns the first timestamp in (low, high] at which isVisible holds. It holds at
// high. If the timestamp before the result is too old to be read, it returns that read's error.
func searchCommitTS(low, high protocol.Timestamp, isVisible func(protocol.Timestamp) (bool, error)) (protocol.Timestamp, error) {
	var lowErr error
	for high-low > 1 && low < high {
		middle := low + (high-low)/2
		switch isMiddleVisible, err := isVisible(middle); {
		case err != nil && !hasCode(err, sqlerror.SnapshotTooOld):
			return 0, err
		case isMiddleVisible:
			high = middle
		default:
			low, lowErr = middle, err
		}
	}
	return high, lowErr
}

// adoptRows replaces the commit's mutations with the current state of its rows.
func (s *session) adoptRows(ctx context.Context, commit *commitEvent) error {
	if err := s.execute(ctx, "RESET tessel.read_timestamp"); err != nil {
		return err
	}
	ids := []int64{}
	var mutations []mutation
	for _, change := range commit.mutations {
		ids, mutations = append(ids, change.row.id), append(mutations, mutation{mutationDelete, change.row})
	}
	read, err := s.runQuery(ctx, newListQuery(ids))
	for _, found := range read.result {
		mutations = append(mutations, mutation{mutationUpsert, found.toRow()})
	}
	commit.commitTS, commit.mutations = read.readTS, mutations
	return err
}
