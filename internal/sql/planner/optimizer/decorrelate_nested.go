package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// maxUnnestedSize limits the nodes of a join that unnestJoins rewrites, because it copies an input and decorrelates the other again.
const maxUnnestedSize = 48

// unnestJoins decorrelates a join whose right input has joins that refer to its left input, as a subquery within a
// subquery or a nested LATERAL does. It returns nil if it cannot.
func (d decorrelator) unnestJoins(node *logical.Node) *logical.Node {
	join, left, right := node.Operator.(logical.Join), node.Inputs[0], node.Inputs[1]
	switch {
	case node.Size > maxUnnestedSize || join.Condition != nil || join.Test != nil || !startsWithJoin(right) || left.HasAtMostOneRow:
		return nil
	case join.Guard != nil || mayFail(right):
		return nil // The joins would evaluate rows that no run of the subquery reaches.
	case join.Kind == plan.InnerJoin && !hasOrder(left) && !hasOrder(right):
		return d.joinWithFirstInput(left, right)
	case !join.Kind.HasRightColumns() && isRepeatable(left, false):
		return d.joinWithMatchedValues(node, join.Kind)
	default:
		return nil
	}
}

// startsWithJoin reports whether node is filters and projections of a join that treats each of its left rows apart.
func startsWithJoin(node *logical.Node) bool {
	switch operator := node.Operator.(type) {
	case logical.Filter, logical.Project:
		return startsWithJoin(node.Inputs[0])
	case logical.Join:
		return operator.Kind != plan.FullJoin
	default:
		return false
	}
}

// joinWithFirstInput returns the inner join of left and right, which may refer to it. It joins left with
// the first input of the joins in right, so that those find the columns of left in their own left inputs.
func (d decorrelator) joinWithFirstInput(left, right *logical.Node) *logical.Node {
	if !right.Outer.Intersects(left.Outputs) || !startsWithJoin(right) {
		return d.decorrelateJoin(logical.NewJoin(plan.InnerJoin, left, right))
	}
	inputs := slices.Clone(right.Inputs)
	inputs[0] = pushFilters(d.joinWithFirstInput(left, inputs[0]), nil)
	return d.decorrelateJoin(right.WithInputs(inputs...))
}

// joinWithMatchedValues evaluates the right input of a semi, anti or mark join for all distinct values of
// its outer columns together, and then joins the left rows with the values that have a match.
func (d decorrelator) joinWithMatchedValues(node *logical.Node, kind plan.JoinKind) *logical.Node {
	left, right := node.Inputs[0], node.Inputs[1]
	arguments := d.columns.ListColumns(right.Outer.Intersect(left.Outputs))
	var keys []*expr.Expr
	for _, argument := range arguments {
		// Equal values of other types can give different results, as 1.0 and 1.00 do.
		placeholder := types.NewInt(0)
		if kind := argument.Type.Kind; !argument.Type.IsArray && (kind == types.KindText || kind == types.KindVarchar || kind == types.KindUUID) {
			placeholder = types.NewString("")
		} else if argument.Type.Class() != types.ClassInt {
			return nil
		}
		if left.IsNeverNull(argument) {
			keys = append(keys, argument)
			continue
		}
		// NULL must match NULL.
		keys = append(keys, expr.NewIsNull(argument),
			&expr.Expr{Kind: expr.KindCoalesce, Type: argument.Type, Arguments: []*expr.Expr{argument, expr.NewConstant(placeholder, argument.Type)}})
	}
	matchedKeys, equalities := d.columns.NewColumns(keys), make([]*expr.Expr, len(keys))
	for i, key := range keys {
		equalities[i] = expr.NewCompare(expr.Equal, key, matchedKeys[i])
	}
	// The last aggregate hides the second definition of the columns of left.
	matches := d.joinWithFirstInput(logical.New(logical.Aggregate{GroupBy: arguments}, nil, left), right)
	matched := logical.New(logical.Aggregate{GroupBy: matchedKeys}, nil, logical.NewProject(matches, matchedKeys, keys))
	return logical.New(logical.Join{Kind: kind, Condition: expr.NewAnd(equalities...)}, node.Defined, left, matched)
}

// isRepeatable reports whether two evaluations of node in one statement return the same rows. It is false for a table function unless acceptsFunctions is set.
func isRepeatable(node *logical.Node, acceptsFunctions bool) bool {
	switch operator := node.Operator.(type) {
	case logical.TableFunction:
		return acceptsFunctions && !node.IsVolatile
	case logical.Scan:
		return operator.VirtualSchema == ""
	case logical.Aggregate:
		return len(operator.Calls) == 0 && isRepeatable(node.Inputs[0], acceptsFunctions) &&
			!slices.ContainsFunc(operator.GroupBy, func(key *expr.Expr) bool { return key.Type.Class() != types.ClassInt })
	case logical.Filter, logical.Project, logical.Join, logical.Sort, logical.Values, logical.Barrier:
		return !node.IsVolatile && !slices.ContainsFunc(node.Inputs, func(input *logical.Node) bool { return !isRepeatable(input, acceptsFunctions) })
	default:
		return false
	}
}
