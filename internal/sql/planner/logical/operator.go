package logical

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/statistics"
	"tessel/internal/tablepartition"
)

// Operator is one of the operator types in this file.
type Operator interface {
	// MapExpressions returns the operator with each expression replaced by rewrite.
	MapExpressions(rewrite Rewriter) Operator
}

// Rewriter maps an expression to its replacement. It is never called with nil.
type Rewriter func(*expr.Expr) *expr.Expr

// Apply rewrites e, which may be nil.
func (r Rewriter) Apply(e *expr.Expr) *expr.Expr {
	if e == nil {
		return nil
	}
	return r(e)
}

// ApplyAll rewrites each of expressions.
func (r Rewriter) ApplyAll(expressions []*expr.Expr) []*expr.Expr {
	return mapEach(expressions, r.Apply)
}

// ApplyToKeys rewrites the expression of each of keys.
func (r Rewriter) ApplyToKeys(keys []plan.SortKey) []plan.SortKey {
	return mapEach(keys, func(key plan.SortKey) plan.SortKey {
		key.Expr = r(key.Expr)
		return key
	})
}

func (r Rewriter) applyToCall(call plan.AggregateCall) plan.AggregateCall {
	call.Arguments, call.Filter, call.OrderBy = r.ApplyAll(call.Arguments), r.Apply(call.Filter), r.ApplyToKeys(call.OrderBy)
	return call
}

func mapEach[T any](items []T, convert func(T) T) []T {
	converted := slices.Clone(items)
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

// Scan defines a column for each ordinal of Table.
type Scan struct {
	Table *schema.Table
	// VirtualSchema is the schema name of a virtual table, and empty for a stored one.
	VirtualSchema string
	RowCount      float64
	// Statistics may be nil.
	Statistics *statistics.Table
	// Indexes has an element for each index of Table, or is nil if none is computed.
	Indexes []expr.IndexExpressions
	// Partitions is nil unless Table is its Table.
	Partitions *tablepartition.Set
	// PartitionRanges is set only during the lowering of an index, whose entries may lack the partition key.
	PartitionRanges []plan.KeyRange
	// IsSpeculative is set within the first input of a plan.NewSpeculation. Its estimates take an indexed expression as unique.
	IsSpeculative bool
}

// Values defines a column for each element of a row.
type Values struct{ Rows [][]*expr.Expr }

// TableFunction defines the result of a set-returning function, and optionally its row number.
type TableFunction struct {
	Function  plan.TableFunction
	Arguments []*expr.Expr
}

// WorkTable defines the columns of stored rows: those of the InitPlan or Materialize
// with ID, or of the previous iteration of the recursive union with ID.
type WorkTable struct {
	ID       *expr.Expr
	RowCount float64
	// Source is nil, or produces the rows as SourceValues. It serves only estimates.
	Source       *Node
	SourceValues []*expr.Expr
}

// Materialize stores Values of each row of its second input as the work table ID,
// and then returns its first input.
type Materialize struct {
	ID     *expr.Expr
	Values []*expr.Expr
}

// Filter keeps the rows for which Condition is true.
type Filter struct{ Condition *expr.Expr }

// Barrier returns its input, whose discarded rows the client may not read. No expression from
// above may be evaluated below it if an error could reveal such a row.
type Barrier struct {
	// Operands holds the operands without columns of the conditions that were moved below. The
	// query evaluates them first, so that their errors do not depend on any row.
	Operands []*expr.Expr
}

// Project keeps all columns of its input and defines one for each of Values.
type Project struct{ Values []*expr.Expr }

// Join joins two inputs. Kind is never plan.RightJoin. A plan.MarkJoin defines its mark.
type Join struct {
	Kind plan.JoinKind
	// Condition is nil for a cross join.
	Condition *expr.Expr
	// Test is the comparison of an ANY subquery, or nil. A mark join computes its
	// three-valued OR over the matches, and an anti join keeps the rows where that is false.
	Test *expr.Expr
	// Guard is nil, or a condition on the left row that cannot fail. Unless it is true, nothing reads the result of the subquery on the right.
	Guard *expr.Expr
}

// Aggregate keeps the columns GroupBy and defines one for each of Calls.
type Aggregate plan.Aggregate

// Window keeps all columns of its input and defines one for each of Calls.
type Window plan.Window

// Distinct keeps the first row of its input for each value of Keys.
type Distinct struct{ Keys []*expr.Expr }

// Sort orders its input.
type Sort struct{ Keys []plan.SortKey }

// Limit keeps a range of the rows of its input.
type Limit plan.Limit

// Retry is plan.NewRetry. Its input is a Limit node with Limit, and ID is the outer column of that for the parameter.
type Retry struct {
	Limit                      Limit
	ID                         *expr.Expr
	RowFactor, SurplusRowCount float64
}

// LeadingRows is plan.NewLeadingRows within the Retry with ID.
type LeadingRows struct {
	ID       *expr.Expr
	PeerKeys []plan.SortKey
	RowCount float64
}

// SetOperationKind is the operation of a SetOperation.
type SetOperationKind uint8

// The set operations. A Union has IsAll and two or more inputs, the others have two inputs.
const (
	Union SetOperationKind = iota
	Intersect
	Except
	RecursiveUnion
)

// SetOperation defines a column for each element of a row of InputColumns.
type SetOperation struct {
	Kind  SetOperationKind
	IsAll bool
	// InputColumns holds, for each input, expressions over its outputs.
	InputColumns [][]*expr.Expr
	// WorkTable is the ID of a RecursiveUnion. It is a column, so that the nodes
	// above its WorkTable count as correlated.
	WorkTable *expr.Expr
}

// MapExpressions implements Operator.
func (o Scan) MapExpressions(Rewriter) Operator { return o }

// MapExpressions implements Operator.
func (o Values) MapExpressions(r Rewriter) Operator { return Values{mapEach(o.Rows, r.ApplyAll)} }

// MapExpressions implements Operator.
func (o TableFunction) MapExpressions(r Rewriter) Operator {
	return TableFunction{o.Function, r.ApplyAll(o.Arguments)}
}

// MapExpressions implements Operator.
func (o WorkTable) MapExpressions(r Rewriter) Operator {
	o.ID = r(o.ID)
	return o
}

// MapExpressions implements Operator.
func (o Filter) MapExpressions(r Rewriter) Operator { return Filter{r(o.Condition)} }

// MapExpressions implements Operator.
func (o Barrier) MapExpressions(r Rewriter) Operator { return Barrier{r.ApplyAll(o.Operands)} }

// MapExpressions implements Operator.
func (o Project) MapExpressions(r Rewriter) Operator { return Project{r.ApplyAll(o.Values)} }

// MapExpressions implements Operator.
func (o Join) MapExpressions(r Rewriter) Operator {
	return Join{o.Kind, r.Apply(o.Condition), r.Apply(o.Test), r.Apply(o.Guard)}
}

// MapExpressions implements Operator.
func (o Aggregate) MapExpressions(r Rewriter) Operator {
	return Aggregate{GroupBy: r.ApplyAll(o.GroupBy), Calls: mapEach(o.Calls, r.applyToCall)}
}

// MapExpressions implements Operator.
func (o Window) MapExpressions(r Rewriter) Operator {
	return Window{PartitionBy: r.ApplyAll(o.PartitionBy), OrderBy: r.ApplyToKeys(o.OrderBy), Calls: mapEach(o.Calls, func(call plan.WindowCall) plan.WindowCall {
		call.AggregateCall = r.applyToCall(call.AggregateCall)
		call.Frame.Start.Offset, call.Frame.End.Offset = r.Apply(call.Frame.Start.Offset), r.Apply(call.Frame.End.Offset)
		return call
	})}
}

// MapExpressions implements Operator.
func (o Distinct) MapExpressions(r Rewriter) Operator { return Distinct{r.ApplyAll(o.Keys)} }

// MapExpressions implements Operator.
func (o Sort) MapExpressions(r Rewriter) Operator { return Sort{r.ApplyToKeys(o.Keys)} }

// MapExpressions implements Operator.
func (o Limit) MapExpressions(r Rewriter) Operator {
	return Limit{Count: r.Apply(o.Count), Offset: r.Apply(o.Offset)}
}

// MapExpressions implements Operator.
func (o Retry) MapExpressions(r Rewriter) Operator {
	o.Limit = o.Limit.MapExpressions(r).(Limit)
	return o
}

// MapExpressions implements Operator.
func (o LeadingRows) MapExpressions(r Rewriter) Operator {
	o.PeerKeys = r.ApplyToKeys(o.PeerKeys)
	return o
}

// MapExpressions implements Operator.
func (o SetOperation) MapExpressions(r Rewriter) Operator {
	o.InputColumns = mapEach(o.InputColumns, r.ApplyAll)
	return o
}

// MapExpressions implements Operator.
func (o Materialize) MapExpressions(r Rewriter) Operator {
	return Materialize{o.ID, r.ApplyAll(o.Values)}
}
