package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/types"
)

func TestChoiceAmongEqualValuesIsNotRepeatableAsText(t *testing.T) {
	scaledType, err := types.NumericType.WithModifiers(12, 2)
	require.NoError(t, err)
	for _, test := range []struct {
		function     AggregateFunction
		argumentType types.Type
		isStable     bool
	}{
		{AnyValue, types.NumericType, false},
		{AnyValue, scaledType, false},
		{Min, types.NumericType, false},
		{Min, scaledType, true},
		{GroupValue, types.NumericType, false},
		{GroupValue, scaledType, true},
		{Sum, types.NumericType, true},
	} {
		t.Run(string(test.function)+" "+test.argumentType.String(), func(t *testing.T) {
			key, value := expr.NewColumn(0, types.Int4), expr.NewColumn(1, types.NumericType)
			text := &expr.Expr{Kind: expr.KindCast, Type: types.Text, Arguments: []*expr.Expr{value}}
			quotient, err := new(expr.Resolver).Call("/", value, key)
			require.NoError(t, err)
			keys := []*expr.Expr{key}
			rows := NewExchange(NewValues([]types.Type{key.Type, test.argumentType}, nil), keys)
			groups := NewAggregate(rows, Aggregate{
				GroupBy: keys, Calls: []AggregateCall{{Function: test.function, Type: value.Type, Arguments: rows.ListColumns()[1:]}},
			})
			require.True(t, NewStage(groups).IsRepeatable(key))
			for _, outputKey := range []*expr.Expr{text, quotient} {
				require.Equal(t, test.isStable, NewStage(groups).IsRepeatable(outputKey))
			}
			require.Equal(t, test.isStable, NewStage(NewProject(groups, []*expr.Expr{text})).IsRepeatable(expr.NewColumn(0, types.Text)))
			laterRows := NewExchange(NewStage(groups), keys)
			require.Equal(t, test.isStable, NewStage(NewProject(laterRows, laterRows.ListColumns())).IsRepeatable(text))
			require.Equal(t, test.isStable, NewStage(NewJoin(laterRows, rows, Join{Kind: InnerJoin, LeftKeys: keys, RightKeys: keys})).IsRepeatable(key))
		})
	}
}

func TestPartialLimitIsNotRepeatable(t *testing.T) {
	key := expr.NewColumn(0, types.Int4)
	keys, limit := []*expr.Expr{key}, Limit{Count: expr.NewBigint(1), IsPartial: true}
	rows := NewExchange(NewValues([]types.Type{key.Type}, nil), keys)
	require.True(t, NewStage(NewProject(rows, keys)).IsRepeatable(key))
	for _, limited := range []*Node{NewLimit(rows, limit), NewTopN(rows, []SortKey{{Expr: key}}, limit)} {
		require.False(t, NewStage(limited).IsRepeatable(key))
		require.False(t, NewStage(NewProject(NewExchange(NewStage(limited), keys), keys)).IsRepeatable())
	}
}
