package metaclient

import (
	"cmp"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
)

// WatermarkPeriod is the time in which the client receives one catalog watermark. It is safe for concurrent use.
type WatermarkPeriod struct {
	Watermark protocol.Timestamp
	// latest is the timestamp of the period with the last request, or nil.
	latest atomic.Pointer[recentTimestamp]
}

// FindTimestampAfter returns a timestamp that came with Watermark and was requested after startTime, or 0.
func (p *WatermarkPeriod) FindTimestampAfter(startTime time.Time) protocol.Timestamp {
	if latest := p.latest.Load(); latest != nil && latest.requestTime.After(startTime) {
		return latest.timestamp
	}
	return 0
}

// GetWatermarkPeriod returns the period of CatalogWatermark.
func (c *Client) GetWatermarkPeriod() *WatermarkPeriod { return c.timestamps.getWatermarkPeriod() }

// initialPeriod precedes the first response.
var initialPeriod WatermarkPeriod

func (b *timestampBatcher) getWatermarkPeriod() *WatermarkPeriod {
	return cmp.Or(b.watermarkPeriod.Load(), &initialPeriod)
}

// recordWatermark runs with the mutex held.
func (b *timestampBatcher) recordWatermark(response *protocol.GetTimestampsResponse, requestTime time.Time) {
	period, watermark := b.watermarkPeriod.Load(), protocol.Timestamp(response.CatalogWatermark)
	if period == nil || watermark > period.Watermark {
		period = &WatermarkPeriod{Watermark: watermark}
		b.watermarkPeriod.Store(period)
	}
	if watermark == period.Watermark && period.FindTimestampAfter(requestTime) == 0 {
		period.latest.Store(&recentTimestamp{timestamp: protocol.Timestamp(response.FirstTimestamp), requestTime: requestTime})
	}
}
