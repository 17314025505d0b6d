package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// maxPairsPerRow is the number of pairs with equal keys, for each row of both inputs, up to which a join needs no further hash tables.
const maxPairsPerRow = 4

// completeAlternatives adds the keys and the other conditions of j to each of alternatives, which are of its condition.
func completeAlternatives(j joinInputs, alternatives []logical.Alternative) (completed []logical.Alternative) {
	for _, alternative := range alternatives {
		remaining := slices.Concat(j.join.Condition.Conjuncts(), alternative.Remaining)
		completed = append(completed, logical.Alternative{
			LeftKeys:  slices.Concat(j.join.LeftKeys, guardLeftKeys(alternative.LeftKeys, remaining, j.right.Outputs)),
			RightKeys: slices.Concat(j.join.RightKeys, alternative.RightKeys), Remaining: remaining,
		})
	}
	return completed
}

// listAlternativeKeys returns plan.Join.Alternatives for j, as logical expressions.
func listAlternativeKeys(j joinInputs) (listed []plan.KeyPairs) {
	condition := j.join.Condition
	if condition == nil || !plan.CanPartitionBy(slices.Concat(j.join.LeftKeys, j.join.RightKeys, []*expr.Expr{condition})) {
		return nil
	}
	alternatives := logical.FindAlternatives(condition.Conjuncts(), j.left.Outputs, j.right.Outputs)
	if alternatives == nil || len(j.join.LeftKeys) > 0 && estimateMatchCount(j.left, j.right, j.join.LeftKeys, j.join.RightKeys) <= maxPairsPerRow*(j.left.RowCount+j.right.RowCount) {
		return nil
	}
	for _, alternative := range completeAlternatives(j, alternatives) {
		rightKeys := guardLeftKeys(alternative.RightKeys, alternative.Remaining, j.left.Outputs)
		listed = append(listed, plan.KeyPairs{LeftKeys: alternative.LeftKeys, RightKeys: rightKeys})
	}
	return listed
}
