package server

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tessel/internal/membership"
	"tessel/internal/protocol"
	"tessel/internal/storage"
	"tessel/internal/timeutil"
)

const (
	diskPollInterval = 200 * time.Millisecond
	// The default of Config.MinFreeDisk leaves room for compactions, and for the writes until all leaders know.
	minFreeDiskDivisor, maxDefaultMinFreeDisk = 10, 2 << 30
	// A full disk recovers 1/recoveryMarginDivisor above the minimum, so that its state does not alternate.
	recoveryMarginDivisor = 4
	// New replicas leave that margin free, or refillFactor times the minimum once the disk has been full.
	refillFactor = 2
	// fullDiskFlushInterval separates the flushes of a full disk. Deletions free space only after a flush
	// and a compaction, and without new rows the memtable would never fill.
	fullDiskFlushInterval = 5 * time.Second
	// reclaimInterval is shorter, because the files that a flush has just replaced have no statistics yet.
	reclaimInterval = time.Second
)

// startDiskMonitor keeps the disk's conditions current, from before the first heartbeat.
func (n *node) startDiskMonitor(ctx context.Context, engine *storage.Engine, conditions *membership.Conditions) {
	factory := promauto.With(n.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tessel_disk_free_bytes", Help: "Free space of the data directory's file system."},
		func() float64 { return float64(conditions.DiskFreeBytes.Load()) })
	isFullGauge := factory.NewGauge(prometheus.GaugeOpts{Name: "tessel_disk_full", Help: "1 while the free space is below --min-free-disk."})
	n.measureDisk(conditions, isFullGauge)
	n.tasks.Go(func() error {
		for timeutil.SleepUntilTick(ctx, diskPollInterval) {
			n.measureDisk(conditions, isFullGauge)
			engine.SetDiskFull(conditions.IsDiskFull.Load())
		}
		return nil
	})
	n.tasks.Go(func() error { return flushFullDisk(ctx, engine, conditions) })
	n.tasks.Go(func() error {
		n.compactFullDisk(ctx, engine, conditions)
		return nil
	})
}

// compactFullDisk has a goroutine of its own, because a long compaction must not delay the flushes.
func (n *node) compactFullDisk(ctx context.Context, engine *storage.Engine, conditions *membership.Conditions) {
	isNeeded := func() bool { return conditions.IsDiskFull.Load() && engine.HasSpaceForNewLog() }
	for timeutil.Sleep(ctx, reclaimInterval) {
		if !conditions.IsDiskFull.Load() {
			continue
		} else if err := engine.ReclaimSpace(ctx, isNeeded); err != nil && ctx.Err() == nil {
			n.config.Logger.Warn("cannot compact the deletions on the full disk", "error", err)
		}
	}
}

// measureSegmentExcess returns the bytes that segments must free for deletions and compactions. The disk stays
// below its minimum, because new rows would otherwise take that space. An exhausted disk frees none, since it would limit the writes of its regions again.
func (n *node) measureSegmentExcess() int64 {
	space := n.diskSpace.Load()
	if space.GetFreeBytes() >= space.GetReserveBytes()/2 || space.IsExhausted() {
		return 0
	}
	return int64(space.ReserveBytes/4*3 - space.FreeBytes)
}

// flushFullDisk waits for each flush. Those that wait for space would otherwise queue memtables until the engine stops all writes.
func flushFullDisk(ctx context.Context, engine *storage.Engine, conditions *membership.Conditions) error {
	for timeutil.Sleep(ctx, fullDiskFlushInterval) {
		if !conditions.IsDiskFull.Load() || !engine.HasSpaceForNewLog() {
			continue
		}
		flushed, err := engine.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-ctx.Done():
		}
	}
	return nil
}

func getDefaultMinFreeBytes(usage vfs.DiskUsage) uint64 {
	return min(usage.TotalBytes/minFreeDiskDivisor, maxDefaultMinFreeDisk)
}

// measureDefaultReserve returns 0 if the file system of the data directory does not report its size.
// It must not create that directory, because the engine syncs only the ancestors of those that it creates itself.
func (n *node) measureDefaultReserve() int64 {
	fs := n.config.FS
	for path := n.config.DataDir; ; path = fs.PathDir(path) {
		if usage, err := fs.GetDiskUsage(path); !errors.Is(err, os.ErrNotExist) || path == fs.PathDir(path) {
			return int64(getDefaultMinFreeBytes(usage))
		}
	}
}

// measureDisk changes nothing on a file system that does not report its usage.
func (n *node) measureDisk(conditions *membership.Conditions, isFullGauge prometheus.Gauge) {
	usage, err := n.config.FS.GetDiskUsage(n.config.DataDir)
	if err != nil {
		return
	}
	conditions.DiskFreeBytes.Store(usage.AvailBytes)
	minFreeBytes := cmp.Or(uint64(n.config.MinFreeDisk), getDefaultMinFreeBytes(usage))
	n.diskSpace.Store(&protocol.DiskSpace{FreeBytes: usage.AvailBytes, ReserveBytes: min(minFreeBytes, getDefaultMinFreeBytes(usage))})
	recoveryBytes := minFreeBytes + minFreeBytes/recoveryMarginDivisor
	conditions.DiskReserveBytes.Store(max(conditions.DiskReserveBytes.Load(), recoveryBytes))
	switch {
	case usage.AvailBytes < minFreeBytes && !conditions.IsDiskFull.Swap(true):
		conditions.DiskReserveBytes.Store(refillFactor * minFreeBytes)
		isFullGauge.Set(1)
		n.config.Logger.Error("the disk is nearly full", "free_bytes", usage.AvailBytes, "min_free_bytes", minFreeBytes)
	case usage.AvailBytes >= recoveryBytes && conditions.IsDiskFull.Swap(false):
		isFullGauge.Set(0)
		n.config.Logger.Info("the disk has free space again", "free_bytes", usage.AvailBytes)
	}
}
