package exec

import (
	"math"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// emitSelected passes the given ascending rows of batch to next, using scratch.
func emitSelected(batch *vector.Batch, rows []uint32, scratch *vector.Batch, next sink) error {
	switch len(rows) {
	case 0:
		return nil
	case batch.RowCount:
		return next(batch)
	}
	scratch.Gather(batch, rows)
	return next(scratch)
}

// splitIntoRows returns newInstance with batches of one row as its input.
func splitIntoRows(newInstance stage) stage {
	return func(next sink) sink {
		push := newInstance(next)
		return func(batch *vector.Batch) (err error) {
			for row := 0; row < batch.RowCount && err == nil; row++ {
				err = push(batch.Slice(row, row+1))
			}
			return err
		}
	}
}

// filterOperator is the state of a filter on one goroutine.
type filterOperator struct {
	predicate *expr.Evaluator
	output    *vector.Batch
}

func (x *execution) newFilterStage(node *plan.Node) stage {
	return func(next sink) sink {
		filter := reuseOperator(x, node, func() filterOperator {
			return filterOperator{predicate: expr.Compile(node.Filter, x.environment), output: vector.NewBatch(node.Types)}
		})
		return func(batch *vector.Batch) error {
			rows, err := filter.predicate.Select(batch, nil)
			if err != nil {
				return err
			}
			return emitSelected(batch, rows, filter.output, next)
		}
	}
}

// mayLengthenRows reports whether a projection computes or repeats a value of variable length.
func mayLengthenRows(expressions []*expr.Expr) bool {
	isProjected := map[int]bool{}
	for _, e := range expressions {
		if e.Type.Class() == types.ClassInt || e.Type.Class() == types.ClassFloat {
			continue
		}
		if e.Kind != expr.KindColumn || isProjected[e.Index] {
			return true
		}
		isProjected[e.Index] = true
	}
	return false
}

func (x *execution) newProjectStage(node *plan.Node) stage {
	computesLongValues := mayLengthenRows(node.Expressions)
	return func(next sink) sink {
		evaluators := reuseOperator(x, node, func() expr.Evaluators { return expr.CompileAll(node.Expressions, x.environment) })
		var output vector.Batch
		return func(batch *vector.Batch) (err error) {
			if output.Columns, err = evaluators.Evaluate(batch); err != nil {
				return err
			}
			if output.RowCount = batch.RowCount; computesLongValues {
				return x.emitInParts(&output, next)
			}
			return next(&output)
		}
	}
}

// newRowStage returns the stage of a Filter or a Project.
func (x *execution) newRowStage(node *plan.Node) stage {
	if node.Kind == plan.KindFilter {
		return x.newFilterStage(node)
	}
	return x.newProjectStage(node)
}

// rowRange is the rows [start, end) that a Limit selects.
type rowRange struct{ start, end int64 }

// noLimit is the end of a rowRange without a count.
const noLimit = math.MaxInt64

func (x *execution) evaluateLimit(limit *plan.Limit) (selected rowRange, err error) {
	if limit == nil {
		return rowRange{end: noLimit}, nil
	}
	if selected.start, err = x.evaluateRowCount(limit.Offset, 0, "OFFSET", sqlerror.InvalidRowCountInResultOffsetClause); err != nil {
		return selected, err
	}
	count, err := x.evaluateRowCount(limit.Count, noLimit, "LIMIT", sqlerror.InvalidRowCountInLimitClause)
	var isInRange bool
	if selected.end, isInRange = types.AddInts(selected.start, count); !isInRange {
		selected.end = noLimit
	}
	if limit.IsPartial {
		selected.start = 0
	}
	return selected, err
}

func (x *execution) evaluateRowCount(count *expr.Expr, defaultCount int64, clause string, code sqlerror.Code) (int64, error) {
	if count == nil {
		return defaultCount, nil
	}
	value, err := count.Evaluate(x.environment, nil)
	switch {
	case err != nil || value.IsNull():
		return defaultCount, err
	case value.Int() < 0:
		return 0, sqlerror.New(code, "%s must not be negative", clause)
	}
	return value.Int(), nil
}

// intersect returns the part of r within the length rows that start at offset, relative to offset.
func (r rowRange) intersect(offset int64, length int) (start, end int) {
	return int(min(max(r.start-offset, 0), int64(length))), int(min(max(r.end-offset, 0), int64(length)))
}

// emit passes to next the part of batch within r. offset is the index of its first row.
func (r rowRange) emit(batch *vector.Batch, offset int64, next sink) error {
	if start, end := r.intersect(offset, batch.RowCount); start < end {
		return next(batch.Slice(start, end))
	}
	return nil
}

func (x *execution) runLimit(node *plan.Node, out consumer) error {
	selected, err := x.evaluateLimit(node.Limit)
	if err != nil || selected.start == selected.end {
		return err
	}
	next := out.newSink()
	var rowCount int64
	return x.runUntil(node.Inputs[0], func(batch *vector.Batch) (bool, error) {
		err := selected.emit(batch, rowCount, next)
		rowCount += int64(batch.RowCount)
		return rowCount >= selected.end, err
	})
}
