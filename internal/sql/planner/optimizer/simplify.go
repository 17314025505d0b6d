package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/sql/planner/logical"
	"tessel/internal/types"
)

// simplify folds the constants of every expression and flattens nested unions.
func simplify(node *logical.Node) *logical.Node {
	inputs := node.MapInputs(simplify).Inputs
	operator := node.Operator.MapExpressions(foldConstants)
	if union, isUnion := asUnion(operator); isUnion {
		operator, inputs = flattenUnion(union, inputs)
	}
	if join, isJoin := operator.(logical.Join); isJoin && join.Test != nil {
		operator = simplifyTest(join, inputs)
	}
	return logical.New(operator, node.Defined, inputs...)
}

// simplifyTest moves the comparisons of an ANY subquery that are never NULL to the
// join condition, where they can be hash keys or lookup keys.
func simplifyTest(join logical.Join, inputs []*logical.Node) logical.Join {
	definite, nullable := partition(join.Test.Conjuncts(), func(test *expr.Expr) bool {
		return test.Kind == expr.KindCompare && !slices.ContainsFunc(test.Arguments, func(operand *expr.Expr) bool {
			return !inputs[0].IsNeverNull(operand) && !inputs[1].IsNeverNull(operand)
		})
	})
	join.Condition, join.Test = expr.NewAnd(append(definite, join.Condition)...), expr.NewAnd(nullable...)
	return join
}

func asUnion(operator logical.Operator) (logical.SetOperation, bool) {
	union, isSetOperation := operator.(logical.SetOperation)
	return union, isSetOperation && union.Kind == logical.Union
}

func flattenUnion(union logical.SetOperation, inputs []*logical.Node) (logical.SetOperation, []*logical.Node) {
	var flatColumns [][]*expr.Expr
	var flatInputs []*logical.Node
	for i, input := range inputs {
		if inner, isUnion := asUnion(input.Operator); isUnion && slices.Equal(union.InputColumns[i], input.Defined) {
			flatColumns, flatInputs = append(flatColumns, inner.InputColumns...), append(flatInputs, input.Inputs...)
		} else {
			flatColumns, flatInputs = append(flatColumns, union.InputColumns[i]), append(flatInputs, input)
		}
	}
	union.InputColumns = flatColumns
	return union, flatInputs
}

func isConstant(e *expr.Expr, value types.Datum) bool {
	return e.Kind == expr.KindConstant && e.Value == value
}

func isNullConstant(e *expr.Expr) bool { return isConstant(e, types.Null) }

// foldConstants simplifies e from the leaves up. It leaves a subtree whose
// evaluation fails, because the subtree may never be evaluated.
func foldConstants(e *expr.Expr) *expr.Expr {
	if len(e.Arguments) == 0 {
		return e
	}
	folded := *e
	folded.Arguments = logical.Rewriter(foldConstants).ApplyAll(e.Arguments)
	e = &folded
	switch {
	case e.Kind == expr.KindAnd || e.Kind == expr.KindOr:
		return foldConnective(e)
	case e.Kind == expr.KindNot && e.Arguments[0].Kind != expr.KindConstant:
		return pushNegation(e.Arguments[0])
	case isStrict(e) && slices.ContainsFunc(e.Arguments, isNullConstant):
		return expr.NewConstant(types.Null, e.Type)
	case isFoldable(e):
		if value, err := e.Evaluate(expr.NewFoldingEnvironment(), nil); err == nil && !growsByFolding(e, value) {
			return expr.NewConstant(value, e.Type)
		}
	case e.Kind == expr.KindCompare:
		return compareAsDates(e)
	}
	return e
}

// growsByFolding reports whether value, the result of the call e, would take much more of the plan's memory than its arguments.
func growsByFolding(e *expr.Expr, value types.Datum) bool {
	const maxGrowthBytes = 1 << 10
	growthBytes := value.MemorySize()
	for _, argument := range e.Arguments {
		growthBytes -= argument.Value.MemorySize()
	}
	return e.Kind == expr.KindCall && growthBytes > maxGrowthBytes
}

func isStrict(e *expr.Expr) bool {
	return e.Kind == expr.KindCast || e.Kind == expr.KindCompare || (e.Kind == expr.KindCall && !e.Function.AcceptsNull)
}

// isFoldable reports whether e computes a number or boolean from constants,
// independently of the clock, the time zone and the session.
func isFoldable(e *expr.Expr) bool {
	category := e.Type.Category()
	return (category == types.CategoryNumeric || category == types.CategoryBoolean) &&
		!slices.ContainsFunc(e.Arguments, func(argument *expr.Expr) bool {
			return argument.Kind != expr.KindConstant || argument.Type.Element().Category() == types.CategoryDateTime
		}) && !e.IsVolatile() && e.IsSerializable()
}

func foldConnective(e *expr.Expr) *expr.Expr {
	isOr := e.Kind == expr.KindOr
	if slices.ContainsFunc(e.Arguments, func(operand *expr.Expr) bool { return isConstant(operand, types.NewBool(isOr)) }) {
		return expr.NewBool(isOr)
	}
	operands := slices.DeleteFunc(e.Arguments, func(operand *expr.Expr) bool { return isConstant(operand, types.NewBool(!isOr)) })
	switch {
	case len(operands) == 0:
		return expr.NewBool(!isOr)
	case isOr:
		return factorDisjunction(operands)
	default:
		return expr.NewAnd(operands...)
	}
}

// factorDisjunction rewrites (a AND b) OR (a AND c) to a AND (b OR c), which
// exposes a as a join key or key bound.
func factorDisjunction(operands []*expr.Expr) *expr.Expr {
	common := slices.DeleteFunc(operands[0].Conjuncts(), func(conjunct *expr.Expr) bool {
		return conjunct.IsVolatile() || slices.ContainsFunc(operands[1:], func(operand *expr.Expr) bool {
			return !slices.ContainsFunc(operand.Conjuncts(), conjunct.Equal)
		})
	})
	// An expression that can fail must stay behind the conditions that guard it.
	common = slices.DeleteFunc(common, canFail)
	if len(common) == 0 {
		return expr.NewOr(operands...)
	}
	remainders := logical.Rewriter(func(operand *expr.Expr) *expr.Expr {
		return expr.NewAnd(slices.DeleteFunc(operand.Conjuncts(), func(conjunct *expr.Expr) bool { return slices.ContainsFunc(common, conjunct.Equal) })...)
	}).ApplyAll(operands)
	if slices.Contains(remainders, nil) {
		return expr.NewAnd(common...)
	}
	return expr.NewAnd(append(common, expr.NewOr(remainders...))...)
}

// canFail reports whether evaluating e may raise an error.
func canFail(e *expr.Expr) bool {
	return e.Contains(func(node *expr.Expr) bool { return node.Function != nil || node.Kind == expr.KindCast })
}

// pushNegation returns NOT operand after De Morgan's laws, which hold in three-valued logic.
func pushNegation(operand *expr.Expr) *expr.Expr {
	switch operand.Kind {
	case expr.KindAnd:
		return expr.NewOr(logical.Rewriter(pushNegation).ApplyAll(operand.Arguments)...)
	case expr.KindOr:
		return expr.NewAnd(logical.Rewriter(pushNegation).ApplyAll(operand.Arguments)...)
	default:
		return expr.NewNot(operand)
	}
}
