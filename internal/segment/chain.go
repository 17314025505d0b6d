package segment

import (
	"bytes"
	"errors"
	"sort"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// Opening a segment costs a scan as much as reading about a thousand rows. So adjacent small regions form a chain, which is built like one region.
const (
	maxChainBytes = 4 << 20
	// minChainedRegionBytes bounds the regions of a chain, because empty ones may be about to be loaded.
	minChainedRegionBytes = 16 << 10
)

// listChains returns the table's parts of regions, which are in key order, with those of each chain joined.
func (t *Table) listChains(regions []mvcc.RegionSpan) (chains []keys.Span) {
	tableSpan := keys.TableSpan(t.definition.ID)
	first := sort.Search(len(regions), func(i int) bool { return bytes.Compare(regions[i].Span.End, tableSpan.Start) > 0 })
	var chainBytes int64
	for _, region := range regions[first:] {
		span := region.Span.Intersect(tableSpan)
		if span.IsEmpty() {
			break
		}
		sizeBytes := int64(maxChainBytes)
		if measure := t.store.config.MeasureRegion; measure != nil {
			sizeBytes = max(measure(region.RegionID), minChainedRegionBytes)
		}
		if last := len(chains) - 1; last >= 0 && chainBytes+sizeBytes <= maxChainBytes && bytes.Equal(chains[last].End, span.Start) {
			chains[last].End, chainBytes = span.End, chainBytes+sizeBytes
		} else {
			chains, chainBytes = append(chains, span), sizeBytes
		}
	}
	return chains
}

// chainIterator yields the newest rows of a span of adjacent regions, from one snapshot.
type chainIterator struct {
	rows     mvcc.Iterator
	snapshot *mvcc.Snapshot
	// remaining has the views after the current one, and passedCommitTS is the highest commit_ts in those before it.
	remaining      []mvcc.View
	passedCommitTS protocol.Timestamp
}

// openChain returns nil unless the engine's regions cover span. Otherwise the caller must close the iterator, which has the rows of stagingIDs.
func openChain(engine *mvcc.Engine, span keys.Span, stagingIDs []uint64) (*chainIterator, error) {
	regions := engine.ListRegions(span)
	for i := range regions {
		regions[i].Span = regions[i].Span.Intersect(span)
	}
	snapshot, err := engine.NewSnapshot(protocol.MaxTimestamp, regions)
	if err != nil {
		return nil, err
	}
	coveredEnd := span.Start
	for i := range snapshot.Views {
		view := &snapshot.Views[i]
		if view.IsRejected || !bytes.Equal(view.Span.Start, coveredEnd) || !view.ShowOwnStagings(stagingIDs) {
			return nil, snapshot.Close()
		}
		coveredEnd = view.Span.End
	}
	if !bytes.Equal(coveredEnd, span.End) {
		return nil, snapshot.Close()
	}
	chain := &chainIterator{snapshot: snapshot, remaining: snapshot.Views}
	chain.enterNextView()
	return chain, nil
}

func (c *chainIterator) enterNextView() {
	c.passedCommitTS = c.getMaxCommitTS()
	c.rows.Reset(&c.remaining[0], c.remaining[0].Span, nil, false)
	c.remaining = c.remaining[1:]
}

// advance moves rows to the next row. It returns false at the end of the span or on an error.
func (c *chainIterator) advance() bool {
	for !c.rows.Next() {
		if c.rows.Err() != nil || len(c.remaining) == 0 {
			return false
		}
		c.enterNextView()
	}
	return true
}

// getMaxCommitTS is mvcc.Iterator.MaxCommitTS for all views so far.
func (c *chainIterator) getMaxCommitTS() protocol.Timestamp {
	return max(c.passedCommitTS, c.rows.MaxCommitTS())
}

func (c *chainIterator) close() error { return errors.Join(c.rows.Close(), c.snapshot.Close()) }
