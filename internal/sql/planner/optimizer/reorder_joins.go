package optimizer

import (
	"cmp"
	"math/bits"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

const (
	// maxReorderedCount limits the inputs that are ordered together.
	maxReorderedCount = 16
	// maxEnumeratedCount limits the inputs of which all orders are compared, which takes exponential time.
	maxEnumeratedCount = 8
)

// reorderJoins gives each tree of inner, left, semi and anti joins its cheapest order. It uses cross joins last.
func (l *lowering) reorderJoins(node *logical.Node) *logical.Node {
	graph := newJoinGraph(node)
	if graph.countInputs() == 1 {
		return l.deduplicateSemiJoin(node.MapInputs(l.reorderJoins))
	}
	graph.addImpliedFilters()
	graph.collectEquivalences()
	search := joinSearch{joinGraph: graph, columns: graph.listColumns()}
	var trees []*joinTree
	for _, relation := range graph.relations {
		relation = l.deduplicateSemiJoin(relation.MapInputs(l.reorderJoins))
		trees = append(trees, &joinTree{node: relation, inputs: 1 << len(trees), cost: relation.EstimateReadCount()})
	}
	for i, attached := range graph.attachments {
		right := l.reorderJoins(attached.right)
		trees = append(trees, &joinTree{node: right, inputs: 1 << len(trees), cost: right.EstimateReadCount(), attachment: &graph.attachments[i]})
	}
	for len(trees) > 1 {
		if len(trees) <= maxEnumeratedCount {
			if best := search.enumerateOrders(trees); best != nil {
				return l.finishTree(best)
			}
		}
		trees = search.joinBestPair(trees)
	}
	return l.finishTree(trees[0])
}

// joinTree is a join of some inputs of a joinGraph.
type joinTree struct {
	node   *logical.Node
	inputs inputSet
	cost   float64
	// attachment is set if node is its right input, which is not joined yet.
	attachment *attachment
	// left and right are nil for a single input.
	left, right *joinTree
}

// finishTree applies deduplicateSemiJoin to the joins of tree.
func (l *lowering) finishTree(tree *joinTree) *logical.Node {
	if tree.left == nil {
		return tree.node
	}
	join, conditions := tree.node, []*expr.Expr(nil)
	if filter, isFilter := join.Operator.(logical.Filter); isFilter {
		join, conditions = join.Inputs[0], filter.Condition.Conjuncts()
	}
	return logical.NewFilter(l.deduplicateSemiJoin(join.WithInputs(l.finishTree(tree.left), l.finishTree(tree.right))), conditions...)
}

type joinSearch struct {
	*joinGraph
	columns logical.ColumnSet
}

// joinTrees returns nil if the trees cannot be joined yet, or if that is a cross join and allowsCrossJoin is not set.
func (s joinSearch) joinTrees(left, right *joinTree, allowsCrossJoin bool) *joinTree {
	if left.attachment != nil {
		left, right = right, left
	}
	if left.attachment != nil || right.attachment != nil && !right.attachment.used.Subtract(left.node.Outputs).IsEmpty() {
		return nil
	}
	// Each condition is applied by the first join that has its columns. One without columns belongs to the last.
	missing := s.columns.Subtract(left.node.Outputs).Subtract(right.node.Outputs)
	tree := &joinTree{inputs: left.inputs | right.inputs, left: left, right: right}
	conditions := s.listEqualities(left.inputs, right.inputs)
	for _, condition := range s.conditions {
		if !missing.IsUsedBy(condition) && !s.isApplied(condition, left) && !s.isApplied(condition, right) &&
			(s.columns.IsUsedBy(condition) || bits.OnesCount32(uint32(tree.inputs)) == s.countInputs()) {
			conditions = append(conditions, condition)
		}
	}
	var join *logical.Node
	switch {
	case right.attachment != nil:
		join = logical.New(right.attachment.join, nil, left.node, right.node)
		tree.node = logical.NewFilter(join, conditions...)
	case len(conditions) == 0 && !allowsCrossJoin:
		return nil
	default:
		join = logical.NewJoin(plan.InnerJoin, left.node, right.node, conditions...)
		tree.node = join
	}
	tree.cost = estimateJoinCost(join, left.cost, right.cost)
	return tree
}

// isApplied reports whether a join within tree has applied condition.
func (s joinSearch) isApplied(condition *expr.Expr, tree *joinTree) bool {
	return tree.left != nil && s.columns.IsUsedBy(condition) && !s.columns.Subtract(tree.node.Outputs).IsUsedBy(condition)
}

// enumerateOrders returns the cheapest join of all trees that has no cross join, or nil.
func (s joinSearch) enumerateOrders(trees []*joinTree) *joinTree {
	best := make([]*joinTree, 1<<len(trees))
	for i, tree := range trees {
		best[1<<i] = tree
	}
	for set := 3; set < len(best); set++ {
		// left has the lowest element of set, so each split occurs once.
		rest := set & (set - 1)
		for right := rest; right > 0; right = (right - 1) & rest {
			if left := set &^ right; best[left] != nil && best[right] != nil {
				if tree := s.joinTrees(best[left], best[right], false); tree != nil && (best[set] == nil || tree.cost < best[set].cost) {
					best[set] = tree
				}
			}
		}
	}
	return best[len(best)-1]
}

// joinBestPair replaces the two trees with the smallest estimated result by their join.
func (s joinSearch) joinBestPair(trees []*joinTree) []*joinTree {
	var best *joinTree
	for _, allowsCrossJoin := range []bool{false, true} {
		for i, right := range trees {
			for _, left := range trees[:i] {
				if tree := s.joinTrees(left, right, allowsCrossJoin); tree != nil && (best == nil || tree.node.RowCount < best.node.RowCount) {
					best = tree
				}
			}
		}
		if best != nil {
			break
		}
	}
	trees[slices.Index(trees, best.left)] = best
	return slices.DeleteFunc(trees, func(tree *joinTree) bool { return tree == best.right })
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
	if join.Kind == plan.SemiJoin && (len(remaining) > 0 || slices.ContainsFunc(rightKeys, isComputed)) {
		return cmp.Or(l.invertSemiJoin(node, join), node)
	}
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
	j := joinInputs{left: left, right: right, join: plan.Join{Kind: kind, LeftKeys: leftKeys, RightKeys: rightKeys}}
	return l.chooseLookup(j, nil) != nil || l.planCandidateLookup(j) != nil
}
