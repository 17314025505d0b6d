package exec

import (
	"context"
	"encoding/binary"

	"tessel/internal/exec/aggregate"
	"tessel/internal/plan"
)

// Combiner turns pages of one fragment into one page for the union of their key ranges, so that a
// store can coordinate others. It merges few groups and top-N rows, and concatenates everything else.
// After the last AddPage, the methods that finish a Fragment apply. It is not safe for concurrent use.
type Combiner struct {
	*Fragment
	// mergeBatches is nil if the root merges nothing.
	mergeBatches func(batches []byte) error
}

// NewCombiner decodes GatherRequest.Fragment.
func NewCombiner(ctx context.Context, encoded []byte, budget *Budget) (c *Combiner, err error) {
	defer recoverAsError(&err)
	f, err := decodeFragment(ctx, encoded, budget)
	if err != nil {
		return nil, err
	}
	c = &Combiner{Fragment: f}
	x, root := f.execution, f.nodes[0]
	switch root.Kind {
	case plan.KindAggregate:
		_, final, _ := root.Aggregate.Split()
		f.aggregation = &partialAggregation{execution: x, aggregate: root.Aggregate, merged: aggregate.NewTable(&final, x.environment)}
		c.mergeBatches = x.newChunkReader(root, f.aggregation.merged.Add)
	case plan.KindSort:
		if f.topN, err = x.newTopN(root); err == nil {
			c.mergeBatches = x.newChunkReader(root, f.topN.newSink())
		}
	}
	return c, err
}

// AddPage adds a result of Fragment.Finish, and retains it.
func (c *Combiner) AddPage(page []byte) (err error) {
	defer recoverAsError(&err)
	counters, chunks, err := splitPage(page)
	if err != nil {
		return err
	}
	// The root's count is that of the rows that the combiner merges and emits itself.
	for i := range min(len(c.counters), len(counters)/wireIntSize) {
		if i > 0 || c.mergeBatches == nil {
			c.counters[i].Add(int64(binary.LittleEndian.Uint64(counters[i*wireIntSize:])))
		}
	}
	return visitChunks(chunks, func(part chunk) error {
		hasManyGroups := c.aggregation != nil && c.aggregation.merged.GroupCount() > maxMergedGroupCount
		if c.mergeBatches == nil || part.partition != notPartitioned || hasManyGroups {
			return c.addChunks(part.encoded)
		}
		return c.mergeBatches(part.batches)
	})
}
