package planner

import (
	"math"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
)

// keepSkippedRows returns a limit that also yields the rows that limit skips, because FOR UPDATE locks them.
// A negative count or offset stays, so that it causes its usual error.
func (b *binder) keepSkippedRows(limit logical.Limit) logical.Limit {
	zero := expr.NewBigint(0)
	b.lockedOffset = must(b.resolver.Call("greatest", limit.Offset, zero))
	limit.Offset = must(b.resolver.Call("least", limit.Offset, zero))
	if count := limit.Count; count != nil {
		maxAddend := must(b.resolver.Operator("-", expr.NewBigint(math.MaxInt64), count))
		sum := must(b.resolver.Operator("+", count, must(b.resolver.Call("least", b.lockedOffset, maxAddend))))
		limit.Count = must(b.resolver.Case([]*expr.Expr{expr.NewCompare(expr.Greater, count, zero)}, []*expr.Expr{sum}, count))
	}
	return limit
}
