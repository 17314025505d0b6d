package optimizer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/expr"
)

func TestManyStatefulCallsAreNotComparedInPairs(t *testing.T) {
	var calls []*expr.Expr
	for i := range int64(1000) {
		calls = append(calls, &expr.Expr{Kind: expr.KindCall, Function: &expr.Function{Name: "nextval"}, Arguments: []*expr.Expr{expr.NewBigint(i)}})
	}
	require.True(t, areIndependent(calls[:3]))
	require.False(t, areIndependent(calls))
}
