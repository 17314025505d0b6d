package exec

import (
	"cmp"

	"tessel/internal/exec/keytable"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// newDistinctSink returns a sink that passes to next the first row of each key.
// Its rows have the types of node.
func (x *execution) newDistinctSink(node *plan.Node, keys []*expr.Expr, memory *reservation, next sink) sink {
	evaluators, seen, output := expr.CompileAll(keys, x.environment), keytable.New(plan.ListTypes(keys)), vector.NewBatch(node.Types)
	return func(batch *vector.Batch) error {
		values, err := evaluators.Evaluate(batch)
		if err != nil {
			return err
		}
		if _, err := seen.Insert(values, batch.RowCount, x.environment.Monitor); err != nil {
			return err
		}
		if err := memory.resize(seen.MemorySize()); err != nil {
			return err
		}
		return emitSelected(batch, seen.NewRows(), output, next)
	}
}

func (x *execution) runDistinct(node *plan.Node, out consumer) error {
	memory := x.budget.newReservation("hash table of DISTINCT")
	defer memory.release()
	return x.run(node.Inputs[0], newSerialConsumer(x.newDistinctSink(node, node.Expressions, &memory, out.newSink())))
}

func (x *execution) runUnionAll(node *plan.Node, out consumer) error {
	for _, input := range node.Inputs {
		if err := x.run(input, out); err != nil {
			return err
		}
	}
	return nil
}

// rowCounter counts the occurrences of each distinct row.
type rowCounter struct {
	keys   expr.Evaluators
	rows   *keytable.Table
	counts []int64
	memory reservation
}

// getIDs returns the index in counts of each row of batch.
func (c *rowCounter) getIDs(batch *vector.Batch, monitor types.Monitor) ([]uint32, error) {
	keys, err := c.keys.Evaluate(batch)
	if err != nil {
		return nil, err
	}
	ids, err := c.rows.Insert(keys, batch.RowCount, monitor)
	if err != nil {
		return nil, err
	}
	c.counts = append(c.counts, make([]int64, len(c.rows.NewRows()))...)
	return ids, c.memory.resize(c.rows.MemorySize() + 8*int64(cap(c.counts)))
}

// runSetOperation counts the right rows. Each left row then consumes one occurrence.
func (x *execution) runSetOperation(node *plan.Node, out consumer) error {
	keys := expr.CompileAll(expr.ListComparisonKeys(node.Types), x.environment)
	counter := rowCounter{keys: keys, rows: keytable.New(node.Types), memory: x.budget.newReservation("hash table of a set operation")}
	defer counter.memory.release()
	err := x.run(node.Inputs[1], newSerialConsumer(func(batch *vector.Batch) error {
		ids, err := counter.getIDs(batch, x.environment.Monitor)
		for _, id := range ids {
			counter.counts[id]++
		}
		return err
	}))
	if err != nil {
		return err
	}
	next, output, isIntersect := out.newSink(), vector.NewBatch(node.Types), node.SetOperation == plan.Intersect
	var selected []uint32
	return x.run(node.Inputs[0], newSerialConsumer(func(batch *vector.Batch) error {
		ids, err := counter.getIDs(batch, x.environment.Monitor)
		if err != nil {
			return err
		}
		selected = selected[:0]
		for row, id := range ids {
			count := &counter.counts[id]
			if *count > 0 == isIntersect {
				selected = append(selected, uint32(row))
			}
			// Without ALL, the new count rejects every later duplicate.
			switch {
			case node.IsAll:
				*count--
			case isIntersect:
				*count = 0
			default:
				*count = 1
			}
		}
		return emitSelected(batch, selected, output, next)
	}))
}

func (x *execution) runRecursiveUnion(node *plan.Node, out consumer) error {
	distinctMemory, workMemory := x.budget.newReservation("hash table of UNION"), x.budget.newReservation("work table")
	defer distinctMemory.release()
	defer workMemory.release()
	added, next := x.newRowBuffer(node, "result of a recursive step"), out.newSink()
	defer added.release()
	receive := func(batch *vector.Batch) error {
		if err := added.add(batch); err != nil {
			return err
		}
		return next(batch)
	}
	if !node.IsAll {
		receive = x.newDistinctSink(node, expr.ListComparisonKeys(node.Types), &distinctMemory, receive)
	}
	runStep, workRows := x.prepareRecursiveStep(node, receive), vector.NewBatch(node.Types)
	err := x.run(node.Inputs[0], newSerialConsumer(receive))
	for err == nil && added.rows.RowCount > 0 {
		workMemory.release()
		workMemory.size, added.size = added.size, 0
		workRows, added.rows = added.rows, workRows
		added.rows.Reset()
		err = runStep(workRows)
	}
	return err
}

// prepareRecursiveStep returns a function that runs the recursive input of union on a work table. A step
// that only filters and projects is built once, because that costs more than running it on a few rows.
func (x *execution) prepareRecursiveStep(union *plan.Node, receive sink) func(workRows *vector.Batch) error {
	node, next := union.Inputs[1], receive
	for ; x.statistics == nil && (node.Kind == plan.KindFilter || node.Kind == plan.KindProject); node = node.Inputs[0] {
		next = x.newRowStage(node)(next)
	}
	if x.statistics == nil && node.Kind == plan.KindWorkTable && node.Index == union.Index {
		return func(workRows *vector.Batch) error { return cmp.Or(x.checkCanceled(), x.emitAll(workRows, next)) }
	}
	scope := x.withWorkTable(union.Index, nil)
	return func(workRows *vector.Batch) error {
		scope.workTables[union.Index] = func(out consumer) error { return x.emitAll(workRows, out.newSink()) }
		defer scope.startMonitor()()
		return scope.run(union.Inputs[1], newSerialConsumer(receive))
	}
}
