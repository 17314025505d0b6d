package metaclient

import (
	"context"
	"sync/atomic"

	"tessel/internal/protocol"
)

// watermarkPeriod is the time during which the client knows one catalog watermark.
type watermarkPeriod struct {
	watermark protocol.Timestamp
	// lastSequence is the highest sequence number of a timestamp request whose response has had no higher watermark.
	lastSequence atomic.Uint64
}

// recordWatermarkLocked takes the watermark of the response to the request with sequence.
func (b *timestampBatcher) recordWatermarkLocked(watermark protocol.Timestamp, sequence uint64) {
	period := b.period.Load()
	if watermark > period.watermark {
		period = &watermarkPeriod{watermark: watermark}
		b.period.Store(period)
	}
	period.lastSequence.Store(max(period.lastSequence.Load(), sequence))
}

// RaiseCatalogWatermark raises the cluster's catalog watermark to at least timestamp.
func (c *Client) RaiseCatalogWatermark(ctx context.Context, timestamp protocol.Timestamp) error {
	_, err := Call(ctx, c, protocol.RaiseCatalogWatermark, &protocol.RaiseCatalogWatermarkRequest{Timestamp: uint64(timestamp)})
	return err
}

// CatalogWatermark returns a value that is at least every watermark whose raise completed before
// the oracle allocated any timestamp that this client has returned.
func (c *Client) CatalogWatermark() protocol.Timestamp { return c.timestamps.period.Load().watermark }

// WatermarkWatch finds out, from the timestamps of other callers, whether a watermark was current when the watch began.
type WatermarkWatch struct {
	period *watermarkPeriod
	// sequence is that of the last request before the watch.
	sequence uint64
}

// WatchWatermark begins a watch of the current CatalogWatermark. It sends nothing.
func (c *Client) WatchWatermark() WatermarkWatch {
	return WatermarkWatch{period: c.timestamps.period.Load(), sequence: c.timestamps.sequence.Load()}
}

// GetWatermark returns the watched value.
func (w WatermarkWatch) GetWatermark() protocol.Timestamp { return w.period.watermark }

// IsConfirmed reports whether a timestamp that was requested after WatchWatermark has come with no higher watermark.
func (w WatermarkWatch) IsConfirmed() bool { return w.period.lastSequence.Load() > w.sequence }
