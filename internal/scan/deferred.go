package scan

import (
	"slices"

	"tessel/internal/plan"
	"tessel/internal/segment"
	"tessel/internal/types"
)

// The deferred blocks of a scanner are pruned at twice their number after the last time, and at least minPrunedCount.
// Where ties leave more than maxDeferredCount, it defers no more.
const minPrunedCount, maxDeferredCount = 64, 2048

// deferredBlock has rows that were among the first of a top-N when the scanner passed them. Most are displaced
// by later ones, so their other columns are read from the file only after the last morsel.
type deferredBlock struct {
	morsel Morsel
	// firstKey is the first sort key of its rows, in the top-N's order.
	firstKey types.Datum
}

// deferredList belongs to one scanner, and to those of its partitions.
type deferredList struct {
	blocks      []deferredBlock
	prunedCount int
	// isFinal is set once the reads of the blocks are queued.
	isFinal bool
}

func (l *deferredList) prune(ranking *plan.Ranking) {
	l.blocks = slices.DeleteFunc(l.blocks, func(b deferredBlock) bool { return !ranking.MayQualify(b.firstKey) })
	l.prunedCount = len(l.blocks)
}

// deferBlock reports whether it has deferred the selected rows of the reader's block, which belongs to morsel.
func (s *Scanner) deferBlock(morsel *Morsel) (isDeferred bool, err error) {
	b, columnCount := s.blocks, len(s.scan.options.Columns)
	if s.Ranking == nil || s.scan.options.IsOrdered || !b.reader.IsWorthSaving(columnCount, s.Ranking.Column) {
		return false, nil
	}
	l := s.getDeferred()
	if l.prunedCount > maxDeferredCount {
		return false, nil
	}
	if err := b.decodeColumn(s.Ranking.Column); err != nil {
		return false, err
	}
	deferred := Morsel{Span: morsel.Span, block: b.reader.SaveBlock(columnCount)}
	l.blocks = append(l.blocks, deferredBlock{deferred, s.Ranking.Announce(b.decoded.Columns[s.Ranking.Column])})
	if len(l.blocks) >= max(2*l.prunedCount, minPrunedCount) {
		l.prune(s.Ranking)
	}
	return true, nil
}

func (s *Scanner) getDeferred() *deferredList {
	if s.deferred == nil {
		s.deferred = new(deferredList)
	}
	return s.deferred
}

// HasDeferred reports whether TakeDeferred may return a morsel.
func (s *Scanner) HasDeferred() bool { return s.deferred != nil && len(s.deferred.blocks) > 0 }

// TakeDeferred returns the next morsel of deferred rows, or nil. A scanner with a Ranking must run them all after its last
// other morsel, because the spans that it has reported as covered include their rows. Their own spans do not count.
func (s *Scanner) TakeDeferred() *Morsel {
	l := s.deferred
	if l != nil && !l.isFinal {
		l.prune(s.Ranking)
		for i := range l.blocks {
			l.blocks[i].morsel.read = l.blocks[i].morsel.block.ReadAhead()
		}
		l.isFinal = true
	}
	if !s.HasDeferred() {
		return nil
	}
	morsel := &l.blocks[0].morsel
	l.blocks = l.blocks[1:]
	return morsel
}

// IsDeferred reports whether m is a result of Scanner.TakeDeferred.
func (m *Morsel) IsDeferred() bool { return m.block != nil }

func (s *Scanner) runDeferred(block *segment.SavedBlock, consume Consumer) error {
	b := s.getBlockScanner()
	b.reader.OpenBlock(block)
	defer b.reader.Close()
	b.resetDecoded()
	return b.deliverOutput(consume)
}
