package segment

import (
	"bytes"
	"sort"

	"tessel/internal/keys"
)

// replacement substitutes segments, which cover its valid span, for old. They inherit its versions, except those
// among the first mergedCount that are at or below their baseTS.
type replacement struct {
	old         *Segment
	segments    []*Segment
	mergedCount int
	// inheritedCount is the length of the prefix of old's log that segments have inherited.
	inheritedCount int
}

// installSegments writes the files of segments, and substitutes them for old. It returns false if old has
// been dropped, has overflowed, or has been trimmed since they were planned.
func (w *worker) installSegments(old *Segment, segments []*Segment, mergedCount int) (isInstalled bool, err error) {
	store, r := old.table.store, replacement{old: old, segments: segments, mergedCount: mergedCount}
	for _, s := range segments {
		s.log.isQueued.Store(true) // Maintenance must not visit it yet.
		if err == nil && !s.isPlaceholder() {
			err = store.writeFile(s.getNewestLayer())
		}
	}
	// The first reader of a busy segment would otherwise index the versions of the last seconds, while all others wait for it.
	if err == nil && !old.isIdle() && !old.isSuccessor() && store.overlayBytes.Load()+old.log.sizeBytes.Load() < store.getOverlayLimit() {
		r.inheritVersions()
		for i := 0; i < len(segments) && err == nil && !segments[i].isPlaceholder(); i++ {
			err = w.indexOverlay(segments[i])
		}
	}
	isInstalled = err == nil && r.apply()
	for _, s := range segments {
		if !isInstalled {
			store.overlayBytes.Add(-s.log.release())
			store.discardFile(s.getNewestLayer())
		} else if s.log.isQueued.Store(false); s.log.sizeBytes.Load() > 0 || s.log.isOverflowed.Load() {
			s.enqueue()
		}
	}
	return isInstalled, err
}

func (r *replacement) getSpan() keys.Span {
	return keys.Span{Start: r.segments[0].span.Start, End: r.segments[len(r.segments)-1].span.End}
}

func (r *replacement) apply() bool {
	old, t, span := r.old, r.old.table, r.getSpan()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list := t.getList(old)
	if list.findSegment(span.Start) != old || !span.Equal(old.validSpan) || old.log.isOverflowed.Load() {
		return false
	}
	for _, s := range r.segments {
		s.stagingStartTS = old.stagingStartTS
		s.lastUse.Store(old.lastUse.Load())
	}
	t.spliceLocked(list, span, r.segments...)
	r.inheritVersions()
	return true
}

// inheritVersions copies the versions that have arrived since its last call.
func (r *replacement) inheritVersions() {
	versions, span, s := r.old.log.getVersions(), r.getSpan(), r.segments[0]
	for ; r.inheritedCount < versions.count(); r.inheritedCount++ {
		if r.inheritedCount < r.mergedCount && versions.getCommitTS(r.inheritedCount) <= s.baseTS {
			continue
		}
		version := versions.getVersion(r.inheritedCount)
		if !s.span.ContainsKey(version.Key) {
			if !span.ContainsKey(version.Key) {
				continue
			}
			s = r.segments[sort.Search(len(r.segments), func(i int) bool { return bytes.Compare(r.segments[i].span.End, version.Key) > 0 })]
		}
		s.recordVersion(&version)
	}
}
