package txn

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// maxResolutionDelay is how long a resolution waits for a prewrite in its region.
const maxResolutionDelay = 50 * time.Millisecond

// deferredResolutions holds the secondary locks of committed groups until later prewrites carry their
// resolutions. A log entry costs far more than what it holds, and this about halves their number.
// If the prewrite fails, the locks are left to the sweeper or to the next writer that meets them.
type deferredResolutions struct {
	mutex   sync.Mutex
	entries []*secondaryLocks
}

// add defers locks, and passes those that no prewrite has taken after maxResolutionDelay to send.
func (d *deferredResolutions) add(locks secondaryLocks, send func(secondaryLocks)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.entries = append(d.entries, &locks)
	time.AfterFunc(maxResolutionDelay, func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.entries = slices.DeleteFunc(d.entries, func(entry *secondaryLocks) bool { return entry == &locks })
		send(locks)
	})
}

// takeResolutions removes the locks in regionSpan, and returns their transactions' resolutions.
func (d *deferredResolutions) takeResolutions(regionSpan keys.Span) (resolutions []*protocol.Resolution) {
	compareKey := func(mutation mvcc.Mutation, key keys.Key) int { return bytes.Compare(mutation.Key, key) }
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range d.entries {
		from, _ := slices.BinarySearchFunc(entry.mutations, regionSpan.Start, compareKey)
		if count, _ := slices.BinarySearchFunc(entry.mutations[from:], regionSpan.End, compareKey); count > 0 {
			entry.mutations = slices.Delete(entry.mutations, from, from+count)
			resolutions = append(resolutions, entry.resolution)
		}
	}
	return resolutions
}
