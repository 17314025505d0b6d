package aggregate

import (
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Runs describes the maximal sequences of adjacent rows with equal keys in a batch.
// Equal keys of different representation, such as 1.0 and 1.00, may be in two runs.
type Runs struct {
	// Keys has one row per run.
	Keys *vector.Batch
	// starts has the first row of each run, and then the row count.
	starts []uint32
	// groups has the run of each row.
	groups       []uint32
	changeCounts []int64
}

// FindRuns evaluates the keys of batch. The result is valid until the next call on t.
func (t *Table) FindRuns(batch *vector.Batch) (*Runs, error) {
	keys, err := t.keyEvaluators.Evaluate(batch)
	if err != nil {
		return nil, err
	}
	r := &t.runs
	r.starts, r.groups = vector.ResizeSlice(r.starts, batch.RowCount+1), vector.ResizeSlice(r.groups, batch.RowCount)
	runCount := numberRuns(r.starts, r.groups, r.convertToWords(keys, batch.RowCount))
	r.starts[runCount] = uint32(batch.RowCount)
	r.starts = r.starts[:runCount+1]
	r.Keys = &vector.Batch{Columns: keys, RowCount: runCount}
	if runCount < batch.RowCount {
		for i, key := range keys {
			t.output.Columns[i].Gather(key, r.starts[:runCount])
		}
		r.Keys.Columns = t.output.Columns[:len(keys)]
	}
	return r, nil
}

// convertToWords returns one word per row, which differs from the previous word where a run starts.
func (r *Runs) convertToWords(keys []*vector.Vector, rowCount int) []int64 {
	if len(keys) == 1 && keys[0].IsFlat() && keys[0].Nulls == nil && len(keys[0].Ints) > 0 {
		return keys[0].Ints
	}
	r.changeCounts = vector.ResizeSlice(r.changeCounts, rowCount)
	clear(r.changeCounts)
	for _, key := range keys {
		if !key.IsConstant {
			countChanges(r.changeCounts, key.Codes)
			countChanges(r.changeCounts, key.Nulls)
			countChanges(r.changeCounts, key.Ints)
			countChanges(r.changeCounts, key.Floats)
			countChanges(r.changeCounts, key.Strings)
			countChanges(r.changeCounts, key.Datums)
		}
	}
	return r.changeCounts
}

// countChanges adds to each row how often values, which may be empty, has changed up to that row.
func countChanges[T comparable](changeCounts []int64, values []T) {
	if len(values) == 0 {
		return
	}
	previous, count := values[0], int64(0)
	for row, value := range values[:len(changeCounts)] {
		if value != previous {
			count++
		}
		changeCounts[row] += count
		previous = value
	}
}

func numberRuns(starts, groups []uint32, words []int64) int {
	previous, runCount := words[0], uint32(1)
	starts[0] = 0
	for row, word := range words[:len(groups)] {
		starts[runCount] = uint32(row)
		var increment uint32
		if word != previous {
			increment = 1
		}
		runCount += increment
		groups[row], previous = runCount-1, word
	}
	return int(runCount)
}

// AggregateRuns returns one output row for each run of batch, which is a partial
// result that needs no hash table. runs is the latest result of t.FindRuns, and t
// must not be used with Add.
func (t *Table) AggregateRuns(batch *vector.Batch, runs *Runs) (*vector.Batch, error) {
	runCount, keyCount := runs.Keys.RowCount, len(runs.Keys.Columns)
	t.rowCounts = extend(t.rowCounts[:0], runCount, 0)
	for i := range t.calls {
		c := &t.calls[i]
		c.reset()
		c.resize(runCount)
		if err := c.add(batch, runs.groups, runs.starts, t.rowCounts); err != nil {
			return nil, err
		}
	}
	for run := range t.rowCounts {
		t.rowCounts[run] = int64(runs.starts[run+1] - runs.starts[run])
	}
	results := t.output.Columns[keyCount:]
	for i, result := range results {
		result.Reset(result.Type)
		if err := t.calls[i].readResults(result, 0, runCount, t.rowCounts); err != nil {
			return nil, err
		}
	}
	return &vector.Batch{Columns: append(runs.Keys.Columns[:keyCount:keyCount], results...), RowCount: runCount}, nil
}

// addRuns is add for a batch in which the groups, all without rows so far, are the
// runs at starts. It keeps a sum in a register, and declines if that overflows.
func (a *exactSum) addRuns(starts []uint32, values *vector.Vector) (isAdded bool) {
	if values.Storage() != vector.StorageInts {
		return false
	}
	for run := range a.sums {
		var sum int64
		for _, value := range values.Ints[starts[run]:starts[run+1]] {
			var ok bool
			if sum, ok = types.AddInts(sum, value); !ok {
				clear(a.sums)
				return false
			}
		}
		a.sums[run] = sum
	}
	a.scale = values.Scale
	return true
}
