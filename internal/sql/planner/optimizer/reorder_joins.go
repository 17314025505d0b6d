package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// maxReorderedCount limits the relations that are ordered together, which takes cubic time.
const maxReorderedCount = 16

// reorderJoins orders each tree of inner joins. It repeatedly joins the two
// relations with the smallest estimated result, and uses cross joins last.
func (l *lowering) reorderJoins(node *logical.Node) *logical.Node {
	var graph joinGraph
	graph.add(node, maxReorderedCount)
	for i, relation := range graph.relations {
		graph.relations[i] = l.deduplicateSemiJoin(relation.MapInputs(l.reorderJoins))
	}
	for len(graph.relations) > 1 {
		graph.joinBestPair()
	}
	return graph.relations[0]
}

// joinGraph is an inner join of relations on conditions.
type joinGraph struct {
	relations  []*logical.Node
	conditions []*expr.Expr
}

// add adds node as at most capacity relations.
func (g *joinGraph) add(node *logical.Node, capacity int) {
	join, isJoin := node.Operator.(logical.Join)
	if !isJoin || join.Kind != plan.InnerJoin || node.IsCorrelatedJoin() || join.Condition.IsVolatile() || capacity < 2 {
		g.relations = append(g.relations, node)
		return
	}
	countBefore := len(g.relations)
	g.add(node.Inputs[0], capacity-1)
	g.add(node.Inputs[1], capacity-(len(g.relations)-countBefore))
	g.conditions = append(g.conditions, join.Condition.Conjuncts()...)
}

func (g *joinGraph) joinBestPair() {
	var all logical.ColumnSet
	for _, relation := range g.relations {
		all = all.Union(relation.Outputs)
	}
	var best struct {
		join                  *logical.Node
		leftIndex, rightIndex int
		isConnected           bool
		remaining             []*expr.Expr
	}
	for rightIndex, right := range g.relations {
		for leftIndex, left := range g.relations[:rightIndex] {
			conditions, remaining := splitByColumns(g.conditions, all.Subtract(left.Outputs).Subtract(right.Outputs))
			join, isConnected := logical.NewJoin(plan.InnerJoin, left, right, conditions...), len(conditions) > 0
			if best.join == nil || (isConnected && !best.isConnected) || (isConnected == best.isConnected && join.RowCount < best.join.RowCount) {
				best.join, best.leftIndex, best.rightIndex, best.isConnected, best.remaining = join, leftIndex, rightIndex, isConnected, remaining
			}
		}
	}
	g.relations[best.leftIndex], g.conditions = best.join, best.remaining
	g.relations = slices.Delete(g.relations, best.rightIndex, best.rightIndex+1)
}

// deduplicateSemiJoin groups the right input of a semi, anti or mark join by the
// columns that the join compares, so that the stores remove duplicates. A semi join
// then equals an inner join, which can look its left rows up by key.
func (l *lowering) deduplicateSemiJoin(node *logical.Node) *logical.Node {
	join, isJoin := node.Operator.(logical.Join)
	if !isJoin || join.Kind.HasRightColumns() || node.IsCorrelatedJoin() {
		return node
	}
	left, right := node.Inputs[0], node.Inputs[1]
	conditions := expr.NewAnd(join.Condition, join.Test).Conjuncts()
	leftKeys, rightKeys, remaining := logical.SplitEqualities(conditions, left.Outputs, right.Outputs)
	isComputed := func(key *expr.Expr) bool { return key.Kind != expr.KindColumn }
	if len(rightKeys) == 0 || len(remaining) > 0 || slices.ContainsFunc(rightKeys, isComputed) ||
		(join.Test == nil && l.canLookUp(join.Kind, left, right, leftKeys, rightKeys)) {
		return node
	}
	grouped := logical.New(logical.Aggregate{GroupBy: rightKeys}, nil, right)
	if join.Kind == plan.SemiJoin && l.canLookUp(plan.InnerJoin, grouped, left, rightKeys, leftKeys) {
		return logical.NewJoin(plan.InnerJoin, grouped, left, join.Condition)
	}
	if grouped.RowCount < right.RowCount {
		return node.WithInputs(left, grouped)
	}
	return node
}

func (l *lowering) canLookUp(kind plan.JoinKind, left, right *logical.Node, leftKeys, rightKeys []*expr.Expr) bool {
	return l.chooseLookup(joinInputs{left: left, right: right, join: plan.Join{Kind: kind, LeftKeys: leftKeys, RightKeys: rightKeys}}, nil) != nil
}
