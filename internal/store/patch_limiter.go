package store

import (
	"errors"
	"sync"
	"time"
	"unsafe"

	"tessel/internal/admission"
	"tessel/internal/mvcc"
	"tessel/internal/timeutil"
)

// A read turns each committed lock into a patch. After a large transaction, many reads that did so at once would starve the resolution
// of those locks. So a store admits such reads one at a time, and the others take new views after a pause. They wait for no writer:
// only the commits up to their timestamp count, and their resolution ends the wait for all of them.

const (
	// maxUnlimitedPatchCount is the number of committed locks up to which a read needs no admission.
	maxUnlimitedPatchCount = 16 << 10
	// pausePerPatch follows a build. It is several times the CPU time that a patch takes in the build and the scan.
	pausePerPatch = time.Microsecond
)

var (
	errPatchesNotAdmitted = errors.New("the read must wait for its turn or for the resolution of its locks")
	patchBackoff          = timeutil.Backoff{Min: 20 * time.Millisecond, Max: 200 * time.Millisecond}
)

// patchLimiter admits the reads with many committed locks. The zero value is ready, and it is safe for concurrent use.
type patchLimiter struct {
	mutex         sync.Mutex
	isBuilding    bool
	nextBuildTime time.Time
}

// tryAdmit reports whether a read may build patchCount patches now, and then charges memory for them. finish must follow the build.
func (l *patchLimiter) tryAdmit(patchCount int, memory *admission.MemoryAccount) (finish func(), isAdmitted bool) {
	if patchCount <= maxUnlimitedPatchCount {
		return func() {}, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	demand := admission.Demand{SizeBytes: int64(patchCount) * int64(unsafe.Sizeof(mvcc.Patch{})), StartTime: time.Now()}
	if l.isBuilding || demand.StartTime.Before(l.nextBuildTime) || !memory.TryReserve(demand) {
		return nil, false
	}
	l.isBuilding = true
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isBuilding, l.nextBuildTime = false, time.Now().Add(time.Duration(patchCount)*pausePerPatch)
	}, true
}
