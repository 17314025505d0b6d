package expr

import (
	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// NewTry returns a filter that may run before the guards of condition. It keeps the rows for which condition raises a value error.
func NewTry(condition *Expr) *Expr { return newPredicate(KindTry, condition) }

// IsValueError reports whether the operands of an expression may have caused err, unlike a cancellation or a fault of the cluster.
func IsValueError(err error) bool {
	switch sqlerror.GetCode(err)[:2] {
	case "0A", "21", "22", "3F", "42", "54":
		return true
	default:
		return false
	}
}

func (e *Expr) evaluateTry(environment *Environment, row []types.Datum) (types.Datum, error) {
	value, err := e.Arguments[0].Evaluate(environment, row)
	if IsValueError(err) {
		return types.NewBool(true), nil
	}
	return value, err
}

// tryNode computes KindTry. It repeats a batch that fails row by row.
type tryNode struct {
	expr        *Expr
	environment *Environment
	columns     []int
	condition   node
	result      vector.Vector
}

func (n *tryNode) evaluate(in input) (*vector.Vector, error) {
	if values, err := n.condition.evaluate(in); !IsValueError(err) {
		return values, err
	}
	if in.rows == nil {
		in.rows = vector.ListRows(nil, in.batch.RowCount)
	}
	n.result.Reset(types.Bool)
	values := make([]types.Datum, len(in.batch.Columns))
	for _, row := range in.rows {
		for _, column := range n.columns {
			values[column] = in.batch.Columns[column].Get(int(row))
		}
		value, err := n.expr.evaluateTry(n.environment, values)
		if err != nil {
			return nil, err
		}
		n.result.AppendDatum(value)
	}
	return &n.result, nil
}
