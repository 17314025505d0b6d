package aggregate

import (
	"math"

	"tessel/internal/plan"
	"tessel/internal/vector"
)

const (
	// Add looks for runs if the first clusterSampleLength keys of a batch have runs of
	// minRunLength rows on average.
	clusterSampleLength = 64
	minRunLength        = 4
)

// Runs describes the maximal sequences of adjacent rows with equal keys in a batch.
// Equal keys of different representation, such as 1.0 and 1.00, may be in two runs.
type Runs struct {
	// Keys has one row per run.
	Keys vector.Batch
	// starts has the first row of each run, and then the row count.
	starts []uint32
	// groups has the group of each run. rowGroups has that of each row, and is empty until it is needed.
	groups, rowGroups []uint32

	gatheredKeys *vector.Batch
	// words and sums are scratch space with one element per row and per run.
	words, sums []int64
}

// FindRuns evaluates the keys of batch. If each of its first rows is a run, it makes every row
// a run without comparing the others. The result is valid until the next call on t.
func (t *Table) FindRuns(batch *vector.Batch) (*Runs, error) {
	keys, err := t.keyEvaluators.Evaluate(batch)
	if err != nil {
		return nil, err
	}
	if all := (vector.Batch{Columns: keys, RowCount: batch.RowCount}); batch.RowCount > clusterSampleLength {
		if t.runs.find(all.Slice(0, clusterSampleLength).Columns, clusterSampleLength); t.runs.Keys.RowCount == clusterSampleLength {
			t.runs.Keys, t.runs.starts = all, vector.ListRows(t.runs.starts, batch.RowCount+1)
			return &t.runs, nil
		}
	}
	t.runs.find(keys, batch.RowCount)
	return &t.runs, nil
}

// getSingleWords returns the values of keys if they are one flat column of integers without NULLs.
func getSingleWords(keys []*vector.Vector) []int64 {
	if len(keys) == 1 && keys[0].IsFlat() && keys[0].Nulls == nil {
		return keys[0].Ints
	}
	return nil
}

// areClustered guesses from the first rows whether finding runs costs less than a lookup per row.
func areClustered(keys []*vector.Vector) bool {
	words := getSingleWords(keys)
	var starts [clusterSampleLength + 1]uint32
	return len(words) >= clusterSampleLength && findRunStarts(starts[:], words[:clusterSampleLength]) <= clusterSampleLength/minRunLength
}

func (r *Runs) find(keys []*vector.Vector, rowCount int) {
	r.starts = vector.ResizeSlice(r.starts, rowCount+1)
	runCount := findRunStarts(r.starts, r.convertToWords(keys, rowCount))
	r.starts[runCount] = uint32(rowCount)
	r.starts, r.Keys = r.starts[:runCount+1], vector.Batch{Columns: keys, RowCount: rowCount}
	if runCount < rowCount {
		r.gatheredKeys.Gather(&r.Keys, r.starts[:runCount])
		r.Keys = *r.gatheredKeys
	}
}

// convertToWords returns one word per row, which differs from the previous word where a run starts.
func (r *Runs) convertToWords(keys []*vector.Vector, rowCount int) []int64 {
	if words := getSingleWords(keys); len(words) > 0 {
		return words
	}
	r.words = vector.ResizeSlice(r.words, rowCount)
	clear(r.words)
	for _, key := range keys {
		if !key.IsConstant {
			countChanges(r.words, key.Codes)
			countChanges(r.words, key.Nulls)
			countChanges(r.words, key.Ints)
			countChanges(r.words, key.Floats)
			countChanges(r.words, key.Strings)
			countChanges(r.words, key.Datums)
		}
	}
	return r.words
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

// findRunStarts returns the number of runs. starts is longer than words, which is not empty.
func findRunStarts(starts []uint32, words []int64) int {
	previous, runCount := words[0], 1
	if starts[0] = 0; words[len(words)-1] == previous {
		if minimum, maximum := vector.FindBounds(words); minimum == maximum {
			return 1
		}
	}
	for row, word := range words {
		// The loop has no branch on the data, which would be mispredicted at each run.
		starts[runCount] = uint32(row)
		var increment int
		if word != previous {
			increment = 1
		}
		runCount, previous = runCount+increment, word
	}
	return runCount
}

func (r *Runs) getRowGroups() []uint32 {
	rowCount := int(r.starts[len(r.groups)])
	if rowCount == len(r.groups) {
		return r.groups
	}
	if len(r.rowGroups) == 0 {
		r.rowGroups = vector.ResizeSlice(r.rowGroups, rowCount)
		for run, group := range r.groups {
			for rows, row := r.rowGroups[r.starts[run]:r.starts[run+1]], 0; row < len(rows); row++ {
				rows[row] = group
			}
		}
	}
	return r.rowGroups
}

// addRuns aggregates batch, whose runs are t.runs and belong to groups.
func (t *Table) addRuns(batch *vector.Batch, groups []uint32) error {
	r := &t.runs
	r.groups, r.rowGroups = groups, r.rowGroups[:0]
	var growth int64
	for i := range t.calls {
		c := &t.calls[i]
		isAdded, err := c.addRuns(batch, r)
		if err == nil && !isAdded {
			err = c.addWithinBudget(batch, r.getRowGroups(), t.rowCounts, &growth)
		}
		if err != nil {
			return err
		}
	}
	for run, group := range groups {
		t.rowCounts[group] += int64(r.starts[run+1] - r.starts[run])
	}
	return nil
}

// AggregateRuns returns one output row for each run of batch, which is a partial
// result that needs no hash table. runs is the latest result of t.FindRuns, and t
// must not be used with Add.
func (t *Table) AggregateRuns(batch *vector.Batch, runs *Runs) (*vector.Batch, error) {
	runCount, keyCount := runs.Keys.RowCount, len(runs.Keys.Columns)
	t.rowCounts = extendWithZeros(t.rowCounts[:0], runCount)
	for i := range t.calls {
		t.calls[i].reset()
		t.calls[i].resize(runCount)
	}
	if len(t.runGroups) < runCount {
		t.runGroups = vector.ListRows(t.runGroups, runCount)
	}
	if err := t.addRuns(batch, t.runGroups[:runCount]); err != nil {
		return nil, err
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

// addRuns accumulates batch with one step per run, if the call counts or sums exactly and ignores no row.
func (c *call) addRuns(batch *vector.Batch, runs *Runs) (isAdded bool, err error) {
	sum, isSum := c.accumulator.(*exactSum)
	switch {
	case c.filter != nil || c.distinct != nil || c.hasOwnCounts || !isSum && c.Function != plan.Count:
		return false, nil
	case len(c.Arguments) == 0:
		return true, nil
	case c.isVolatile || runs.Keys.RowCount == batch.RowCount:
		return false, nil
	}
	inputs, err := c.inputs.Evaluate(batch)
	if err != nil || !inputs[0].IsFlat() || inputs[0].Nulls != nil {
		return false, err
	}
	return !isSum || sum.addRuns(runs, inputs[0]), nil
}

// addRuns is add for flat values without NULLs. It declines if the sum of a run could overflow.
func (a *exactSum) addRuns(runs *Runs, values *vector.Vector) (isAdded bool) {
	if a.numerics != nil || values.Storage() != vector.StorageInts || a.scale != unknownScale && a.scale != values.Scale {
		return false
	}
	// Differences of running totals need no branch at the end of each run.
	runs.words, runs.sums = vector.ResizeSlice(runs.words, values.Length), vector.ResizeSlice(runs.sums, len(runs.groups))
	totals, total, magnitudes := runs.words[:len(values.Ints)], int64(0), int64(0)
	for row, value := range values.Ints {
		total += value
		totals[row], magnitudes = total, magnitudes|(value^value>>63)
	}
	if magnitudes >= math.MaxInt64/int64(values.Length) {
		return false
	}
	total = 0
	for run, end := range runs.starts[1:] {
		runs.sums[run], total = totals[end-1]-total, totals[end-1]
	}
	a.scale = values.Scale
	a.addInts(runs.groups, runs.sums)
	return true
}
