package segment

import (
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
)

const (
	// lagMargin covers the time between the choice of T and the read.
	lagMargin = time.Second
	// maxLag is the greatest age of a read that rebuilds allow for. Keeping older
	// versions in the overlays would slow every other read.
	maxLag = 30 * time.Second
	// lagRetention is how long one old read holds back rebuilds.
	lagRetention = time.Minute
)

// readLag tracks how far a table's reads are behind its newest timestamp, so that
// a rebuilt segment is not too new for them. It affects only speed.
type readLag struct {
	newestTS atomic.Uint64
	// lag is the largest recent age of a read, which arrived when newestTS was observedTS.
	lag        atomic.Int64
	observedTS atomic.Uint64
}

// advance raises the newest timestamp to at least ts and returns it.
func (l *readLag) advance(ts protocol.Timestamp) protocol.Timestamp {
	for {
		newest := l.newestTS.Load()
		if uint64(ts) <= newest || l.newestTS.CompareAndSwap(newest, uint64(ts)) {
			return max(ts, protocol.Timestamp(newest))
		}
	}
}

func (l *readLag) observeRead(readTS protocol.Timestamp) {
	newestTS := l.advance(readTS)
	// A read of about the known age renews it, so that it does not expire between two of them.
	if lag, known := newestTS.Sub(readTS), l.getLag(newestTS); lag <= maxLag && lag > known*3/4 {
		l.lag.Store(int64(max(lag, known)))
		l.observedTS.Store(uint64(newestTS))
	}
}

func (l *readLag) getLag(newestTS protocol.Timestamp) time.Duration {
	if newestTS.Sub(protocol.Timestamp(l.observedTS.Load())) > lagRetention {
		return 0
	}
	return time.Duration(l.lag.Load())
}

// getMergeTS returns the highest commit_ts that a rebuild should merge into a base.
func (l *readLag) getMergeTS(allowsForOldReads bool) protocol.Timestamp {
	newestTS := protocol.Timestamp(l.newestTS.Load())
	if !allowsForOldReads {
		return newestTS.Add(-lagMargin)
	}
	return newestTS.Add(-l.getLag(newestTS) - lagMargin)
}
