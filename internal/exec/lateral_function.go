package exec

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// lateralFunction is an Apply whose right input only filters and projects the rows of a set-returning
// function, as in FROM t, unnest(t.tags). It runs on batches, without a subtree for each left row.
type lateralFunction struct {
	function *plan.Node
	// arguments is over the left columns. filter, which may be nil, and outputs are over the left
	// columns followed by the columns of function.
	arguments, outputs []*expr.Expr
	filter             *expr.Expr
	// keepsEmpty adds a row of NULLs where function returns none. filter is nil then, and outputs are columns.
	keepsEmpty bool
}

// matchLateralFunction returns nil if apply has another form.
func matchLateralFunction(apply *plan.Node) *lateralFunction {
	join, left := apply.Join, apply.Inputs[0]
	f := &lateralFunction{function: apply.Inputs[1], keepsEmpty: join.Kind == plan.LeftJoin}
	var operators []*plan.Node
	for ; f.function.Kind == plan.KindFilter || f.function.Kind == plan.KindProject; f.function = f.function.Inputs[0] {
		operators = append(operators, f.function)
	}
	if f.function.Kind != plan.KindTableFunction || len(join.LeftKeys) > 0 || join.Condition != nil || (join.Kind != plan.InnerJoin && !f.keepsEmpty) {
		return nil
	}
	var rightColumns []*expr.Expr
	for i, columnType := range f.function.Types {
		rightColumns = append(rightColumns, expr.NewColumn(len(left.Types)+i, columnType))
	}
	isSupported := true
	inline := func(expressions ...*expr.Expr) (inlined []*expr.Expr) {
		for _, e := range expressions {
			isSupported = isSupported && !e.IsVolatile() && e.IsSerializable()
			inlined = append(inlined, e.Rewrite(func(node *expr.Expr) *expr.Expr {
				if offset := node.Index - apply.Index; node.Kind == expr.KindParameter && offset >= 0 && offset < len(apply.Expressions) {
					return apply.Expressions[offset]
				} else if node.Kind == expr.KindColumn {
					return rightColumns[node.Index]
				}
				return nil
			}))
		}
		return inlined
	}
	isComputed := func(e *expr.Expr) bool { return e.Kind != expr.KindColumn || e.Index < len(left.Types) }
	f.arguments = inline(f.function.Expressions...)
	computingCount := 0
	for _, operator := range slices.Backward(operators) {
		if operator.Kind == plan.KindFilter {
			f.filter = expr.NewAnd(f.filter, inline(operator.Filter)[0])
		} else if rightColumns = inline(operator.Expressions...); slices.ContainsFunc(rightColumns, isComputed) {
			computingCount++
		}
		// Inlining many projections into each other could take exponential space.
		if !isSupported || computingCount > 2 || (f.keepsEmpty && (f.filter != nil || computingCount > 0)) {
			return nil
		}
	}
	if f.outputs = append(left.ListColumns(), rightColumns...); !isSupported {
		return nil
	}
	return f
}

// newLateralFunctionSink returns a sink of the rows of left.
func (x *execution) newLateralFunctionSink(f *lateralFunction, left *plan.Node, next sink) sink {
	arguments, outputs := expr.CompileAll(f.arguments, x.environment), expr.CompileAll(f.outputs, x.environment)
	var filter *expr.Evaluator
	if f.filter != nil {
		filter = expr.Compile(f.filter, x.environment)
	}
	// Row i of results belongs to the left row leftRows[i].
	repeated, results, selected := vector.NewBatch(left.Types), vector.NewBatch(f.function.Types), vector.NewBatch(slices.Concat(left.Types, f.function.Types))
	var leftRows []uint32
	var values []types.Datum
	project := func(joined *vector.Batch) error {
		columns, err := outputs.Evaluate(joined)
		if err != nil {
			return err
		}
		return x.emitInParts(&vector.Batch{Columns: columns, RowCount: joined.RowCount}, next)
	}
	flush := func(batch *vector.Batch) error {
		defer results.Reset()
		if err := x.checkCanceled(); err != nil || len(leftRows) == 0 {
			return err
		}
		repeated.Gather(batch, leftRows)
		joined := &vector.Batch{Columns: slices.Concat(repeated.Columns, results.Columns), RowCount: len(leftRows)}
		if leftRows = leftRows[:0]; filter == nil {
			return project(joined)
		}
		rows, err := filter.Select(joined, nil)
		if err != nil {
			return err
		}
		return emitSelected(joined, rows, selected, project)
	}
	return func(batch *vector.Batch) error {
		columns, err := arguments.Evaluate(batch)
		var row, resultCount int
		write := func(result ...types.Datum) error {
			results.AppendRow(result)
			if leftRows, resultCount = append(leftRows, uint32(row)), resultCount+1; len(leftRows) < vector.BatchSize {
				return nil
			}
			return flush(batch)
		}
		for ; row < batch.RowCount && err == nil; row++ {
			values, resultCount = (&vector.Batch{Columns: columns}).GetRow(row, values[:0]), 0
			if err = x.callTableFunction(f.function, values, write); err == nil && resultCount == 0 && f.keepsEmpty {
				err = write(types.Null, types.Null)
			}
		}
		if err != nil {
			return err
		}
		return flush(batch)
	}
}
