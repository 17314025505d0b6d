package expr

import (
	"slices"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// Evaluators computes a list of expressions over batches, under the rules of Evaluator.
type Evaluators struct {
	evaluators []*Evaluator
	results    []*vector.Vector
	// sequential holds the indexes of the expressions that are evaluated together, one row at a time.
	sequential []int
}

// CompileAll returns the evaluators of expressions.
func CompileAll(expressions []*Expr, environment *Environment) Evaluators {
	all := Evaluators{evaluators: make([]*Evaluator, len(expressions)), results: make([]*vector.Vector, len(expressions))}
	for i, e := range expressions {
		all.evaluators[i] = Compile(e, environment)
	}
	all.sequential = listSequential(expressions)
	return all
}

// listSequential returns the indexes of the expressions that call a function of the session, if one of
// those calls can observe another. currval, for example, must follow the nextval of its own row.
func listSequential(expressions []*Expr) (indexes []int) {
	callCount, hasEffect := 0, false
	for i, e := range expressions {
		e.Walk(func(node *Expr) bool {
			if node.Function != nil && node.Function.key == "" {
				callCount, hasEffect, indexes = callCount+1, hasEffect || node.Function.Volatility == Volatile, append(indexes, i)
			}
			return true
		})
	}
	if callCount < 2 || !hasEffect {
		return nil
	}
	return slices.Compact(indexes)
}

// Evaluate returns one vector per expression. The caller may replace the elements
// of the slice, which the next call overwrites.
func (all Evaluators) Evaluate(batch *vector.Batch) (results []*vector.Vector, err error) {
	for i, evaluator := range all.evaluators {
		if slices.Contains(all.sequential, i) {
			all.results[i] = vector.New(evaluator.expr.Type)
		} else if all.results[i], err = evaluator.Evaluate(batch); err != nil {
			return nil, err
		}
	}
	if all.sequential != nil {
		err = all.evaluateSequential(batch)
	}
	return all.results, err
}

func (all Evaluators) evaluateSequential(batch *vector.Batch) error {
	buffer := make([]types.Datum, len(batch.Columns))
	for row := range batch.RowCount {
		for _, i := range all.sequential {
			value, err := all.evaluators[i].interpretRow(batch, row, buffer)
			if err != nil {
				return err
			}
			all.results[i].AppendDatum(value)
		}
	}
	return nil
}
