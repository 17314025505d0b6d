package optimizer

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner/logical"
)

// settingCapturer replaces the calls of current_setting that PostgreSQL evaluates once for a scan: those in a key bound
// and in a condition without columns. Each becomes a lazy parameter, so a set_config for one row cannot select further rows.
// The replacement is volatile too, so the first evaluation keeps its position in the plan.
type settingCapturer struct {
	*lowering
	captures []settingCapture
}

// settingCapture is a replaced call, and the outer column that holds its first result.
type settingCapture struct{ column, call *expr.Expr }

// captureAllSettings returns root with the calls of its conditions replaced, and their captures. If a condition would
// keep a call, it returns root unchanged, because a mix of captured and repeated reads may match no plan of PostgreSQL.
func (l *lowering) captureAllSettings(root *logical.Node) (*logical.Node, []settingCapture) {
	if !l.changesSettings {
		return root, nil
	}
	capturer := settingCapturer{lowering: l}
	if captured := capturer.captureSettings(root); !hasSettingCondition(captured) {
		return captured, capturer.captures
	}
	return root, nil
}

// hasSettingCondition reports whether a Filter or a Join of the subtree node calls the volatile current_setting.
func hasSettingCondition(node *logical.Node) bool {
	switch node.Operator.(type) {
	case logical.Filter, logical.Join:
		if slices.ContainsFunc(listStatefulCalls(node.ListExpressions()), isSettingCall) {
			return true
		}
	}
	return slices.ContainsFunc(node.Inputs, hasSettingCondition)
}

// captureSettings rewrites the conditions of the subtree node, except those that may run repeatedly or whose input has a side effect.
func (c *settingCapturer) captureSettings(node *logical.Node) *logical.Node {
	inputs, hasCondition := slices.Clone(node.Inputs), false
	singleRunCount := len(inputs)
	switch operator := node.Operator.(type) {
	case logical.Filter:
		hasCondition = true
	case logical.SetOperation:
		if operator.Kind == logical.RecursiveUnion {
			singleRunCount = 1
		}
	case logical.Join:
		if node.IsCorrelatedJoin() || inputs[0].HasSideEffect() {
			singleRunCount = 1
		} else {
			hasCondition = operator.Kind == plan.InnerJoin
		}
	}
	for i, input := range inputs[:singleRunCount] {
		inputs[i] = c.captureSettings(input)
	}
	if !hasCondition || slices.ContainsFunc(inputs, (*logical.Node).HasSideEffect) {
		return node.WithInputs(inputs...)
	}
	operator := node.Operator.MapExpressions(func(condition *expr.Expr) *expr.Expr { return c.rewriteCondition(node, condition) })
	return logical.New(operator, node.Defined, inputs...)
}

// rewriteCondition captures the calls of condition, which belongs to the Filter or inner Join node.
func (c *settingCapturer) rewriteCondition(node *logical.Node, condition *expr.Expr) *expr.Expr {
	conjuncts := condition.Conjuncts()
	// stable holds conjuncts with a column for each call.
	stable, candidates := make([]*expr.Expr, len(conjuncts)), make([][]settingCapture, len(conjuncts))
	for i, conjunct := range conjuncts {
		stable[i] = conjunct.Rewrite(func(call *expr.Expr) *expr.Expr {
			if !isSettingRead(call) {
				return nil
			}
			column := c.columns.NewColumn(call.Type)
			candidates[i] = append(candidates[i], settingCapture{column, call})
			return column
		})
	}
	for i := range conjuncts {
		if stable[i].IsVolatile() && stable[i].HasSideEffect() {
			break // The later conjuncts see the side effect for their own row.
		} else if len(candidates[i]) == 0 {
			continue
		}
		captured := logical.CollectColumns(stable[i])
		if !logical.IsConstantOver(stable[i], node.Outputs) {
			// A key range takes the first of several bounds.
			captured = c.collectKeyOperands(node, slices.Concat(stable[i:i+1], stable), node.Outputs)
		}
		var columns, values []*expr.Expr
		for _, candidate := range candidates[i] {
			value := candidate.call
			if captured.Contains(candidate.column.Index) {
				c.addParameter(candidate.column.Index)
				value, c.captures = expr.NewCapturedSetting(candidate.column), append(c.captures, candidate)
			}
			columns, values = append(columns, candidate.column), append(values, value)
		}
		conjuncts[i] = logical.Substitute(stable[i], columns, values)
	}
	return expr.NewAnd(conjuncts...)
}

func isSettingCall(e *expr.Expr) bool {
	return e.IsStatefulCall() && e.Function.Name == "current_setting"
}

// isSettingRead reports whether e calls the volatile current_setting with arguments that are constant during the statement.
func isSettingRead(e *expr.Expr) bool {
	return isSettingCall(e) && !slices.ContainsFunc(e.Arguments, func(argument *expr.Expr) bool { return !argument.IsRowIndependent() })
}

// collectKeyOperands returns the columns of the key ranges that conditions over rowColumns
// select in the tables of the subtree node and in their indexes.
func (c *settingCapturer) collectKeyOperands(node *logical.Node, conditions []*expr.Expr, rowColumns logical.ColumnSet) (operands logical.ColumnSet) {
	switch operator := node.Operator.(type) {
	case logical.Filter, logical.Project, logical.Sort, logical.Barrier, logical.Join:
		for i, input := range node.Inputs {
			if i == 0 || !node.IsCorrelatedJoin() {
				operands = operands.Union(c.collectKeyOperands(input, conditions, rowColumns))
			}
		}
	case logical.Scan:
		if operator.VirtualSchema != "" {
			return nil
		}
		sources := []*logical.Node{node}
		for _, index := range c.listIndexScans(node, nil, nil) {
			sources = append(sources, index.entries)
		}
		for _, source := range sources {
			ranges, _ := keyRangeBuilder{source.ListKeyColumns(), rowColumns}.buildRanges(nil, conditions)
			for _, keyRange := range ranges {
				operands = operands.Union(logical.CollectColumns(slices.Concat(keyRange.Prefix, keyRange.Low, keyRange.High)...))
			}
		}
	}
	return operands
}
