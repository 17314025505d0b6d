package catalog

import (
	"time"

	"tessel/internal/metaclient"
	"tessel/internal/protocol"
)

// Freshness learns from the timestamps that others request whether a cached snapshot was still the catalog after startTime.
// It is safe for concurrent use.
type Freshness struct {
	// FirstReadTS is the lowest timestamp whose catalog is known to be that snapshot.
	FirstReadTS protocol.Timestamp
	period      *metaclient.WatermarkPeriod
	startTime   time.Time
}

// TrackFreshness begins to observe the newest snapshot. isCurrent is false if a change may follow that.
func (c *Catalog) TrackFreshness() (_ Freshness, isCurrent bool) {
	period, versions := c.meta.GetWatermarkPeriod(), *c.versions.Load()
	if len(versions) == 0 || !c.isCurrent(versions[0], period.Watermark) {
		return Freshness{}, false
	}
	return Freshness{FirstReadTS: versions[0].firstRead, period: period, startTime: time.Now()}, true
}

// FindConfirmingTS returns a timestamp that was issued after TrackFreshness and has the same catalog, or 0.
func (f Freshness) FindConfirmingTS() protocol.Timestamp {
	return f.period.FindTimestampAfter(f.startTime)
}

// HasWatermarkRisen reports whether a change may have committed since TrackFreshness.
func (c *Catalog) HasWatermarkRisen(f Freshness) bool { return c.meta.GetWatermarkPeriod() != f.period }
