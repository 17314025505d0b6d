package exec

import (
	"fmt"
	"slices"
	"sort"

	"tessel/internal/exec/spill"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// blocksPerRun is the number of blocks that a run is cut into, up to a batch each. A
// merge holds one block per run, so it can merge about that many runs within the budget.
const blocksPerRun = 256

// sortedRun is sorted rows on disk.
type sortedRun struct {
	// extents holds the blocks that have not been read.
	extents []spill.Extent
	// The rows of block from position on have been read and not merged.
	block     *vector.Batch
	position  int
	blockSize int64
}

// spillRun moves the buffered rows to a new run.
func (t *topN) spillRun() error { return t.sortRows(t.buffer.rows, t.writeRun) }

func (t *topN) writeRun(buffered *vector.Batch, order []uint32) error {
	run := &sortedRun{block: vector.NewBatch(t.layout.Types)}
	var encoded []byte
	for rows := range slices.Chunk(order, min(len(order)/blocksPerRun+1, vector.BatchSize)) {
		run.block.Gather(buffered, rows)
		encoded = run.block.AppendEncoded(encoded[:0])
		extent, err := t.file.write(t.buffer.budget, encoded)
		if err = getFirstError(err, t.execution.checkCanceled()); err != nil {
			return err
		}
		run.extents = append(run.extents, extent)
	}
	run.block.Reset()
	t.runs = append(t.runs, run)
	t.buffer.clear()
	return nil
}

// mergeRuns is visitSorted for spilled rows. Each step finds the block whose last row
// is the least. No unread row precedes that row, so the step can sort and output the
// rows up to it from all blocks, which reuses the radix sort and needs no heap. Ties keep their order.
func (t *topN) mergeRuns(visit func(rows *vector.Batch, order []uint32) error) error {
	t.execution.statistics.addNote(t.layout.Inputs[0], fmt.Sprintf("Sorted on disk in %d runs", len(t.runs)))
	merged := t.buffer.rows
	for {
		if err := t.readBlocks(); err != nil || len(t.runs) == 0 {
			return err
		}
		var bound []types.Datum
		boundIndex := 0
		for i, run := range t.runs {
			if last := run.block.RowCount - 1; bound == nil || t.compareToKeys(run.block, last, bound) < 0 {
				bound, boundIndex = t.getKeys(run.block, last), i
			}
		}
		merged.Reset()
		for i, run := range t.runs {
			// The next block of the run at boundIndex may have ties of bound, which precede those of later runs.
			end := sort.Search(run.block.RowCount, func(row int) bool {
				order := t.compareToKeys(run.block, row, bound)
				return order > 0 || order == 0 && i > boundIndex
			})
			merged.Append(run.block.Slice(run.position, end))
			run.position = end
		}
		if err := t.sortRows(merged, visit); err != nil {
			return err
		}
	}
}

// readBlocks gives each run a block with unmerged rows, and removes the runs that have none.
func (t *topN) readBlocks() error {
	var size int64
	for _, run := range t.runs {
		if run.position == run.block.RowCount && len(run.extents) > 0 {
			encoded, err := t.file.Read(run.extents[0])
			if err != nil {
				return err
			}
			if _, err := run.block.Decode(encoded); err != nil {
				return err
			}
			run.extents, run.position, run.blockSize = run.extents[1:], 0, run.block.MemorySize()
		}
		size += run.blockSize
	}
	t.runs = slices.DeleteFunc(t.runs, func(run *sortedRun) bool { return run.position == run.block.RowCount })
	return getFirstError(t.execution.checkCanceled(), t.buffer.resize(size))
}
