package expr

import (
	"slices"

	"tessel/internal/types"
)

// Walk calls visit on e and, if visit returns true, walks its arguments. Like
// the other traversals in this file, it accepts a nil e.
func (e *Expr) Walk(visit func(*Expr) bool) {
	if e == nil || !visit(e) {
		return
	}
	for _, argument := range e.Arguments {
		argument.Walk(visit)
	}
}

// Contains reports whether matches is true for any node of e.
func (e *Expr) Contains(matches func(*Expr) bool) bool {
	isFound := false
	e.Walk(func(node *Expr) bool {
		isFound = isFound || matches(node)
		return !isFound
	})
	return isFound
}

// Rewrite replaces nodes from the root down. If replace returns nil, the node is
// kept and its arguments are rewritten. Unchanged subtrees are shared with e.
func (e *Expr) Rewrite(replace func(*Expr) *Expr) *Expr {
	if e == nil {
		return nil
	}
	if replacement := replace(e); replacement != nil {
		return replacement
	}
	result := e
	for i, argument := range e.Arguments {
		rewritten := argument.Rewrite(replace)
		if rewritten == argument {
			continue
		}
		if result == e {
			copied := *e
			copied.Arguments, result = slices.Clone(e.Arguments), &copied
		}
		result.Arguments[i] = rewritten
	}
	return result
}

// MapColumns returns e with each column index replaced by mapIndex(index).
func (e *Expr) MapColumns(mapIndex func(index int) int) *Expr {
	return e.Rewrite(func(node *Expr) *Expr {
		if node.Kind != KindColumn {
			return nil
		}
		return NewColumn(mapIndex(node.Index), node.Type)
	})
}

// Columns returns the distinct column indexes of e in ascending order.
func (e *Expr) Columns() []int {
	var indexes []int
	e.Walk(func(node *Expr) bool {
		if node.Kind == KindColumn {
			indexes = append(indexes, node.Index)
		}
		return true
	})
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// Equal reports whether e and other are the same tree.
func (e *Expr) Equal(other *Expr) bool {
	if e == nil || other == nil || e == other {
		return e == other
	}
	return e.Kind == other.Kind && e.Type == other.Type && e.Comparison == other.Comparison &&
		e.Index == other.Index && e.Value == other.Value && e.IsExplicit == other.IsExplicit && e.Saturates == other.Saturates &&
		e.Function.isSame(other.Function) && slices.EqualFunc(e.Arguments, other.Arguments, (*Expr).Equal)
}

// IsVolatile reports whether two evaluations of e on one row may differ.
func (e *Expr) IsVolatile() bool {
	return e.Contains(func(node *Expr) bool { return node.Function != nil && node.Function.Volatility == Volatile })
}

// IsRepeatable reports whether another server with the same settings gets the same values from e: it reads no clock and no state of the session.
// A column of text is assumed to have no word such as 'today'.
func (e *Expr) IsRepeatable() bool {
	return !e.IsVolatile() && e.IsSerializable() && !e.Contains(func(node *Expr) bool {
		return node.Function != nil && node.Function.clockReading != 0 || node.Kind == KindCast && node.IsRowIndependent() && node.ListClockReadings() != 0
	})
}

// IsRowIndependent reports whether e has one value for all rows of an execution,
// so that it can serve as a key bound.
func (e *Expr) IsRowIndependent() bool {
	return !e.IsVolatile() && !e.Contains(func(node *Expr) bool { return node.Kind == KindColumn })
}

// IsConditional reports whether e evaluates its arguments from left to right, and only those that it needs.
func (e *Expr) IsConditional() bool {
	return e.Kind == KindCase || e.Kind == KindCoalesce || e.Kind == KindAnd || e.Kind == KindOr
}

// IsIntegerAsNumeric reports whether e casts an integer to a numeric without a precision.
func (e *Expr) IsIntegerAsNumeric() bool {
	return e.Kind == KindCast && e.Type == types.NumericType && e.Arguments[0].Type.IsInteger()
}

// HasScalarCall reports whether e calls a function once per row for lack of a
// kernel, which takes tens of times longer than decoding a column.
func (e *Expr) HasScalarCall() bool {
	return e.Contains(func(node *Expr) bool {
		return node.Function != nil && node.Function.kernel == nil && !node.IsRowIndependent()
	})
}

// IsSerializable reports whether e can be sent to another node, which is false
// if it calls one of Resolver.Functions, or clock_timestamp.
func (e *Expr) IsSerializable() bool {
	return !e.Contains(func(node *Expr) bool {
		return node.Function != nil && (node.Function.key == "" || node.Function.clockReading == CurrentTime)
	})
}

// IsStatefulCall reports whether e itself calls a volatile function of the session, such as nextval
// or currval. The number and the order of such calls are observable.
func (e *Expr) IsStatefulCall() bool {
	return e.Function != nil && e.Function.key == "" && e.Function.Volatility == Volatile
}

// HasStatefulCall reports whether IsStatefulCall is true for any node of e.
func (e *Expr) HasStatefulCall() bool { return e.Contains((*Expr).IsStatefulCall) }

// PropagatesNull reports whether e is certainly NULL if every column for which
// isNull returns true is NULL.
func (e *Expr) PropagatesNull(isNull func(column int) bool) bool {
	propagates := func(argument *Expr) bool { return argument.PropagatesNull(isNull) }
	switch e.Kind {
	case KindColumn:
		return isNull(e.Index)
	case KindIn:
		return propagates(e.Arguments[0])
	default:
		return e.isStrict() && slices.ContainsFunc(e.Arguments, propagates)
	}
}
