package segment

import (
	"bytes"
	"sync"

	"tessel/internal/keys"
)

// maxGapCount is the number of listed gaps above which a pass over all regions is cheaper.
const maxGapCount = 4096

// gapList has the spans in which a local replica may hold keys that no segment covers. With it, a
// moved region costs the builder that region, and not a pass over thousands. The zero value is empty.
type gapList struct {
	mutex sync.Mutex
	spans []keys.Span
}

// add copies the bounds of span, which may be a part of a large request.
func (l *gapList) add(span keys.Span) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spans) < maxGapCount {
		l.spans = append(l.spans, keys.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)})
	} else {
		l.spans[0] = keys.FullSpan()
	}
}

func (l *gapList) takeAll() keys.SpanSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	gaps := keys.NewSpanSet(l.spans...)
	l.spans = nil
	return gaps
}
