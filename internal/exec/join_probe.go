package exec

import (
	"slices"

	"tessel/internal/exec/keytable"
	"tessel/internal/expr"
	"tessel/internal/kernel"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// rowPairs lists pairs of a left and a right row, with ascending left rows.
type rowPairs struct{ left, right []uint32 }

func (p *rowPairs) reset() { p.left, p.right = p.left[:0], p.right[:0] }

func (p *rowPairs) add(left, right uint32) {
	p.left, p.right = append(p.left, left), append(p.right, right)
}

// joinProber joins left batches with a joinTable, on one goroutine.
type joinProber struct {
	*joinTable
	join     *plan.Join
	next     sink
	leftKeys expr.Evaluators
	prober   *keytable.Prober
	// alternativeProbers has at most an element for each of Join.Alternatives.
	alternativeProbers []alternativeProber
	// condition and markCondition are nil if the join has none.
	condition, markCondition *expr.Evaluator

	// batch is the current left batch. Its rows before nextLeftRow have been output.
	batch       *vector.Batch
	nextLeftRow uint32
	// matches holds pairs that match. padded adds the left rows without a match.
	matches, padded rowPairs
	// marks has the result of each left row of a semi, anti or mark join.
	marks vector.Vector

	left, right *vector.Batch
	output      vector.Batch
}

func (x *execution) newProbeStage(t *joinTable) stage {
	return func(next sink) sink {
		p := reuseOperator(x, t.node, t.newProber)
		p.next = next
		p.prober.Reset()
		return p.probe
	}
}

func (t *joinTable) newProber() *joinProber {
	join, environment := t.node.Join, t.execution.environment
	p := &joinProber{
		joinTable: t, join: join, leftKeys: expr.CompileAll(join.LeftKeys, environment), prober: t.keys.NewProber(),
		left: vector.NewBatch(t.node.Inputs[0].Types), right: vector.NewBatch(t.node.Inputs[1].Types),
	}
	if join.Condition != nil {
		p.condition = expr.Compile(join.Condition, environment)
	}
	if join.MarkCondition != nil {
		p.markCondition = expr.Compile(join.MarkCondition, environment)
	}
	return p
}

func (p *joinProber) probe(batch *vector.Batch) error {
	keys, err := p.leftKeys.Evaluate(batch)
	if err != nil {
		return err
	}
	ids, err := p.prober.Find(keys, batch.RowCount, p.execution.environment.Monitor)
	if err != nil {
		return err
	}
	if p.hasNullKey {
		excludeNullKeys(ids, keys)
	}
	p.batch, p.nextLeftRow = batch, 0
	switch {
	case !p.join.Kind.HasRightColumns():
		return p.probeForMarks(ids, keys)
	case !retainsUnmatchedLeft(p.join.Kind):
		return p.findMatches(ids, func() error { return p.emitPairs(p.matches) })
	case p.offsets == nil && p.condition == nil:
		p.padded.left, p.padded.right = vector.ListRows(p.padded.left, len(ids)), vector.ResizeSlice(p.padded.right, len(ids))
		for row, id := range ids {
			p.padded.right[row] = min(id, uint32(p.rowCount))
		}
		return p.emitPairs(p.padded)
	}
	if err := p.findMatches(ids, p.emitPaddedMatches); err != nil {
		return err
	}
	p.padded.reset()
	p.padUntil(uint32(batch.RowCount))
	return p.emitPairs(p.padded)
}

// excludeNullKeys removes the matches of keys with a NULL, which the key table treats as a value.
func excludeNullKeys(ids []uint32, keys []*vector.Vector) {
	for _, key := range keys {
		for row := 0; row < len(ids) && key.Values().Nulls != nil; row++ {
			if key.IsNull(row) {
				ids[row] = keytable.NotFound
			}
		}
	}
}

// findMatches calls consume for each chunk of matching pairs, which it finds in p.matches.
func (p *joinProber) findMatches(ids []uint32, consume func() error) error {
	if p.offsets == nil {
		p.matches.selectFound(ids)
		return p.flushMatches(consume)
	}
	if p.alternatives != nil {
		// If a key fails for some row, the condition decides whether that is an error.
		if err := p.findAlternativeIDs(); err == nil {
			return p.findAlternativeMatches(consume)
		} else if !expr.IsValueError(err) {
			return err
		}
	}
	for cursor := (matchCursor{}); cursor.row < len(ids); {
		cursor = p.matches.expand(ids, p.offsets, p.rowsByKey, cursor)
		if err := p.flushMatches(consume); err != nil {
			return err
		}
	}
	return nil
}

// matchCursor is a left row, and the number of its matches that have been listed.
type matchCursor struct{ row, listedCount int }

// expand sets p to the next batch of pairs of a left row and a right row with its ID.
func (p *rowPairs) expand(ids, offsets, rowsByKey []uint32, cursor matchCursor) matchCursor {
	left, right, count := vector.ResizeSlice(p.left, vector.BatchSize), vector.ResizeSlice(p.right, vector.BatchSize), 0
	for ; cursor.row < len(ids); cursor = (matchCursor{row: cursor.row + 1}) {
		id := ids[cursor.row]
		if id == keytable.NotFound {
			continue
		}
		rightRows := rowsByKey[int(offsets[id])+cursor.listedCount : offsets[id+1]]
		listed := rightRows[:min(len(rightRows), len(left)-count)]
		for _, rightRow := range listed {
			left[count], right[count] = uint32(cursor.row), rightRow
			count++
		}
		if len(listed) < len(rightRows) {
			cursor.listedCount += len(listed)
			break
		}
	}
	p.left, p.right = left[:count], right[:count]
	return cursor
}

// selectFound sets p to the pairs (row, ids[row]) of the IDs that were found.
func (p *rowPairs) selectFound(ids []uint32) {
	p.left = kernel.SelectNotEqual(vector.ResizeSlice(p.left, len(ids)), ids, keytable.NotFound)
	p.right = vector.ResizeSlice(p.right, len(p.left))
	kernel.GatherCodes(p.right, ids, p.left, 0)
}

// flushMatches applies the condition to the candidate pairs, and consumes the rest.
func (p *joinProber) flushMatches(consume func() error) error {
	defer p.matches.reset()
	if err := p.execution.checkCanceled(); err != nil || len(p.matches.left) == 0 {
		return err
	}
	if p.condition != nil {
		selected, err := p.condition.Select(p.gatherPairs(p.matches), nil)
		if err != nil || len(selected) == 0 {
			return err
		}
		left, right := p.matches.left, p.matches.right
		p.matches.reset()
		for _, pair := range selected {
			p.matches.add(left[pair], right[pair])
		}
	}
	return consume()
}

// gatherPairs returns the left and the right columns of pairs.
func (p *joinProber) gatherPairs(pairs rowPairs) *vector.Batch {
	left := p.batch
	// With unique right keys, as many pairs as left rows are those rows in order.
	if p.offsets != nil || len(pairs.left) != left.RowCount {
		left = p.left
		p.gatherUsed(left, p.batch, pairs.left, 0)
	}
	p.gatherUsed(p.right, &p.columns, pairs.right, len(left.Columns))
	p.output.Columns = append(append(p.output.Columns[:0], left.Columns...), p.right.Columns...)
	p.output.RowCount = len(pairs.left)
	return &p.output
}

// gatherUsed is Batch.Gather for the input whose first column has the index firstIndex in a pair.
func (p *joinProber) gatherUsed(target, source *vector.Batch, rows []uint32, firstIndex int) {
	for i, column := range target.Columns {
		if slices.Contains(p.join.UnusedColumns, firstIndex+i) {
			column.SetConstant(types.Null, len(rows))
		} else {
			column.Gather(source.Columns[i], rows)
		}
	}
	target.RowCount = len(rows)
}

func (p *joinProber) emitPairs(pairs rowPairs) error {
	if len(pairs.left) == 0 {
		return nil
	}
	if p.isMatched != nil {
		for _, row := range pairs.right {
			p.isMatched[row] = true
		}
	}
	output := p.gatherPairs(pairs)
	if p.hasLongValue || p.offsets != nil {
		return p.execution.emitInParts(output, p.next)
	}
	return p.next(output)
}

// padUntil pairs the left rows from nextLeftRow to end with the right row of NULLs.
func (p *joinProber) padUntil(end uint32) {
	for ; p.nextLeftRow < end; p.nextLeftRow++ {
		p.padded.add(p.nextLeftRow, uint32(p.rowCount))
	}
}

func (p *joinProber) emitPaddedMatches() error {
	p.padded.reset()
	for i, leftRow := range p.matches.left {
		if leftRow < p.nextLeftRow && p.join.Kind == plan.SingleJoin {
			return expr.NewCardinalityError()
		}
		p.padUntil(leftRow)
		p.padded.add(leftRow, p.matches.right[i])
		p.nextLeftRow = leftRow + 1
	}
	return p.emitPairs(p.padded)
}

func (p *joinProber) probeForMarks(ids []uint32, keys []*vector.Vector) error {
	p.marks.Reset(types.Bool)
	p.marks.Resize(len(ids))
	if p.condition == nil && p.markCondition == nil {
		p.markFoundKeys(ids, keys)
	} else {
		clear(p.marks.Ints)
		if err := p.findMatches(ids, p.markMatches); err != nil {
			return err
		}
	}
	if p.join.Kind == plan.MarkJoin {
		p.output.Columns = append(append(p.output.Columns[:0], p.batch.Columns...), &p.marks)
		p.output.RowCount = len(ids)
		return p.next(&p.output)
	}
	expected := types.NewBool(p.join.Kind == plan.SemiJoin).Int()
	rows, count := vector.ResizeSlice(p.padded.left, len(ids)), 0
	for row, mark := range p.marks.Ints {
		rows[count] = uint32(row)
		if mark == expected && (p.marks.Nulls == nil || !p.marks.Nulls[row]) {
			count++
		}
	}
	p.padded.left = rows
	return emitSelected(p.batch, rows[:count], p.left, p.next)
}

func (p *joinProber) markFoundKeys(ids []uint32, keys []*vector.Vector) {
	for row, id := range ids {
		p.marks.Ints[row] = types.NewBool(id != keytable.NotFound).Int()
	}
	if !p.join.IsNullAware || p.rowCount == 0 {
		return
	}
	for row, id := range ids {
		if id == keytable.NotFound && (p.hasNullKey || keys[0].IsNull(row)) {
			p.marks.SetNull(row)
		}
	}
}

// markMatches merges the result of each pair into the mark of its left row with OR.
func (p *joinProber) markMatches() error {
	if p.markCondition == nil {
		for _, row := range p.matches.left {
			p.marks.Ints[row] = 1
		}
		return nil
	}
	results, err := p.markCondition.Evaluate(p.gatherPairs(p.matches))
	if err != nil {
		return err
	}
	for pair, row := range p.matches.left {
		if result := results.Get(pair); result.Bool() || result.IsNull() && p.marks.Ints[row] == 0 {
			p.marks.Set(int(row), result)
		}
	}
	return nil
}
