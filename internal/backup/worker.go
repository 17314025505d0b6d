package backup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"tessel/internal/backup/archive"
	"tessel/internal/clustererror"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const (
	// maxPieceDuration bounds a piece of a backup that is catching up, so that a failure repeats little work.
	maxPieceDuration = 5 * time.Minute
	// pieceTimeout bounds one attempt at a piece.
	pieceTimeout = 30 * time.Minute
	// firstFullRetryDelay follows a failed full backup, and doubles with each further one.
	firstFullRetryDelay = 5 * time.Second
)

var fullRetryBackoff = timeutil.Backoff{Min: firstFullRetryDelay, Max: time.Hour}

// errRolledBack ends a backup whose location has a history that the cluster has lost.
var errRolledBack = errors.New("the location has a later log than this cluster has written, so the cluster runs on an old copy of its disks or has lost writes of the catalog")

// worker runs the continuous backup in one epoch. A worker that was replaced may still write pieces and full backups. They
// are as true as its successor's, so only the record needs fencing.
type worker struct {
	Job
	logger      *slog.Logger
	destination *archive.Archive
	stop        context.CancelCauseFunc
	tasks       sync.WaitGroup
	// mutex guards the fields below.
	mutex sync.Mutex
	// record is ahead of the stored one until the next heartbeat.
	record catalog.ContinuousBackup
	// isFullRunning is set from the start of a full backup until another may begin.
	isFullRunning    bool
	fullFailureCount int
	// recordedTS is the highest ThroughTS that the stored record is known to have had.
	recordedTS protocol.Timestamp
	// claim excludes the workers of copies of the cluster, which the record cannot fence.
	claim archive.EpochClaim
	// hasClaimed is set once claimLog has succeeded. Only extendLog uses it.
	hasClaimed bool
	// hasProgress makes the next heartbeat immediate.
	hasProgress syncutil.Signal
}

// runWorker claims the backup unless an epoch has begun since seenEpoch, and returns when its own has ended.
func runWorker(ctx context.Context, services Job, seenEpoch uint64, gatewayName string, logger *slog.Logger) error {
	record, err := services.Catalog.UpdateContinuousBackup(ctx, seenEpoch, func(record *catalog.ContinuousBackup) {
		record.Epoch, record.GatewayName, record.LacksLocation = record.Epoch+1, gatewayName, false
	})
	if err != nil {
		return err
	}
	services.failedStores = &failedStores{}
	w := &worker{Job: services, logger: logger, record: *record, recordedTS: record.ThroughTS, claim: archive.NewEpochClaim(record.Epoch), hasProgress: syncutil.NewSignal()}
	w.Location, w.Options, w.ReportProgress = record.GetLocation(), record.BackupOptions, func(string) {}
	if w.destination, err = archive.Open(withoutWaiting(w.Location), w.FS); err != nil {
		return err
	}
	defer w.destination.Close()
	defer w.tasks.Wait()
	ctx, w.stop = context.WithCancelCause(ctx)
	logger.Info("running the continuous backup", "through", archive.FormatTime(record.ThroughTS))
	w.tasks.Go(func() { w.stop(w.sendHeartbeats(ctx)) })
	w.stop(syncutil.RunRecovering(func() error { return w.extendLog(ctx) }))
	return context.Cause(ctx)
}

// editRecord calls edit with w.mutex, and returns the record.
func (w *worker) editRecord(edit func(*catalog.ContinuousBackup)) catalog.ContinuousBackup {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	edit(&w.record)
	return w.record
}

func (w *worker) getRecord() catalog.ContinuousBackup {
	return w.editRecord(func(*catalog.ContinuousBackup) {})
}

// sendHeartbeats stores the progress, and only then lets garbage collection follow it: a successor resumes at the stored timestamp.
func (w *worker) sendHeartbeats(ctx context.Context) error {
	var heldTS protocol.Timestamp
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-w.hasProgress:
		case <-time.After(timeouts.BackupHeartbeatInterval):
		}
		stored, err := w.storeProgress(ctx)
		// Only the first call creates a missing hold, which the meta group may have forgotten. A later one could follow a stop.
		if err == nil && stored.ThroughTS > heldTS && w.advanceHold(ctx, stored.ThroughTS, heldTS == 0) == nil {
			heldTS = stored.ThroughTS
		}
		if errors.Is(err, catalog.ErrBackupChanged) {
			return err
		}
	}
}

func (w *worker) storeProgress(ctx context.Context) (*catalog.ContinuousBackup, error) {
	stored, err := w.Catalog.UpdateContinuousBackup(ctx, w.getRecord().Epoch, func(stored *catalog.ContinuousBackup) {
		current := w.getRecord()
		stored.ThroughTS, stored.FirstFullTS, stored.LastFullTS = current.ThroughTS, max(stored.FirstFullTS, current.FirstFullTS), current.LastFullTS
		stored.LogError, stored.FullError, stored.LacksLocation = current.LogError, current.FullError, current.LacksLocation
	})
	if err == nil {
		w.editRecord(func(*catalog.ContinuousBackup) { w.recordedTS = max(w.recordedTS, stored.ThroughTS) })
	}
	return stored, err
}

// extendLog writes pieces until ctx ends or changes are lost.
func (w *worker) extendLog(ctx context.Context) error {
	for ctx.Err() == nil {
		startTime, record := time.Now(), w.getRecord()
		interval, isCaughtUp, err := w.writeNextPiece(ctx, record)
		switch {
		case ctx.Err() != nil:
		case err != nil && clustererror.Convert(err).Code == sqlerror.SnapshotTooOld:
			return w.recordLostChanges(ctx, record)
		case errors.Is(err, errRolledBack), errors.Is(err, archive.ErrEpochClaimed):
			return w.recordFailure(ctx, record, err.Error()+". Start the backup again, at a new location if another cluster still uses this one")
		case err != nil:
			w.editRecord(func(record *catalog.ContinuousBackup) { w.recordError(&record.LogError, "extend its log", err) })
			timeutil.Sleep(ctx, timeouts.BackupHeartbeatInterval)
		default:
			w.recordPiece(ctx, interval.ThroughTS, isCaughtUp)
			if w.hasProgress.Notify(); isCaughtUp {
				timeutil.Sleep(ctx, timeouts.BackupPieceInterval-time.Since(startTime))
			}
		}
	}
	return ctx.Err()
}

func (w *worker) writeNextPiece(ctx context.Context, record catalog.ContinuousBackup) (_ archive.Interval, isCaughtUp bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	if record.ThroughTS < w.Meta.GetSafePoint() {
		return archive.Interval{}, false, &txn.SnapshotTooOldError{Timestamp: record.ThroughTS}
	}
	checkLocation := w.destination.CheckOwner
	if record.LogError.Code != "" {
		checkLocation = w.destination.CheckWritable
	}
	err := checkLocation(ctx, record.OwnerID)
	if w.editRecord(func(record *catalog.ContinuousBackup) { record.LacksLocation = err != nil }); err != nil {
		return archive.Interval{}, false, err
	}
	if err := w.claimLog(ctx, record); err != nil {
		return archive.Interval{}, false, err
	}
	now, err := w.Meta.GetTimestamp(ctx)
	if err != nil {
		return archive.Interval{}, false, err
	}
	interval := archive.Interval{AfterTS: record.ThroughTS, ThroughTS: min(now, record.ThroughTS.Add(maxPieceDuration))}
	// The record is read again, so that the piece names each full backup that was complete before its end.
	piece := archive.Piece{Interval: interval, StartsLog: interval.AfterTS == record.StartTS}
	var recordedTS protocol.Timestamp
	w.editRecord(func(current *catalog.ContinuousBackup) {
		piece.LastFullTS, recordedTS = current.LastFullTS, w.recordedTS
	})
	return interval, interval.ThroughTS == now, w.writePiece(ctx, w.destination, piece, recordedTS)
}

// claimLog precedes each piece. It also fails after a successor in this cluster has begun, which recordFailure then reports.
func (w *worker) claimLog(ctx context.Context, record catalog.ContinuousBackup) error {
	if w.hasClaimed {
		if hasClaim, err := w.destination.HasEpochClaim(ctx, w.claim); hasClaim || err != nil {
			return err
		}
	}
	// The stored record never goes back, unless the cluster has lost that write. Such a cluster must not remove the claim of its original.
	recordedTS, err := w.destination.ReadRecordedEnd(ctx)
	if err == nil && recordedTS > record.ThroughTS {
		return errRolledBack
	} else if err == nil {
		err = w.destination.ClaimEpoch(ctx, w.claim)
	}
	w.hasClaimed = err == nil
	return err
}

// recordError sets target, and logs err unless it repeats the previous one.
func (w *worker) recordError(target *catalog.BackupError, action string, err error) {
	converted := clustererror.Convert(err)
	if target.Code != converted.Code {
		w.logger.Warn("the continuous backup cannot "+action+", and will try again", "error", err)
	}
	*target = catalog.BackupError{Code: converted.Code, Message: converted.Message}
}

func (w *worker) recordLostChanges(ctx context.Context, record catalog.ContinuousBackup) error {
	message := "the changes after " + archive.FormatTime(record.ThroughTS) + " are lost: the continuous backup was behind by more than the retention and max_lag (" +
		record.MaxLag.String() + "), or a region has lost writes or was repaired. Start it again, which takes a new full backup"
	if record.LogError.Message != "" {
		message += ". Its last error was: " + record.LogError.Message
	}
	return w.recordFailure(ctx, record, message)
}

func (w *worker) recordFailure(ctx context.Context, record catalog.ContinuousBackup, message string) error {
	_, err := w.Catalog.UpdateContinuousBackup(ctx, record.Epoch, func(stored *catalog.ContinuousBackup) {
		stored.End(catalog.BackupFailed)
		stored.Epoch, stored.ThroughTS, stored.LogError = stored.Epoch+1, record.ThroughTS, catalog.BackupError{Code: sqlerror.SnapshotTooOld, Message: message}
	})
	if err != nil {
		return err
	}
	w.logger.Error("the continuous backup has failed", "error", message)
	return catalog.ErrBackupChanged
}

// recordPiece advances the record to throughTS, and begins a full backup at that timestamp if one is due. Only the first may begin
// unless isCaughtUp, because a step of the clock would otherwise add one for each interval that it has skipped.
func (w *worker) recordPiece(ctx context.Context, throughTS protocol.Timestamp, isCaughtUp bool) {
	isDue := false
	w.editRecord(func(record *catalog.ContinuousBackup) {
		record.ThroughTS, record.LogError = throughTS, catalog.BackupError{}
		isDue = !w.isFullRunning && (record.LastFullTS == 0 || isCaughtUp && throughTS.Sub(record.LastFullTS) >= record.FullInterval)
		w.isFullRunning = w.isFullRunning || isDue
	})
	if !isDue {
		return
	}
	// The backup's own hold passes throughTS only after the next piece.
	reader, err := w.Transactions.BeginInPast(ctx, throughTS)
	w.tasks.Go(func() {
		if err == nil {
			err = syncutil.RunRecovering(func() error { return w.writeFull(ctx, reader) })
		}
		var delay time.Duration
		w.editRecord(func(record *catalog.ContinuousBackup) {
			if err == nil {
				record.FullError, w.fullFailureCount = catalog.BackupError{}, 0
			} else if ctx.Err() == nil && !errors.Is(err, catalog.ErrBackupChanged) {
				w.recordError(&record.FullError, "write a full backup or expire files", err)
				delay, w.fullFailureCount = fullRetryBackoff.GetDelay(w.fullFailureCount), w.fullFailureCount+1
			}
		})
		w.hasProgress.Notify()
		timeutil.Sleep(ctx, delay)
		w.editRecord(func(*catalog.ContinuousBackup) { w.isFullRunning = false })
	})
}

// writeFull saves what reader sees, closes it, and expires the files that are older than the option Keep needs.
func (w *worker) writeFull(ctx context.Context, reader *txn.Transaction) error {
	full, fullTS := w.Job, reader.ReadTS()
	full.Location = archive.GetFullLocation(w.Location, fullTS)
	defer reader.Close()
	// Otherwise a successor could resume before fullTS, and its log would not lead to this backup.
	if _, err := w.storeProgress(ctx); err != nil {
		return err
	}
	spans, err := w.Catalog.ReadLoggedSpans(ctx, reader)
	if err != nil {
		return err
	}
	if _, err := full.writeBackup(ctx, reader, spans.Spans()); err != nil {
		return err
	}
	reader.Close()
	w.editRecord(func(record *catalog.ContinuousBackup) {
		record.FirstFullTS, record.LastFullTS = cmp.Or(record.FirstFullTS, fullTS), fullTS
	})
	if w.Options.Keep == 0 {
		return nil
	}
	clock, err := metaclient.Call(ctx, w.Meta, protocol.ListClockGaps, &protocol.MetaAck{})
	if err != nil {
		return err
	}
	// A file must also be due by this gateway's wall clock, so that one wrong clock deletes nothing.
	expiry := w.Job
	expiry.TargetTS = min(protocol.SubtractRunningTime(fullTS, w.Options.Keep, clock.Gaps), protocol.NewTimestamp(time.Now().Add(-w.Options.Keep)))
	firstTS, _, err := expiry.expireFiles(ctx, w.destination)
	w.editRecord(func(record *catalog.ContinuousBackup) { record.FirstFullTS = max(record.FirstFullTS, firstTS) })
	return err
}
