package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tessel/internal/backup/archive"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

const (
	// holdName names the protocol.HistoryHold of the continuous backup.
	holdName = "backup/continuous"
	// progressPollInterval separates the reads of a statement that waits for the continuous backup.
	progressPollInterval = 200 * time.Millisecond
)

// Start makes the job's location the cluster's continuous backup, and waits until it can be restored. If that runs there
// already, it only replaces its keys and options. After a stop or a failure, the log resumes with a gap.
func (j Job) Start(ctx context.Context) (summary string, err error) {
	destination, err := archive.Open(j.Location, j.FS)
	if err != nil {
		return "", err
	}
	defer destination.Close()
	seen, startTS, err := j.Catalog.ReadContinuousBackup(ctx)
	if err != nil {
		return "", err
	}
	isRunning, ownerID := seen.State == catalog.BackupRunning, seen.OwnerID
	if isRunning && seen.URL != j.Location.Url {
		return "", sqlerror.New(sqlerror.ObjectInUse, "the cluster has a continuous backup at another location").WithHint("Stop it first.")
	} else if ownerID == "" {
		ownerID = strings.ToLower(rand.Text())
	}
	var lastEpoch uint64
	if isRunning {
		err = destination.CheckOwner(ctx, ownerID)
	} else {
		lastEpoch, err = j.prepareLog(ctx, destination, ownerID, seen.ThroughTS, startTS)
	}
	if err != nil {
		return "", err
	}
	_, err = j.Catalog.AlterContinuousBackup(ctx, func(record *catalog.ContinuousBackup) error {
		if record.State != seen.State || record.URL != seen.URL || record.OwnerID != seen.OwnerID {
			return catalog.NewConflict("The continuous backup has been started or stopped meanwhile.")
		} else if !isRunning {
			resumed := catalog.ContinuousBackup{State: catalog.BackupRunning, Epoch: max(record.Epoch, lastEpoch), OwnerID: ownerID, StartTS: startTS}
			if resumed.ThroughTS = startTS; record.URL == j.Location.Url {
				resumed.EarlierCoverage = *record.GetCoverage()
			}
			*record = resumed
		}
		record.BackupOptions, record.LogError, record.FullError = j.Options, catalog.BackupError{}, catalog.BackupError{}
		record.SetLocation(j.Location)
		return nil
	})
	if err != nil {
		return "", err
	}
	return j.waitForFirstFull(ctx, startTS, !isRunning)
}

// prepareLog claims the location for a log that starts at startTS, and returns the last epoch there. This cluster's log has ended at endTS.
func (j Job) prepareLog(ctx context.Context, destination *archive.Archive, ownerID string, endTS, startTS protocol.Timestamp) (lastEpoch uint64, _ error) {
	if err := destination.Claim(ctx, ownerID); err != nil {
		return 0, err
	}
	recordedTS, err := destination.ReadRecordedEnd(ctx)
	if err != nil {
		return 0, err
	} else if recordedTS > endTS && startTS.Sub(recordedTS) < timeouts.BackupLagLimit {
		return 0, sqlerror.New(sqlerror.ObjectInUse, "another cluster has extended the log at the location until %s", archive.FormatTime(recordedTS)).
			WithHint("A copy of a cluster needs a new location. If the other cluster has stopped, repeat the command %s after that time.", timeouts.BackupLagLimit)
	}
	if lastEpoch, err = destination.ReadLastEpoch(ctx); err != nil {
		return 0, err
	}
	return lastEpoch, j.advanceHold(ctx, startTS, true)
}

// waitForFirstFull also waits until the log has passed startTS. It stops a new backup whose storage or tables are unusable.
func (j Job) waitForFirstFull(ctx context.Context, startTS protocol.Timestamp, isNew bool) (summary string, err error) {
	for timeutil.Sleep(ctx, progressPollInterval) {
		record, _, err := j.Catalog.ReadContinuousBackup(ctx)
		if err != nil {
			return "", err
		}
		failure := record.GetError()
		isPermanent := slices.Contains([]sqlerror.Code{sqlerror.IOError, sqlerror.DataCorrupted, sqlerror.ObjectNotInPrerequisiteState}, failure.Code)
		switch {
		case record.State == catalog.BackupStopped:
			return "", sqlerror.New(sqlerror.QueryCanceled, "the continuous backup has been stopped")
		case record.State == catalog.BackupFailed || isPermanent && !isNew:
			return "", sqlerror.New(failure.Code, "%s", failure.Message)
		case isPermanent:
			_, err := j.endContinuousBackup(ctx)
			return "", errors.Join(sqlerror.New(failure.Code, "%s", failure.Message).WithHint(sharedLocationHint), err)
		case record.FirstFullTS != 0 && record.ThroughTS > startTS:
			return "the continuous backup runs, and covers the time from " + archive.FormatTime(record.FirstFullTS), nil
		}
		j.ReportProgress(strings.TrimSpace("waiting for the first full backup and piece. " + failure.Message))
	}
	return "", ctx.Err()
}

// Stop ends the continuous backup. It first gives that maxCoverageDelay to reach the present.
func (j Job) Stop(ctx context.Context) (summary string, err error) {
	record, stopTS, err := j.Catalog.ReadContinuousBackup(ctx)
	for deadline := time.Now().Add(maxCoverageDelay); err == nil && record.State == catalog.BackupRunning && record.ThroughTS < stopTS; {
		if time.Now().After(deadline) || !timeutil.Sleep(ctx, progressPollInterval) {
			break
		}
		record, _, err = j.Catalog.ReadContinuousBackup(ctx)
	}
	if err == nil {
		record, err = j.endContinuousBackup(ctx)
	}
	if err != nil {
		return "", err
	}
	return "the continuous backup has stopped at " + archive.FormatTime(record.ThroughTS), nil
}

func (j Job) endContinuousBackup(ctx context.Context) (*catalog.ContinuousBackup, error) {
	record, err := j.Catalog.AlterContinuousBackup(ctx, func(record *catalog.ContinuousBackup) error {
		if record.State == "" {
			return sqlerror.New(sqlerror.UndefinedObject, "the cluster has no continuous backup")
		}
		record.End(catalog.BackupStopped)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return record, j.swapHold(ctx, func(*protocol.HistoryHold) *protocol.HistoryHold { return nil })
}

// advanceHold lets garbage collection reach throughTS. A gateway that was replaced cannot move the hold back.
func (j Job) advanceHold(ctx context.Context, throughTS protocol.Timestamp, mayCreate bool) error {
	return j.swapHold(ctx, func(previous *protocol.HistoryHold) *protocol.HistoryHold {
		if previous == nil && !mayCreate {
			return nil
		}
		return &protocol.HistoryHold{Name: holdName, Timestamp: max(previous.GetTimestamp(), uint64(throughTS)), MaxLagNanoseconds: int64(j.Options.MaxLag)}
	})
}

// swapHold replaces the backup's hold by the result of getNext. Either may be nil.
func (j Job) swapHold(ctx context.Context, getNext func(previous *protocol.HistoryHold) *protocol.HistoryHold) error {
	for {
		holds, _, err := j.Meta.ListHistoryHolds(ctx)
		if err != nil {
			return err
		}
		var previous *protocol.HistoryHold
		if index := slices.IndexFunc(holds, func(hold *protocol.HistoryHold) bool { return hold.Name == holdName }); index >= 0 {
			previous = holds[index]
		}
		if err := j.Meta.SwapHistoryHold(ctx, previous, getNext(previous)); !errors.Is(err, metaclient.ErrHoldChanged) {
			return err
		}
	}
}

// Expire deletes the files of a continuous backup that no restore to TargetTS or a later time needs.
func (j Job) Expire(ctx context.Context) (summary string, err error) {
	if j.TargetTS == 0 {
		return "", sqlerror.New(sqlerror.InvalidParameterValue, "the time before which the backup expires is missing")
	}
	location, err := archive.Open(j.Location, j.FS)
	if err != nil {
		return "", err
	}
	defer location.Close()
	fullTS, fileCount, err := j.expireFiles(ctx, location)
	if err != nil {
		return "", err
	}
	record, _, err := j.Catalog.ReadContinuousBackup(ctx)
	// A location has many spellings. An earlier location of this cluster has the same owner, but only older full backups.
	if err == nil && record.GetCoverage().FirstFullTS != 0 && (record.URL == j.Location.Url || location.CheckOwner(ctx, record.OwnerID) == nil) {
		_, err = j.Catalog.UpdateContinuousBackup(ctx, record.Epoch, func(record *catalog.ContinuousBackup) {
			coverage := record.GetCoverage()
			coverage.FirstFullTS = max(coverage.FirstFullTS, fullTS)
		})
	}
	return fmt.Sprintf("deleted %s files; the backup starts at %s", humanize.Comma(int64(fileCount)), archive.FormatTime(fullTS)), err
}

// expireFiles returns the timestamp of the oldest full backup that remains. It deletes nothing if that lacks a file.
func (j Job) expireFiles(ctx context.Context, location *archive.Archive) (fullTS protocol.Timestamp, fileCount int, err error) {
	fulls, err := location.ListCompleteFulls(ctx)
	if err != nil {
		return 0, 0, err
	} else if len(fulls) == 0 {
		return 0, 0, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the location has no continuous backup with a complete full backup")
	}
	laterIndex, _ := slices.BinarySearch(fulls, j.TargetTS+1)
	fullTS = fulls[max(laterIndex-1, 0)]
	full, err := j.openFull(ctx, archive.GetFullLocation(j.Location, fullTS))
	if err != nil {
		return 0, 0, err
	}
	defer full.Close()
	if err := j.checkSizes(ctx, full.Archive, full.manifest); err != nil {
		return 0, 0, err
	}
	fileCount, err = location.RemoveBefore(ctx, fullTS)
	return fullTS, fileCount, err
}
