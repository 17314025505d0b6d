package plan

import (
	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// Scan reads rows of one table.
type Scan struct {
	Table *schema.Table `cbor:"1,keyasint"`
	// Columns holds the table ordinal of each output column. It may be empty.
	Columns []int `cbor:"2,keyasint,omitempty"`
	// Filter is nil or a predicate whose column indexes are table ordinals. Its
	// columns need not be in Columns.
	Filter *expr.Expr `cbor:"3,keyasint,omitempty"`
	// Ranges selects rows by primary key, exactly, so Filter need not repeat them unless one HasSeveralLists.
	// They may overlap. Without ranges, the scan reads the whole table.
	Ranges []KeyRange `cbor:"-"`
	// IsOrdered returns the rows in primary key order, descending if IsReverse.
	// Filter, Project, Join and Limit in the fragment, and the Gather, retain it.
	IsOrdered bool `cbor:"4,keyasint,omitempty"`
	IsReverse bool `cbor:"5,keyasint,omitempty"`
	// Partitions is nil unless the table is partitioned.
	Partitions *Partitions `cbor:"6,keyasint,omitempty"`
	// RowCount estimates the output, and DistinctCounts the values in the table of each of Columns. 0 is unknown.
	RowCount       float64   `cbor:"-"`
	DistinctCounts []float64 `cbor:"-"`
}

// KeyRange is a set of primary keys. Its expressions are row independent and have
// the storage class of their key columns. A NULL value selects no key.
type KeyRange struct {
	// Prefix holds the values of the leading key columns. An array in the position
	// of a scalar column stands for each of its elements, as in = ANY.
	Prefix []*expr.Expr
	// Low and High bound the key columns that follow Prefix, as a row comparison
	// does. An empty bound is no bound.
	Low, High                       []*expr.Expr
	IsLowInclusive, IsHighInclusive bool
}

// HasSeveralLists reports whether r is a product of arrays. If that is too large, a scan uses a shorter prefix.
func (r KeyRange) HasSeveralLists() bool {
	listCount := 0
	for _, value := range r.Prefix {
		if value.Type.IsArray {
			listCount++
		}
	}
	return listCount > 1
}

// Bound describes the rows of a scan that can still affect the result, as a top-N
// knows them: those in which "column Comparison Value" is true or the column is NULL.
type Bound struct {
	// Column is an index into Scan.Columns.
	Column     int
	Comparison expr.Comparison
	Value      types.Datum
}

// KeyFilter describes the rows of a scan that can have a match in a later join.
type KeyFilter struct {
	// Column is an index into Scan.Columns. Rows in which it is NULL have no match.
	Column int
	// Bounds are implied by Select, and may be cheaper to apply.
	Bounds []Bound
	// MayMatchRange is nil, or Column is an integer and the function is false only if no value from low to high matches.
	MayMatchRange func(low, high int64) bool
	// Select returns the rows of a batch of Column that may match. The result is valid until the next call.
	Select func(key *vector.Vector) []uint32
}

// Ranking lets a scan withhold rows from a top-N until it knows that no later ones displace them. It is safe for concurrent use.
type Ranking struct {
	// Column is the first sort key, as an index into Scan.Columns.
	Column int
	// Announce takes Column of at least one row that has passed the filter, and returns the value that sorts first.
	// The scan announces a row at most once, and must deliver it in the end unless MayQualify has become false for it.
	Announce   func(key *vector.Vector) (first types.Datum)
	MayQualify func(key types.Datum) bool
}

// NewScan returns the leaf of a fragment. It must be below a Gather.
func NewScan(scan Scan) *Node {
	return &Node{Kind: KindScan, Types: scan.Table.ListTypes(scan.Columns), Scan: &scan}
}

// NewGet reads rows by full primary key through the transaction, without a
// fragment. The Prefix of each of scan.Ranges has every key column. Each row is
// returned once, in key order, or in reverse if scan.IsReverse.
func NewGet(scan Scan) *Node {
	node := NewScan(scan)
	node.Kind = KindGet
	return node
}

// VirtualScan names a table whose rows the gateway computes.
type VirtualScan struct {
	SchemaName string
	Table      *schema.Table
	// Columns holds the table ordinal of each output column.
	Columns []int
}

// NewVirtualScan reads the columns at ordinals of a virtual table.
func NewVirtualScan(schemaName string, table *schema.Table, ordinals []int) *Node {
	return &Node{
		Kind: KindVirtualScan, Types: table.ListTypes(ordinals),
		VirtualScan: &VirtualScan{SchemaName: schemaName, Table: table, Columns: ordinals},
	}
}

// TableFunction is the SQL name of a set-returning function.
type TableFunction string

// The table functions.
const (
	GenerateSeries     TableFunction = "generate_series"
	GenerateSubscripts TableFunction = "generate_subscripts"
	Unnest             TableFunction = "unnest"
)

func (f TableFunction) listSignatures() (signatures []expr.Signature) {
	switch f {
	case GenerateSeries:
		for _, number := range []types.Type{types.Int4, types.Int8, types.NumericType} {
			signatures = append(signatures, newSignature(number, number, number), newSignature(number, number, number, number))
		}
		for _, timestamp := range []types.Type{types.Timestamp, types.TimestampTZ} {
			signatures = append(signatures, newSignature(timestamp, timestamp, timestamp, types.IntervalType))
		}
	case GenerateSubscripts:
		signatures = append(signatures, newSignature(types.Int4, expr.AnyArray, types.Int4))
	case Unnest:
		signatures = append(signatures, newSignature(expr.AnyElement, expr.AnyArray))
	}
	return signatures
}

func newSignature(result types.Type, arguments ...types.Type) expr.Signature {
	return expr.Signature{Result: result, Arguments: arguments}
}

// IsTableFunction reports whether name is a set-returning function.
func IsTableFunction(name string) bool { return TableFunction(name).listSignatures() != nil }

// ResolveTableFunction selects the overload of a set-returning function.
func ResolveTableFunction(resolver *expr.Resolver, name string, arguments []*expr.Expr) (expr.Overload, error) {
	return resolver.SelectOverload(name, TableFunction(name).listSignatures(), arguments)
}

// NewTableFunction returns the results of a resolved function as one column,
// followed by a bigint row number if hasOrdinality. arguments have no columns;
// for a lateral call, use parameters and an Apply.
func NewTableFunction(function TableFunction, arguments []*expr.Expr, resultType types.Type, hasOrdinality bool) *Node {
	node := &Node{Kind: KindTableFunction, Types: []types.Type{resultType}, TableFunction: function, Expressions: arguments}
	if hasOrdinality {
		node.Types = append(node.Types, types.Int8)
	}
	return node
}
