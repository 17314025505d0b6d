package exec

import (
	"context"
	"slices"

	"tessel/internal/admission"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/plan"
	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// RunWithoutOperators is Run, but interprets a plan that satisfies IsPointQuery. Building the operators takes most of the time of such a plan.
func RunWithoutOperators(ctx context.Context, root *plan.Node, options Options, emit func(*vector.Batch) error) error {
	if options.Statistics != nil || !root.IsPointQuery() {
		return Run(ctx, root, options, emit)
	}
	query := pointQuery{ctx: ctx, environment: options.Environment, tables: options.Tables, memory: admission.MemoryAccount{Pool: options.MemoryPool, Limit: maxGetSize}}
	defer query.memory.Clear()
	row, isFound, err := query.evaluate(root)
	if sqlerror.GetCode(err) == sqlerror.OutOfMemory {
		return Run(ctx, root, options, emit) // That waits for an admission.
	} else if err != nil || !isFound {
		return err
	}
	batch := vector.NewBatch(root.Types)
	batch.AppendRow(row)
	return emit(batch)
}

type pointQuery struct {
	ctx         context.Context
	environment *expr.Environment
	tables      TableReader
	memory      admission.MemoryAccount
}

// evaluate returns the row of node, if it has one.
func (q *pointQuery) evaluate(node *plan.Node) (row []types.Datum, isFound bool, err error) {
	if node.Kind == plan.KindGet {
		return q.getRow(node.Scan, node.Scan.Ranges[0].Prefix, nil)
	}
	if row, isFound, err = q.evaluate(node.Inputs[0]); !isFound {
		return nil, false, err
	}
	if node.Kind == plan.KindProject {
		row, err = evaluateOnRow(q.environment, node.Expressions, row)
		return row, err == nil, err
	}
	right, isFound, err := q.getRow(node.Inputs[1].Scan, node.Join.LeftKeys, row)
	if isFound {
		row = append(row, right...)
		isFound, err = q.satisfies(row, node.Join.Condition)
	}
	return row, isFound, err
}

// getRow returns the columns of scan in the row whose key has the values of keyExpressions over input, if it passes the filter.
func (q *pointQuery) getRow(scan *plan.Scan, keyExpressions []*expr.Expr, input []types.Datum) (row []types.Datum, isFound bool, _ error) {
	keyValues, err := evaluateOnRow(q.environment, keyExpressions, input)
	if err != nil || slices.ContainsFunc(keyValues, types.Datum.IsNull) {
		return nil, false, err
	}
	codec := rowcodec.New(scan.Table)
	key := codec.AppendKeyPrefix(nil, keyValues)
	values, err := q.tables.Get(q.ctx, []keys.Key{key}, &q.memory)
	if err != nil || values[0] == nil {
		return nil, false, err
	}
	stored, err := codec.DecodeRow(key, values[0])
	if err != nil {
		return nil, false, err
	}
	row = make([]types.Datum, len(scan.Columns))
	for i, ordinal := range scan.Columns {
		row[i] = stored[ordinal]
	}
	isFound, err = q.satisfies(stored, scan.Filter)
	return row, isFound, err
}

// satisfies evaluates condition, which may be nil.
func (q *pointQuery) satisfies(row []types.Datum, condition *expr.Expr) (bool, error) {
	if condition == nil {
		return true, nil
	}
	value, err := condition.Evaluate(q.environment, row)
	return err == nil && !value.IsNull() && value.Bool(), err
}
