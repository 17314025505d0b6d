package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
)

// hasStatefulCall is expr.Expr.HasStatefulCall for value and its deferred columns.
func (b *binder) hasStatefulCall(value *expr.Expr) bool {
	return value.HasStatefulCall() || b.hasDeferredStatefulCall(value)
}

func (b *binder) hasDeferredStatefulCall(value *expr.Expr) bool {
	return b.matchesDeferred(value, (*expr.Expr).HasStatefulCall, (*logical.Node).HasStatefulCall)
}

// matchesDeferred reports whether value needs a deferred column whose value or subquery matches.
func (b *binder) matchesDeferred(value *expr.Expr, matchesValue func(*expr.Expr) bool, matchesSubquery func(*logical.Node) bool) bool {
	return len(b.deferred) > 0 && value.Contains(func(node *expr.Expr) bool {
		definition, isDeferred := b.deferred[node.Index]
		return node.Kind == expr.KindColumn && isDeferred && (matchesValue(definition.value) ||
			definition.subquery != nil && matchesSubquery(definition.subquery) || b.matchesDeferred(definition.value, matchesValue, matchesSubquery))
	})
}

// projectStatefulCalls is projectRelation for only the columns with stateful calls.
func (b *binder) projectStatefulCalls(query relation) relation {
	values := listValues(query.columns)
	node := b.replaceStatefulValues(query.node, values)
	return relation{node, replaceValues(query.columns, values)}
}

// replaceStatefulValues overwrites each of values that has a stateful call with a column of the result, which extends input.
func (b *binder) replaceStatefulValues(input *logical.Node, values []*expr.Expr) *logical.Node {
	node, columns := b.project(input, slices.DeleteFunc(slices.Clone(values), func(value *expr.Expr) bool { return !b.hasStatefulCall(value) }))
	for i, value := range values {
		if b.hasStatefulCall(value) {
			values[i], columns = columns[0], columns[1:]
		}
	}
	return node
}

// projectEarlierCalls projects the stateful calls of values that precede one in a deferred column, which would otherwise run first.
func (b *binder) projectEarlierCalls(input *logical.Node, values []*expr.Expr) (*logical.Node, []*expr.Expr) {
	for i, value := range slices.Backward(values) {
		if !b.hasDeferredStatefulCall(value) {
			continue
		}
		values = slices.Clone(values)
		input = b.replaceStatefulValues(input, values[:i])
		values[i] = new(*value)
		if value.IsConditional() {
			values[i].Arguments = slices.Clone(value.Arguments)
			input = b.replaceStatefulValues(input, values[i].Arguments[:1]) // The other operands are conditional.
		} else {
			input, values[i].Arguments = b.projectEarlierCalls(input, value.Arguments)
		}
		break
	}
	return input, values
}

// listEarlyOutputs returns the outputs of s whose stateful calls precede sorting by keys and the set-returning
// functions. PostgreSQL postpones only the volatile outputs that are no key, and a lazy reference is not volatile.
func (b *binder) listEarlyOutputs(s selection, keys []*expr.Expr) (early []*expr.Expr) {
	others := slices.Clone(keys)
	for _, function := range s.setFunctions {
		others = append(others, function.ListExpressions()...)
	}
	if len(others) == 0 {
		return nil
	}
	outputs := listValues(s.columns)
	if stateful := slices.DeleteFunc(append(others, outputs...), func(e *expr.Expr) bool { return !b.hasStatefulCall(e) }); len(stateful) < 2 {
		return nil
	}
	for _, output := range outputs {
		if b.usesSetFunction(s.setFunctions, output) {
			break
		} else if !b.hasStatefulCall(output) {
			continue
		}
		isVolatile := output.IsVolatile() || b.matchesDeferred(output, (*expr.Expr).IsVolatile, func(subquery *logical.Node) bool { return subquery.IsVolatile })
		if isVolatile && len(s.setFunctions) > 0 {
			break // It runs for each result of the functions.
		}
		if !isVolatile || s.isDistinct || slices.ContainsFunc(keys, output.Equal) {
			early = append(early, output)
		}
	}
	return early
}
