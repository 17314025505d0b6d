package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// joinGraph is a tree of joins, taken apart: the inner join of relations on conditions and
// equivalences, and the attachments, which commute with that.
type joinGraph struct {
	relations   []*logical.Node
	attachments []attachment
	// conditions may use the right columns of attachments.
	conditions []*expr.Expr
	// equivalences holds disjoint sets of equal columns of relations.
	equivalences [][]member
}

// attachment is a left, semi or anti join, whose left input may be any that has the columns of its condition.
type attachment struct {
	join  logical.Join
	right *logical.Node
	used  logical.ColumnSet
}

// member is a column of the relation at relationIndex.
type member struct {
	column        *expr.Expr
	relationIndex int
}

// newJoinGraph takes node apart. Left, semi and anti joins keep their positions if a condition can fail, because
// moving one would evaluate it, or the conditions above it, for rows that do not reach them.
func newJoinGraph(node *logical.Node) *joinGraph {
	g := &joinGraph{}
	if g.add(node, maxReorderedCount, plan.InnerJoin, plan.LeftJoin, plan.SemiJoin, plan.AntiJoin); len(g.attachments) == 0 {
		return g
	}
	conditions, columns := slices.Clone(g.conditions), g.listColumns()
	for _, attached := range g.attachments {
		conditions = append(conditions, attached.join.Condition, attached.join.Test)
	}
	if slices.ContainsFunc(conditions, func(condition *expr.Expr) bool { return logical.NeedsGuard(condition, columns) }) {
		g = &joinGraph{}
		g.add(node, maxReorderedCount, plan.InnerJoin)
	}
	return g
}

// add adds node as at most capacity relations and attachments. It takes apart only the joins of kinds.
func (g *joinGraph) add(node *logical.Node, capacity int, kinds ...plan.JoinKind) {
	join, isJoin := node.Operator.(logical.Join)
	if !isJoin || !slices.Contains(kinds, join.Kind) ||
		node.IsCorrelatedJoin() || join.Condition.IsVolatile() || join.Test.IsVolatile() || capacity < 2 {
		g.relations = append(g.relations, node)
		return
	}
	countBefore := g.countInputs()
	if g.add(node.Inputs[0], capacity-1, kinds...); join.Kind != plan.InnerJoin {
		g.attachments = append(g.attachments, attachment{join: join, right: node.Inputs[1], used: node.Used.Intersect(node.Inputs[0].Outputs)})
		return
	}
	g.add(node.Inputs[1], capacity-(g.countInputs()-countBefore), kinds...)
	g.conditions = append(g.conditions, join.Condition.Conjuncts()...)
}

func (g *joinGraph) countInputs() int { return len(g.relations) + len(g.attachments) }

// listColumns returns the columns that the inputs of g produce.
func (g *joinGraph) listColumns() (columns logical.ColumnSet) {
	for _, relation := range g.relations {
		columns = columns.Union(relation.Outputs)
	}
	for _, attached := range g.attachments {
		columns = columns.Union(attached.right.Outputs)
	}
	return columns
}

// addImpliedFilters filters each relation by what the disjunctions among the conditions require of it:
// (a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4) implies a.x = 1 OR a.x = 3.
func (g *joinGraph) addImpliedFilters() {
	all := g.listColumns()
	for _, condition := range g.conditions {
		for i := 0; i < len(g.relations) && condition.Kind == expr.KindOr; i++ {
			own, others := g.relations[i].Outputs, all.Subtract(g.relations[i].Outputs)
			others = others.Union(collectFallibleColumns(g.relations[i]))
			parts := logical.Rewriter(func(operand *expr.Expr) *expr.Expr {
				local, _ := partition(operand.Conjuncts(), func(e *expr.Expr) bool { return own.IsUsedBy(e) && !others.IsUsedBy(e) && !canFail(e) })
				return expr.NewAnd(local...)
			}).ApplyAll(condition.Arguments)
			if !slices.Contains(parts, nil) {
				g.relations[i] = pushFilters(g.relations[i], factorDisjunction(parts).Conjuncts())
			}
		}
	}
}

// collectEquivalences moves the equalities of two columns from conditions to equivalences, so that
// any two relations of a set can be joined.
func (g *joinGraph) collectEquivalences() {
	g.conditions = slices.DeleteFunc(g.conditions, func(condition *expr.Expr) bool {
		if condition.Kind != expr.KindCompare || condition.Comparison != expr.Equal {
			return false
		}
		var merged []member
		for _, column := range condition.Arguments {
			index := slices.IndexFunc(g.relations, func(relation *logical.Node) bool { return relation.Outputs.Contains(column.Index) })
			if column.Kind != expr.KindColumn || index < 0 || column.Equal(condition.Arguments[0]) && len(merged) > 0 {
				return false
			}
			merged = append(merged, member{column, index})
		}
		if a, b := merged[0].column.Type, merged[1].column.Type; a.WithoutModifier() != b.WithoutModifier() && (!a.IsInteger() || !b.IsInteger()) {
			return false
		}
		g.mergeEquivalences(merged)
		return true
	})
	// A relation keeps one member in each set.
	for i, members := range g.equivalences {
		g.equivalences[i] = nil
		for _, added := range members {
			if index := slices.IndexFunc(g.equivalences[i], func(kept member) bool { return kept.relationIndex == added.relationIndex }); index >= 0 {
				equality := expr.NewCompare(expr.Equal, g.equivalences[i][index].column, added.column)
				g.relations[added.relationIndex] = pushFilters(g.relations[added.relationIndex], []*expr.Expr{equality})
			} else {
				g.equivalences[i] = append(g.equivalences[i], added)
			}
		}
	}
}

func (g *joinGraph) mergeEquivalences(pair []member) {
	isIn := func(members []member) func(member) bool {
		return func(m member) bool {
			return slices.ContainsFunc(members, func(other member) bool { return other.column.Index == m.column.Index })
		}
	}
	var merged []member
	g.equivalences = slices.DeleteFunc(g.equivalences, func(members []member) bool {
		isMerged := slices.ContainsFunc(pair, isIn(members))
		if isMerged {
			merged = append(merged, members...)
		}
		return isMerged
	})
	g.equivalences = append(g.equivalences, append(merged, slices.DeleteFunc(pair, isIn(merged))...))
}

// inputSet has a bit for each relation of a joinGraph, and then one for each attachment.
type inputSet uint32

func (s inputSet) contains(index int) bool { return s>>index&1 != 0 }

// listEqualities returns one equality for each equivalence that has members in both left and right. It prefers
// the relation that supplies the most of them, which may be its composite key, and then the largest, which is probably scanned.
func (g *joinGraph) listEqualities(left, right inputSet) (equalities []*expr.Expr) {
	var shared [][]member
	var counts [maxReorderedCount]int
	for _, members := range g.equivalences {
		var relations inputSet
		for _, m := range members {
			relations |= 1 << m.relationIndex
		}
		if relations&left != 0 && relations&right != 0 {
			shared = append(shared, members)
			for _, m := range members {
				counts[m.relationIndex]++
			}
		}
	}
	choose := func(members []member, side inputSet) *expr.Expr {
		var best member
		for _, m := range members {
			if i, j := m.relationIndex, best.relationIndex; side.contains(i) &&
				(best.column == nil || counts[i] > counts[j] || counts[i] == counts[j] && g.relations[i].RowCount > g.relations[j].RowCount) {
				best = m
			}
		}
		return best.column
	}
	for _, members := range shared {
		equalities = append(equalities, expr.NewCompare(expr.Equal, choose(members, left), choose(members, right)))
	}
	return equalities
}
