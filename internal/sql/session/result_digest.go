package session

import (
	"hash/maphash"
	"time"

	"tessel/internal/sql/planner"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// maxDigestedBytes is the memory of the largest result that a rerun compares.
const maxDigestedBytes = 16 << 10

var digestSeed = maphash.MakeSeed()

// resultDigest is a hash of the columns and rows of a small result. Equal results have equal digests.
type resultDigest struct {
	hash      uint64
	sizeBytes int
	// columnCount excludes the further columns of a batch, which the client does not get.
	columnCount int
	// isComplete is set from begin until the result exceeds maxDigestedBytes.
	isComplete bool
}

func (d *resultDigest) begin(columns []planner.Column) {
	*d = resultDigest{columnCount: len(columns), isComplete: true}
	for _, column := range columns {
		d.add(column.Name, int(column.Type.OID()))
	}
}

func (d *resultDigest) add(text string, tag int) {
	type input struct {
		hash uint64
		text string
		tag  int
	}
	d.hash = maphash.Comparable(digestSeed, input{d.hash, text, tag})
}

func (d *resultDigest) addRows(batch *vector.Batch) {
	for row := 0; row < batch.RowCount && d.isComplete; row++ {
		for _, column := range batch.Columns[:d.columnCount] {
			value := column.Get(row)
			if d.sizeBytes += value.MemorySize(); d.sizeBytes > maxDigestedBytes {
				d.isComplete = false
			} else if value.IsNull() {
				d.add("", 0)
			} else {
				d.add(types.FormatText(column.Type, value, time.UTC), 1)
			}
		}
	}
}
