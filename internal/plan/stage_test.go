package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
	"tessel/internal/types"
)

func TestChoiceAmongEqualValuesIsNotRepeatableAsText(t *testing.T) {
	key, value := expr.NewColumn(0, types.Int4), expr.NewColumn(1, types.NumericType)
	text := &expr.Expr{Kind: expr.KindCast, Type: types.Text, Arguments: []*expr.Expr{value}}
	groups := NewAggregate(&Node{Kind: KindExchange, Types: []types.Type{key.Type, value.Type}}, Aggregate{
		GroupBy: []*expr.Expr{key}, Calls: []AggregateCall{{Function: AnyValue, Type: value.Type, Arguments: []*expr.Expr{value}}},
	})
	require.True(t, groups.IsRepeatable(value))
	require.False(t, groups.IsRepeatable(text))
	require.False(t, NewProject(groups, []*expr.Expr{text}).IsRepeatable())
}
