package feed

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pglogrepl"
)

// Measurement describes the part of a stream that Measure has received.
type Measurement struct {
	TransactionCount int
	Duration         time.Duration
	// lags has, for each change, the milliseconds from its commit to the receipt of its transaction.
	lags *hdrhistogram.Histogram
}

func (m *Measurement) String() string {
	return fmt.Sprintf("%d changes in %d transactions in %.1f s: %.0f changes/s; lag p50 %d ms, p99 %d ms, max %d ms", m.lags.TotalCount(), m.TransactionCount,
		m.Duration.Seconds(), float64(m.lags.TotalCount())/m.Duration.Seconds(), m.lags.ValueAtPercentile(50), m.lags.ValueAtPercentile(99), m.lags.Max())
}

// Measure receives and confirms the stream of a slot for duration, and at least through the commits that precede the call.
func (c *Consumer) Measure(ctx context.Context, slotName, publicationNames string, duration time.Duration) (*Measurement, error) {
	const maxLag = 24 * time.Hour
	m, startTime := &Measurement{lags: hdrhistogram.New(1, maxLag.Milliseconds(), 3)}, time.Now()
	system, err := pglogrepl.IdentifySystem(ctx, c.PgConn)
	if err == nil {
		err = c.Start(ctx, slotName, 0, publicationNames)
	}
	for ; err == nil && (c.receivedLSN < system.XLogPos || m.Duration < duration); m.Duration = time.Since(startTime) {
		var received Transaction
		// With a context that can end, pgconn would start to watch it for each message.
		if received, err = c.Receive(context.WithoutCancel(ctx)); len(received.Changes) > 0 {
			m.TransactionCount++
			err = m.lags.RecordValues(min(max(time.Since(received.CommitTime), 0), maxLag).Milliseconds(), int64(len(received.Changes)))
		} else if err == nil {
			err = cmp.Or(ctx.Err(), c.Confirm(ctx, received.EndLSN))
		}
	}
	if err != nil {
		return nil, err
	}
	return m, c.Confirm(ctx, c.receivedLSN)
}
