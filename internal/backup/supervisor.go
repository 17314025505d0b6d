package backup

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/backup/archive"
	"tessel/internal/sql/catalog"
	"tessel/internal/syncutil"
	"tessel/internal/timeouts"
	"tessel/internal/timeutil"
)

// Supervise runs the continuous backup whenever no other gateway does, until ctx ends. services needs no Location. registerer may be nil.
func Supervise(ctx context.Context, services Job, gatewayName string, logger *slog.Logger, registerer prometheus.Registerer) {
	newGauge := func(name, help string) prometheus.Gauge {
		return promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	lag := newGauge("tessel_backup_lag_seconds", "The age of the newest commit time that the running continuous backup covers.")
	failed := newGauge("tessel_backup_failed", "1 if the continuous backup has lost changes and ended, or its last full backup has failed.")
	var workers sync.WaitGroup
	defer workers.Wait()
	workerPermit := syncutil.NewSemaphore(1)
	// idleCatalog is nil, or the last catalog, if no backup was running then. A start changes the catalog.
	var idleCatalog *catalog.Snapshot
	for timeutil.Sleep(ctx, timeouts.BackupHeartbeatInterval) {
		snapshot, err := services.Catalog.GetCurrentSnapshot(ctx)
		if err != nil || snapshot == idleCatalog {
			continue
		}
		record, now, err := services.Catalog.ReadContinuousBackup(ctx)
		if err != nil {
			logger.Debug("cannot read the record of the continuous backup", "error", err)
			continue
		}
		if record.State == catalog.BackupFailed || record.State == catalog.BackupRunning && record.FullError.Code != "" {
			failed.Set(1)
		} else {
			failed.Set(0)
		}
		if record.State != catalog.BackupRunning {
			idleCatalog = snapshot
			lag.Set(0)
			continue
		}
		lag.Set(now.Sub(record.ThroughTS).Seconds())
		isUnclaimed := record.GatewayName == "" || record.GatewayName == gatewayName || now.Sub(record.HeartbeatTS) > timeouts.BackupTakeoverDelay
		if (isUnclaimed || record.LacksLocation) && workerPermit.TryAcquire() {
			workers.Go(func() {
				defer workerPermit.Release()
				if !isUnclaimed && !services.canReachLocation(ctx, record) {
					return
				}
				if err := runWorker(ctx, services, record.Epoch, gatewayName, logger); err != nil && ctx.Err() == nil && !errors.Is(err, catalog.ErrBackupChanged) {
					logger.Warn("the continuous backup will be claimed again", "error", err)
				}
			})
		}
	}
}

func (j Job) canReachLocation(ctx context.Context, record *catalog.ContinuousBackup) bool {
	destination, err := archive.Open(withoutWaiting(record.GetLocation()), j.FS)
	if err != nil {
		return false
	}
	defer destination.Close()
	ctx, cancel := context.WithTimeout(ctx, timeouts.BackupTakeoverDelay)
	defer cancel()
	return destination.CheckWritable(ctx, record.OwnerID) == nil
}
