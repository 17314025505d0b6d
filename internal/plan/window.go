package plan

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/types"
)

// WindowFunction is the SQL name of a window function that is not an aggregate.
type WindowFunction string

// The window functions.
const (
	RowNumber   WindowFunction = "row_number"
	Rank        WindowFunction = "rank"
	DenseRank   WindowFunction = "dense_rank"
	PercentRank WindowFunction = "percent_rank"
	CumeDist    WindowFunction = "cume_dist"
	Ntile       WindowFunction = "ntile"
	Lag         WindowFunction = "lag"
	Lead        WindowFunction = "lead"
	FirstValue  WindowFunction = "first_value"
	LastValue   WindowFunction = "last_value"
	NthValue    WindowFunction = "nth_value"
)

func (f WindowFunction) listSignatures() []expr.Signature {
	element := expr.AnyElement
	switch f {
	case RowNumber, Rank, DenseRank:
		return []expr.Signature{newSignature(types.Int8)}
	case PercentRank, CumeDist:
		return []expr.Signature{newSignature(types.Float8)}
	case Ntile:
		return listTypePreserving(types.Int4)
	case Lag, Lead:
		return append(listTypePreserving(element),
			newSignature(element, element, types.Int4), newSignature(element, element, types.Int4, element))
	case FirstValue, LastValue:
		return listTypePreserving(element)
	case NthValue:
		return []expr.Signature{newSignature(element, element, types.Int4)}
	default:
		return nil
	}
}

// IsWindowFunction reports whether name is a function that requires an OVER clause.
func IsWindowFunction(name string) bool { return WindowFunction(name).listSignatures() != nil }

// FrameUnit is the unit of a frame's offsets.
type FrameUnit uint8

// The frame units.
const (
	FrameRange FrameUnit = iota
	FrameRows
	FrameGroups
)

// BoundKind is the kind of a frame's start or end.
type BoundKind uint8

// The kinds of bound. BoundUnbounded is preceding as a start and following as an end.
const (
	BoundUnbounded BoundKind = iota
	BoundCurrentRow
	BoundPreceding
	BoundFollowing
)

// FrameBound is the start or the end of a frame.
type FrameBound struct {
	Kind BoundKind
	// Offset belongs to BoundPreceding and BoundFollowing, and is independent of the row. For ROWS and
	// GROUPS it is a bigint. For RANGE it has the type of a numeric sort key, or is an interval.
	Offset *expr.Expr
}

// FrameExclusion tells which rows EXCLUDE removes from a frame.
type FrameExclusion uint8

// The exclusions. A group is the current row and its ties.
const (
	ExcludeNoOthers FrameExclusion = iota
	ExcludeCurrentRow
	ExcludeGroup
	ExcludeTies
)

// Frame selects the rows of a partition that a call sees. SQL's default is
// Frame{End: FrameBound{Kind: BoundCurrentRow}}.
type Frame struct {
	Unit       FrameUnit
	Start, End FrameBound
	Exclusion  FrameExclusion
}

// WindowCall is a function call with an OVER clause. Create it with ResolveWindowCall.
type WindowCall struct {
	// WindowFunction is empty for an aggregate. Otherwise, only the Type and the
	// Arguments of AggregateCall are used. IsDistinct and OrderBy are never set.
	WindowFunction WindowFunction
	AggregateCall
	Frame Frame
}

// ResolveWindowCall selects the overload of a window or aggregate function. The
// result has the default frame.
func ResolveWindowCall(resolver *expr.Resolver, name string, arguments []*expr.Expr) (call WindowCall, err error) {
	call.Frame.End.Kind = BoundCurrentRow
	if IsAggregate(name) {
		call.AggregateCall, err = ResolveAggregate(resolver, name, arguments)
		return call, err
	}
	call.WindowFunction = WindowFunction(name)
	overload, err := resolver.SelectOverload(name, call.WindowFunction.listSignatures(), arguments)
	call.Type, call.Arguments = overload.Result, overload.Arguments
	return call, err
}

// Window holds the calls that share one partitioning and order.
type Window struct {
	PartitionBy []*expr.Expr
	OrderBy     []SortKey
	Calls       []WindowCall
	// RankLimit is nil, or a row-independent integer. Rows whose row_number exceeds it may then be
	// omitted, together with all their peers.
	RankLimit *expr.Expr
}

// NewWindow returns the columns of input followed by the result of each call.
// It sorts the rows by PartitionBy and then by OrderBy.
func NewWindow(input *Node, window Window) *Node {
	node := &Node{Kind: KindWindow, Types: slices.Clone(input.Types), Inputs: []*Node{input}, Window: &window}
	for _, call := range window.Calls {
		node.Types = append(node.Types, call.Type)
	}
	return node
}
