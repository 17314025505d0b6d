// Package logical defines the relational algebra between the binder, which builds
// it, and the optimizer, which rewrites it and lowers it to a physical plan.
//
// Expressions refer to columns by statement-wide ID, not by position, so a rewrite
// can move an operator without renumbering anything. A node may refer to columns
// that none of its inputs produces. These outer columns come from the left input
// of an enclosing join or from an InitPlan, and are constant during one evaluation
// of the node. A correlated subquery is thus an ordinary join:
//
//	SELECT * FROM a WHERE EXISTS (SELECT FROM b WHERE b.x = a.x)
//
//	Join (semi)
//	  Scan a                   outputs @0
//	  Filter @1 = @0           outer column @0
//	    Scan b                 outputs @1
//
// Nodes are immutable and may be shared. New derives their properties.
package logical

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
)

// Query is a bound query.
type Query struct {
	Root *Node
	// Outputs holds the result columns, as expressions over the outputs of Root.
	Outputs []*expr.Expr
	// HasDependentCalls is set if a stateful call of the statement may change what another expression returns.
	HasDependentCalls bool
	// InitPlans holds the uncorrelated subqueries. Each may refer to earlier ones.
	InitPlans []InitPlan
	Columns   *ColumnAllocator
	// ParameterCount is the number of parameters that the client supplies.
	ParameterCount int
}

// InitPlan computes Column once per execution, from the rows of Root.
type InitPlan struct {
	Column *expr.Expr
	Kind   plan.InitPlanKind
	Root   *Node
	// Values holds the columns of Root that are used.
	Values []*expr.Expr
	// AcceptsFilters lets the conditions of its reader move into a volatile Root, as they do into a subquery in FROM.
	AcceptsFilters bool
	// IsLazy and ResultID are as in plan.Node.
	IsLazy   bool
	ResultID int
}

// Node is an operator with its inputs and derived properties.
type Node struct {
	Operator Operator
	// Defined holds the columns that the operator creates, as each operator describes.
	Defined []*expr.Expr
	Inputs  []*Node

	// Outputs holds the columns that a parent may refer to.
	Outputs ColumnSet
	// Used holds the columns that the operator's own expressions refer to.
	Used ColumnSet
	// Outer holds the columns that the subtree refers to but does not produce.
	Outer ColumnSet
	// IsVolatile is set if the subtree calls a volatile function.
	IsVolatile bool
	// IsSpeculative is set if a Scan of the subtree has that flag.
	IsSpeculative bool
	// HasAtMostOneRow is a guarantee, unlike RowCount.
	HasAtMostOneRow bool
	// RowCount estimates the rows of one evaluation. It is at least 1.
	RowCount float64
	// Size is the number of nodes in the subtree, counting a shared node at each use.
	Size int
}

// New returns a node with its properties derived.
func New(operator Operator, defined []*expr.Expr, inputs ...*Node) *Node {
	node := &Node{Operator: operator, Defined: defined, Inputs: inputs, Size: 1}
	expressions := node.ListExpressions()
	node.Used, node.IsVolatile = CollectColumns(expressions...), slices.ContainsFunc(expressions, (*expr.Expr).IsVolatile)
	var available ColumnSet
	node.Outer = node.Used
	for _, input := range inputs {
		available, node.Outer = available.Union(input.Outputs), node.Outer.Union(input.Outer)
		node.IsVolatile, node.IsSpeculative = node.IsVolatile || input.IsVolatile, node.IsSpeculative || input.IsSpeculative
		node.Size += input.Size
	}
	node.Outer = node.Outer.Subtract(available)
	switch operator := operator.(type) {
	case Scan:
		node.IsSpeculative = operator.IsSpeculative
	case Retry:
		node.Outer = node.Outer.Subtract(CollectColumns(operator.ID))
	case Aggregate:
		available = CollectColumns(operator.GroupBy...)
	case SetOperation:
		available, node.Outer = nil, node.Outer.Subtract(CollectColumns(operator.WorkTable))
	case Materialize:
		available, node.Outer = inputs[0].Outputs, node.Outer.Subtract(CollectColumns(operator.ID))
	case Join:
		if !operator.Kind.HasRightColumns() {
			available = inputs[0].Outputs
		}
	}
	node.Outputs = available.Union(CollectColumns(defined...))
	node.HasAtMostOneRow, node.RowCount = node.deriveAtMostOneRow(), 1
	if !node.HasAtMostOneRow {
		node.RowCount = min(max(node.estimateRowCount(), 1), maxRowCount)
	}
	return node
}

// ListExpressions returns the expressions of the operator of n.
func (n *Node) ListExpressions() (expressions []*expr.Expr) {
	n.Operator.MapExpressions(func(e *expr.Expr) *expr.Expr {
		expressions = append(expressions, e)
		return e
	})
	return expressions
}

// HasStatefulCall reports whether the subtree n must run even if none of its columns is used.
func (n *Node) HasStatefulCall() bool {
	return n.IsVolatile && (slices.ContainsFunc(n.ListExpressions(), (*expr.Expr).HasStatefulCall) || slices.ContainsFunc(n.Inputs, (*Node).HasStatefulCall))
}

// WithInputs returns n with other inputs.
func (n *Node) WithInputs(inputs ...*Node) *Node {
	if slices.Equal(inputs, n.Inputs) {
		return n
	}
	return New(n.Operator, n.Defined, inputs...)
}

// MapInputs returns n with each input replaced by rewrite(input).
func (n *Node) MapInputs(rewrite func(*Node) *Node) *Node {
	inputs := make([]*Node, len(n.Inputs))
	for i, input := range n.Inputs {
		inputs[i] = rewrite(input)
	}
	return n.WithInputs(inputs...)
}

// IsCorrelatedJoin reports whether n is a join whose right input refers to its left input.
func (n *Node) IsCorrelatedJoin() bool {
	_, isJoin := n.Operator.(Join)
	return isJoin && n.Inputs[1].Outer.Intersects(n.Inputs[0].Outputs)
}

// NewFilter returns the rows of input that satisfy all conditions.
func NewFilter(input *Node, conditions ...*expr.Expr) *Node {
	if condition := expr.NewAnd(conditions...); condition != nil {
		return New(Filter{condition}, nil, input)
	}
	return input
}

// NewJoin returns a join on all conditions.
func NewJoin(kind plan.JoinKind, left, right *Node, conditions ...*expr.Expr) *Node {
	return New(Join{Kind: kind, Condition: expr.NewAnd(conditions...)}, nil, left, right)
}

// NewProject returns input extended by columns, which have the given values.
func NewProject(input *Node, columns, values []*expr.Expr) *Node {
	if len(columns) == 0 {
		return input
	}
	return New(Project{values}, columns, input)
}

// NewSingleRow returns one row without columns.
func NewSingleRow() *Node { return New(Values{Rows: [][]*expr.Expr{nil}}, nil) }

// SplitScan returns the Scan node of a stored table and the conditions on it, if
// n is such a Scan or a Filter on one. Otherwise scan is nil.
func (n *Node) SplitScan() (scan *Node, conditions []*expr.Expr) {
	if filter, isFilter := n.Operator.(Filter); isFilter {
		n, conditions = n.Inputs[0], filter.Condition.Conjuncts()
	}
	if operator, isScan := n.Operator.(Scan); !isScan || operator.VirtualSchema != "" {
		return nil, nil
	}
	return n, conditions
}

// ListKeyColumns returns the primary key of the Scan node n.
func (n *Node) ListKeyColumns() []*expr.Expr {
	var columns []*expr.Expr
	for _, ordinal := range n.Operator.(Scan).Table.PrimaryKey {
		columns = append(columns, n.Defined[ordinal])
	}
	return columns
}

// IsNeverNull reports whether e is an output of n that comes from a NOT NULL column
// and that no outer join or grouping set extends with NULLs.
func (n *Node) IsNeverNull(e *expr.Expr) bool {
	if e.Kind != expr.KindColumn || !n.Outputs.Contains(e.Index) {
		return false
	}
	inputs := n.Inputs
	switch operator := n.Operator.(type) {
	case Scan:
		return operator.Table.Columns[FindColumn(n.Defined, e.Index)].NotNull
	case SetOperation, Materialize:
		return false
	case Join:
		if operator.Kind == plan.FullJoin {
			return false
		} else if operator.Kind != plan.InnerJoin {
			inputs = inputs[:1]
		}
	}
	return slices.ContainsFunc(inputs, func(input *Node) bool { return input.IsNeverNull(e) })
}

func (n *Node) deriveAtMostOneRow() bool {
	switch operator := n.Operator.(type) {
	case Values:
		return len(operator.Rows) <= 1
	case Aggregate:
		return len(operator.GroupBy) == 0 || n.Inputs[0].HasAtMostOneRow
	case Limit:
		count := operator.Count
		return n.Inputs[0].HasAtMostOneRow || (count != nil && !count.Value.IsNull() && count.Value.Int() <= 1)
	case Filter:
		if scan, conditions := n.SplitScan(); scan != nil {
			key, _ := MatchKeyPrefix(scan, conditions)
			return len(key) == len(scan.ListKeyColumns())
		}
		return n.Inputs[0].HasAtMostOneRow
	case Join:
		keepsRowCount := !operator.Kind.HasRightColumns() || operator.Kind == plan.SingleJoin
		return n.Inputs[0].HasAtMostOneRow && (keepsRowCount || (operator.Kind != plan.FullJoin && n.Inputs[1].HasAtMostOneRow))
	case Project, Sort, Distinct, Window, Materialize, Barrier, Retry:
		return n.Inputs[0].HasAtMostOneRow
	default:
		return false
	}
}
