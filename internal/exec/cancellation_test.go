package exec_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"tessel/internal/exec/aggregate"
	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

type canceledMonitor struct{}

func (canceledMonitor) Report(int64) error { return context.Canceled }

func newLongNumbers() *vector.Batch {
	batch := vector.NewBatch([]types.Type{types.NumericType})
	for i := range 100 {
		batch.AppendRow([]types.Datum{types.NewNumeric(types.NumericFromInt(int64(i)).Shift(1000))})
	}
	return batch
}

func TestAggregatesCheckForACancellationWithinOneBatch(t *testing.T) {
	value := expr.NewColumn(0, types.NumericType)
	sorted := newAggregateCall("array_agg", newInt(1))
	sorted.OrderBy = []plan.SortKey{{Expr: value}}
	fractions := expr.NewConstant(types.NewArray(slices.Repeat([]types.Datum{types.NewFloat(0.5)}, 1000)), types.Float8.Array())
	percentiles := plan.AggregateCall{
		Function: plan.PercentileDisc, Type: types.Int8.Array(), Arguments: []*expr.Expr{fractions, newInt(1)}, OrderBy: []plan.SortKey{{Expr: newInt(1)}},
	}
	for _, call := range []plan.AggregateCall{newAggregateCall("sum", value), newAggregateCall("max", value), newAggregateCall("stddev", value), sorted, percentiles} {
		table := aggregate.NewTable(&plan.Aggregate{Calls: []plan.AggregateCall{call}}, &expr.Environment{Monitor: canceledMonitor{}})
		err := table.Add(newLongNumbers())
		if err == nil {
			err = table.Emit(func(*vector.Batch) error { return errors.New("the aggregate has a result") })
		}
		assert.ErrorIs(t, err, context.Canceled, call.Function)
	}
}

func TestHashKeysCheckForACancellationWithinOneBatch(t *testing.T) {
	definition := &plan.Aggregate{GroupBy: []*expr.Expr{expr.NewColumn(0, types.NumericType)}}
	table := aggregate.NewTable(definition, &expr.Environment{Monitor: canceledMonitor{}})
	assert.ErrorIs(t, table.Add(newLongNumbers()), context.Canceled, "all keys were hashed")
}

func TestInListChecksForACancellationWithinOneBatch(t *testing.T) {
	zero := expr.NewConstant(types.NewNumeric(types.Numeric{}), types.NumericType)
	membership := &expr.Expr{Kind: expr.KindIn, Type: types.Bool, Arguments: []*expr.Expr{expr.NewColumn(0, types.NumericType), zero}}
	_, err := expr.Compile(membership, &expr.Environment{Monitor: canceledMonitor{}}).Evaluate(newLongNumbers())
	assert.ErrorIs(t, err, context.Canceled)
}
