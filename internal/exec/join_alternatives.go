package exec

import (
	"slices"

	"tessel/internal/exec/keytable"
	"tessel/internal/exec/rowsort"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// alternativeIndex indexes the rows of a joinTable by one of plan.Join.Alternatives.
type alternativeIndex struct {
	keys *keytable.Table
	// The rows of an ID are rowsByKey[offsets[id]:offsets[id+1]].
	offsets, rowsByKey []uint32
}

// indexAlternatives sets t.alternatives, unless a key fails for some row. The condition then decides whether that is an error.
// The join also does without them if they would take more memory than they leave.
func (t *joinTable) indexAlternatives() error {
	var indexes []alternativeIndex
	tableSize := t.buffer.size
	for _, alternative := range t.node.Join.Alternatives {
		index, evaluators := alternativeIndex{keys: keytable.New(plan.ListTypes(alternative.RightKeys))}, expr.CompileAll(alternative.RightKeys, t.execution.environment)
		ids, initialSize := make([]uint32, 0, t.rowCount), t.buffer.size
		err := t.execution.emitAll(t.buffer.rows, func(batch *vector.Batch) error {
			keys, err := evaluators.Evaluate(batch)
			if err != nil {
				return err
			}
			batchIDs, err := index.keys.Insert(keys, batch.RowCount, t.execution.environment.Monitor)
			if ids = append(ids, batchIDs...); err != nil {
				return err
			}
			return t.buffer.resize(initialSize + index.keys.MemorySize() + 4*int64(len(ids)+index.keys.Count()))
		})
		if expr.IsValueError(err) || sqlerror.GetCode(err) == sqlerror.OutOfMemory || err == nil && t.buffer.size-tableSize > t.execution.budget.getAvailable() {
			return t.buffer.resize(tableSize)
		} else if err != nil {
			return err
		}
		index.keys.BuildFilter()
		index.offsets = make([]uint32, index.keys.Count()+1)
		index.rowsByKey = rowsort.SortByBucket(nil, index.offsets, ids)
		indexes = append(indexes, index)
	}
	t.alternatives = indexes
	return nil
}

// alternativeProber is the state of a joinProber for one alternativeIndex.
type alternativeProber struct {
	leftKeys expr.Evaluators
	// prober belongs to keys, which each build of the table replaces.
	keys   *keytable.Table
	prober *keytable.Prober
	ids    []uint32
}

// findAlternativeIDs looks the current batch up in each of p.alternatives.
func (p *joinProber) findAlternativeIDs() error {
	environment := p.execution.environment
	for i, index := range p.alternatives {
		if i == len(p.alternativeProbers) {
			p.alternativeProbers = append(p.alternativeProbers, alternativeProber{leftKeys: expr.CompileAll(p.join.Alternatives[i].LeftKeys, environment)})
		}
		state := &p.alternativeProbers[i]
		if state.keys != index.keys {
			state.keys, state.prober = index.keys, index.keys.NewProber()
		}
		keys, err := state.leftKeys.Evaluate(p.batch)
		if err != nil {
			return err
		}
		if state.ids, err = state.prober.Find(keys, p.batch.RowCount, environment.Monitor); err != nil {
			return err
		}
		excludeNullKeys(state.ids, keys)
	}
	return nil
}

// findAlternativeMatches is findMatches after findAlternativeIDs. A pair that several alternatives have is listed once.
func (p *joinProber) findAlternativeMatches(consume func() error) error {
	var rightRows []uint32
	for row := range p.batch.RowCount {
		rightRows = rightRows[:0]
		for i, index := range p.alternatives {
			if id := p.alternativeProbers[i].ids[row]; id != keytable.NotFound {
				rightRows = append(rightRows, index.rowsByKey[index.offsets[id]:index.offsets[id+1]]...)
			}
		}
		slices.Sort(rightRows)
		for _, rightRow := range slices.Compact(rightRows) {
			if p.matches.add(uint32(row), rightRow); len(p.matches.left) < vector.BatchSize {
				continue
			}
			if err := p.flushMatches(consume); err != nil {
				return err
			}
		}
	}
	return p.flushMatches(consume)
}
