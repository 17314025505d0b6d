package plan

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// Kind selects the operator of a Node. The values are serialized: only append.
type Kind uint8

// The operators. The constructor of each describes it.
const (
	KindScan Kind = iota + 1
	KindGet
	KindGather
	KindBroadcast
	KindValues
	KindVirtualScan
	KindTableFunction
	KindFilter
	KindProject
	KindAggregate
	KindDistinct
	KindJoin
	KindApply
	KindInitPlan
	KindSort
	KindLimit
	KindUnionAll
	KindSetOperation
	KindWindow
	KindRecursiveUnion
	KindWorkTable
	KindExchange
	KindStage
	KindSpeculation
	KindRetry
	KindLeadingRows
	KindCandidateKeys
)

// Node is one operator. Only the fields that its constructor sets are used.
type Node struct {
	Kind Kind `cbor:"1,keyasint"`
	// Types holds the type of each output column.
	Types  []types.Type `cbor:"2,keyasint,omitempty"`
	Inputs []*Node      `cbor:"3,keyasint,omitempty"`

	Scan        *Scan        `cbor:"4,keyasint,omitempty"`
	Filter      *expr.Expr   `cbor:"5,keyasint,omitempty"`
	Expressions []*expr.Expr `cbor:"6,keyasint,omitempty"`
	Aggregate   *Aggregate   `cbor:"7,keyasint,omitempty"`
	Join        *Join        `cbor:"8,keyasint,omitempty"`
	SortKeys    []SortKey    `cbor:"9,keyasint,omitempty"`
	Limit       *Limit       `cbor:"10,keyasint,omitempty"`
	// Index is the number of a broadcast or exchanged input, a parameter or a work table.
	Index        int          `cbor:"11,keyasint,omitempty"`
	SetOperation SetOperation `cbor:"12,keyasint,omitempty"`
	// IsAll retains duplicates in a set operation or a recursive union.
	IsAll  bool    `cbor:"13,keyasint,omitempty"`
	Window *Window `cbor:"14,keyasint,omitempty"`

	// The remaining fields belong to operators that run only at the gateway.
	Rows          [][]*expr.Expr `cbor:"-"`
	VirtualScan   *VirtualScan   `cbor:"-"`
	TableFunction TableFunction  `cbor:"-"`
	InitPlanKind  InitPlanKind   `cbor:"-"`
	Speculation   *Speculation   `cbor:"-"`
	// DefersErrors makes an InitPlan raise a value error of its subquery only where the result is used.
	DefersErrors bool `cbor:"-"`
	// IsLazy makes an InitPlan run its subquery at the first read of its work table, or of its parameter through expr.NewLazySubquery.
	IsLazy bool `cbor:"-"`
	// ResultID is 0, or identifies the result of an InitPlan among all plans of a statement, which then share it.
	ResultID int `cbor:"-"`
	// IsRowByRow makes a Filter or a Project pass each row on before it evaluates the next.
	IsRowByRow bool `cbor:"-"`
	// HasSharedKey is set for a Stage in which every Exchange reads a Gather, and has the first
	// primary key column of that table as its key at Index.
	HasSharedKey bool `cbor:"-"`

	// fragment caches the serialized first input of a Gather or a Stage.
	fragment *encodedFragment
}

// ListColumns returns a reference to each output column of n.
func (n *Node) ListColumns() []*expr.Expr {
	columns := make([]*expr.Expr, len(n.Types))
	for i, columnType := range n.Types {
		columns[i] = expr.NewColumn(i, columnType)
	}
	return columns
}

// ListTypes returns the type of each expression.
func ListTypes(expressions []*expr.Expr) []types.Type {
	listed := make([]types.Type, len(expressions))
	for i, expression := range expressions {
		listed[i] = expression.Type
	}
	return listed
}

// NewValues returns rows of expressions without columns, in order. One empty row
// is the input of a SELECT without FROM.
func NewValues(columnTypes []types.Type, rows [][]*expr.Expr) *Node {
	return &Node{Kind: KindValues, Types: columnTypes, Rows: rows}
}

// NewFilter returns the rows of input for which predicate is true, in order.
// It returns input if predicate is nil.
func NewFilter(input *Node, predicate *expr.Expr) *Node {
	if predicate == nil {
		return input
	}
	return &Node{Kind: KindFilter, Types: input.Types, Inputs: []*Node{input}, Filter: predicate}
}

// NewProject evaluates expressions for each row of input, in order.
func NewProject(input *Node, expressions []*expr.Expr) *Node {
	return &Node{Kind: KindProject, Types: ListTypes(expressions), Inputs: []*Node{input}, Expressions: expressions}
}

// NewDistinct returns the first row of input for each value of keys, in order.
// It implements DISTINCT ON, and with input.ListColumns() also DISTINCT and UNION.
func NewDistinct(input *Node, keys []*expr.Expr) *Node {
	return &Node{Kind: KindDistinct, Types: input.Types, Inputs: []*Node{input}, Expressions: keys}
}

// SortKey is one expression of an ORDER BY.
type SortKey struct {
	Expr         *expr.Expr `cbor:"1,keyasint"`
	IsDescending bool       `cbor:"2,keyasint,omitempty"`
	// NullsFirst is independent of IsDescending. SQL's default equals IsDescending.
	NullsFirst bool `cbor:"3,keyasint,omitempty"`
}

// Compare orders two values of the key.
func (k SortKey) Compare(a, b types.Datum) int {
	isReversed := k.IsDescending
	if a.IsNull() || b.IsNull() {
		isReversed = k.NullsFirst
	}
	if isReversed {
		a, b = b, a
	}
	return types.Compare(a, b)
}

// ListSortExpressions returns the expression of each key.
func ListSortExpressions(keys []SortKey) []*expr.Expr {
	expressions := make([]*expr.Expr, len(keys))
	for i, key := range keys {
		expressions[i] = key.Expr
	}
	return expressions
}

// Limit is LIMIT Count OFFSET Offset. Each is a row-independent bigint
// expression; nil or NULL omits the clause.
type Limit struct {
	Count  *expr.Expr `cbor:"1,keyasint,omitempty"`
	Offset *expr.Expr `cbor:"2,keyasint,omitempty"`
	// IsPartial returns the first Count+Offset rows and skips none. A fragment
	// needs it, and the gateway applies the same Limit without it.
	IsPartial bool `cbor:"3,keyasint,omitempty"`
}

// NewSort orders input by keys.
func NewSort(input *Node, keys []SortKey) *Node {
	return &Node{Kind: KindSort, Types: input.Types, Inputs: []*Node{input}, SortKeys: keys}
}

// NewTopN equals a Limit over a Sort, but holds only the rows that it may return.
func NewTopN(input *Node, keys []SortKey, limit Limit) *Node {
	node := NewSort(input, keys)
	node.Limit = &limit
	return node
}

// NewLimit returns a range of the rows of input, in order, and then stops input.
func NewLimit(input *Node, limit Limit) *Node {
	return &Node{Kind: KindLimit, Types: input.Types, Inputs: []*Node{input}, Limit: &limit}
}

// NewUnionAll concatenates inputs, whose types differ at most in their modifiers.
func NewUnionAll(inputs ...*Node) *Node {
	return &Node{Kind: KindUnionAll, Types: unifyTypes(inputs...), Inputs: inputs}
}

// unifyTypes returns the column types of inputs, without the modifiers that differ.
func unifyTypes(inputs ...*Node) []types.Type {
	unified := append([]types.Type(nil), inputs[0].Types...)
	for _, input := range inputs[1:] {
		for i, columnType := range input.Types {
			if columnType != unified[i] {
				unified[i] = unified[i].WithoutModifier()
			}
		}
	}
	return unified
}

// SetOperation is INTERSECT or EXCEPT.
type SetOperation uint8

// The set operations.
const (
	Intersect SetOperation = iota
	Except
)

// NewSetOperation returns left INTERSECT right or left EXCEPT right, with ALL if isAll.
func NewSetOperation(operation SetOperation, isAll bool, left, right *Node) *Node {
	return &Node{
		Kind: KindSetOperation, Types: unifyTypes(left, right), Inputs: []*Node{left, right},
		SetOperation: operation, IsAll: isAll,
	}
}

// NewRecursiveUnion implements WITH RECURSIVE. It returns the rows of initial, and
// then runs step until that returns no new row. Within step, the work table
// numbered workTableIndex holds the rows of the previous iteration.
func NewRecursiveUnion(workTableIndex int, isAll bool, initial, step *Node) *Node {
	return &Node{
		Kind: KindRecursiveUnion, Types: unifyTypes(initial, step), Inputs: []*Node{initial, step},
		Index: workTableIndex, IsAll: isAll,
	}
}

// NewWorkTable reads the work table of the enclosing RecursiveUnion or InitPlan numbered index.
func NewWorkTable(index int, columnTypes []types.Type) *Node {
	return &Node{Kind: KindWorkTable, Types: columnTypes, Index: index}
}

// IsSerializable reports whether no expression of n itself calls a function of the
// session. Only then may n run on a store, or on several goroutines.
func (n *Node) IsSerializable() bool {
	return !slices.ContainsFunc(n.ListExpressions(), func(e *expr.Expr) bool { return !e.IsSerializable() })
}

// CountVectorNodes sums expr.Expr.CountVectorNodes over the subtree of n, which may be nil, without the
// fragments that only stores run.
func (n *Node) CountVectorNodes() (count int) {
	if n == nil {
		return 0
	}
	if n.Scan != nil {
		count = n.Scan.Filter.CountVectorNodes()
	}
	for _, e := range n.ListExpressions() {
		count += e.CountVectorNodes()
	}
	for i, input := range n.Inputs {
		if n.Kind != KindGather || i > 0 {
			count += input.CountVectorNodes()
		}
	}
	return count
}

// ListExpressions returns the expressions that n evaluates for each input row. Some may be nil.
func (n *Node) ListExpressions() []*expr.Expr {
	expressions := append(slices.Concat(n.Expressions, ListSortExpressions(n.SortKeys)), n.Filter)
	if n.Join != nil {
		expressions = slices.Concat(expressions, n.Join.LeftKeys, n.Join.RightKeys, []*expr.Expr{n.Join.Condition, n.Join.MarkCondition})
		for _, alternative := range n.Join.Alternatives {
			expressions = slices.Concat(expressions, alternative.LeftKeys, alternative.RightKeys)
		}
	}
	if n.Aggregate != nil {
		expressions = append(expressions, n.Aggregate.ListExpressions()...)
	}
	if n.Window != nil {
		expressions = slices.Concat(expressions, n.Window.PartitionBy, ListSortExpressions(n.Window.OrderBy))
		for _, call := range n.Window.Calls {
			expressions = append(append(expressions, call.Arguments...), call.Filter, call.Frame.Start.Offset, call.Frame.End.Offset)
		}
	}
	return expressions
}
