package plan

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// JoinKind determines what a join returns for the matches of each row.
type JoinKind uint8

// The join kinds. The output is the left columns followed by the right columns,
// unless stated otherwise.
const (
	InnerJoin JoinKind = iota
	LeftJoin
	RightJoin
	FullJoin
	// SemiJoin returns the left columns of the rows that have a match.
	SemiJoin
	// AntiJoin returns the left columns of the rows that have no match.
	AntiJoin
	// MarkJoin returns the left columns and a boolean: EXISTS over the matches, or
	// ANY if the join has a MarkCondition or IsNullAware.
	MarkJoin
	// SingleJoin is a LeftJoin that fails with SQLSTATE 21000 on a second match,
	// as a scalar subquery does.
	SingleJoin
)

// CanBroadcast reports whether the kind's result is a union of results over parts
// of the left input. Only such kinds work in a fragment, a lookup join or an Apply.
func (k JoinKind) CanBroadcast() bool { return k != RightJoin && k != FullJoin }

// NeedsRightRows reports whether a left row without a match yields no output.
func (k JoinKind) NeedsRightRows() bool { return k == InnerJoin || k == SemiJoin || k == RightJoin }

// HasRightColumns reports whether the output contains the right columns.
func (k JoinKind) HasRightColumns() bool { return k != SemiJoin && k != AntiJoin && k != MarkJoin }

// Join describes a join. A left and a right row match if their keys are pairwise
// equal and not NULL, and Condition is true.
type Join struct {
	Kind JoinKind `cbor:"1,keyasint,omitempty"`
	// LeftKeys are over the left columns and RightKeys over the right columns. The
	// members of a pair have one storage class. Without keys, the join is a nested loop.
	LeftKeys  []*expr.Expr `cbor:"2,keyasint,omitempty"`
	RightKeys []*expr.Expr `cbor:"3,keyasint,omitempty"`
	// Condition is nil or a predicate over the left columns followed by the right columns.
	Condition *expr.Expr `cbor:"4,keyasint,omitempty"`
	// MarkCondition is nil or the comparison of a MarkJoin, with the columns of
	// Condition. The mark is its three-valued OR over the matches.
	MarkCondition *expr.Expr `cbor:"5,keyasint,omitempty"`
	// IsNullAware makes a MarkJoin compute IN, and an AntiJoin NOT IN. The join has
	// exactly one key, and neither Condition nor MarkCondition.
	IsNullAware bool `cbor:"6,keyasint,omitempty"`
	// UnusedColumns lists columns of Condition that neither the conditions nor later operators read. The join may output NULL for them.
	UnusedColumns []int `cbor:"7,keyasint,omitempty"`
	// Alternatives is nil, or each match has equal keys in at least one element. They only spare the
	// evaluation of Condition for other pairs, so a node may ignore them, as release 0.5.0 does.
	Alternatives []KeyPairs `cbor:"8,keyasint,omitempty"`
	// FetchesRows is set for an inner lookup join whose left rows have the primary keys of its Get, which has no filter, as index entries do.
	FetchesRows bool `cbor:"-"`
	// IsBatched is set by NewBatchedJoin.
	IsBatched bool `cbor:"-"`
	// LookupKeyCount is positive for a lookup join; see NewLookupJoin.
	LookupKeyCount int `cbor:"-"`
	// HasSmallRightInput is the estimate that a broadcast of the right input costs less than
	// partitioning both. It implies Kind.CanBroadcast.
	HasSmallRightInput bool `cbor:"-"`
	// IsRightInputStable lets an Apply reuse the result of its right input for identical arguments.
	IsRightInputStable bool `cbor:"-"`
	// HasSmallLeftInput is the estimate that the left keys are few enough to filter the right input.
	HasSmallLeftInput bool `cbor:"-"`
	// KeepsRightOrder is set for an Apply with at most one left row and a sorted right input.
	KeepsRightOrder bool `cbor:"-"`
}

// KeyPairs has the form of Join.LeftKeys and Join.RightKeys, and includes these.
type KeyPairs struct {
	LeftKeys  []*expr.Expr `cbor:"1,keyasint,omitempty"`
	RightKeys []*expr.Expr `cbor:"2,keyasint,omitempty"`
}

// IsLookup reports whether the right input depends on the left rows.
func (j *Join) IsLookup() bool { return j.LookupKeyCount > 0 || j.IsBatched }

func (j *Join) newNode(kind Kind, left, right *Node) *Node {
	node := &Node{Kind: kind, Types: left.Types, Inputs: []*Node{left, right}, Join: j}
	if j.Kind.HasRightColumns() {
		node.Types = slices.Concat(left.Types, right.Types)
	} else if j.Kind == MarkJoin {
		node.Types = append(slices.Clone(left.Types), types.Bool)
	}
	return node
}

// NewJoin builds a hash table of right and probes it with left. The output is in
// the order of left, followed by the unmatched right rows of a right or full join.
func NewJoin(left, right *Node, join Join) *Node { return join.newNode(KindJoin, left, right) }

// NewLookupJoin is a NewJoin that reads only the right rows that can match, once
// per batch of left rows. right is a Get, or a Gather whose fragment has no
// aggregate or limit. Its scan has no Ranges: the first keyCount of join.LeftKeys
// supply the leading primary key columns, which for a Get are all of them.
// join.RightKeys lists the counterparts as usual. join is not null aware.
func NewLookupJoin(left, right *Node, join Join, keyCount int) *Node {
	join.LookupKeyCount = keyCount
	return NewJoin(left, right, join)
}

// NewBatchedJoin is a NewJoin that runs right once per batch of left rows, which are then the work table numbered
// workTableIndex. right returns, once each, at least the rows that match one of them. join is not null aware.
func NewBatchedJoin(left, right *Node, join Join, workTableIndex int) *Node {
	join.IsBatched = true
	node := NewJoin(left, right, join)
	node.Index = workTableIndex
	return node
}

// NewApply runs right for each row of left, and joins that row with the result.
// Before each run, parameter firstParameter+i is set to arguments[i], an
// expression over the left columns. The output is in the order of left.
func NewApply(left, right *Node, join Join, firstParameter int, arguments []*expr.Expr) *Node {
	node := join.newNode(KindApply, left, right)
	node.Index, node.Expressions = firstParameter, arguments
	return node
}

// InitPlanKind determines the value that an InitPlan derives from its subquery.
type InitPlanKind uint8

// The kinds of InitPlan.
const (
	// InitPlanScalar is the first column of the only row, or NULL without a row.
	// A second row fails with SQLSTATE 21000.
	InitPlanScalar InitPlanKind = iota
	// InitPlanExists is whether there is a row.
	InitPlanExists
	// InitPlanArray is the array of the first column, in order.
	InitPlanArray
	// InitPlanRows sets no parameter. It stores all rows as the work table with the parameter's index.
	InitPlanRows
)

// NewInitPlan runs subquery, stores its value in the parameter at parameterIndex,
// and then returns the rows of input. The index follows the statement's own
// parameters. Within the right input of an Apply, it runs once per left row.
func NewInitPlan(input, subquery *Node, kind InitPlanKind, parameterIndex int) *Node {
	return &Node{
		Kind: KindInitPlan, Types: input.Types, Inputs: []*Node{input, subquery},
		InitPlanKind: kind, Index: parameterIndex,
	}
}
