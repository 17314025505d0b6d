package expr

import "tessel/internal/vector"

// Evaluators computes a list of expressions over batches, under the rules of Evaluator.
type Evaluators struct {
	evaluators []*Evaluator
	results    []*vector.Vector
}

// CompileAll returns the evaluators of expressions.
func CompileAll(expressions []*Expr, environment *Environment) Evaluators {
	all := Evaluators{evaluators: make([]*Evaluator, len(expressions)), results: make([]*vector.Vector, len(expressions))}
	for i, e := range expressions {
		all.evaluators[i] = Compile(e, environment)
	}
	return all
}

// Evaluate returns one vector per expression. The caller may replace the elements
// of the slice, which the next call overwrites.
func (all Evaluators) Evaluate(batch *vector.Batch) (results []*vector.Vector, err error) {
	for i, evaluator := range all.evaluators {
		if all.results[i], err = evaluator.Evaluate(batch); err != nil {
			return nil, err
		}
	}
	return all.results, nil
}
