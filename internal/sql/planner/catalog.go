package planner

import (
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/statistics"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// Catalog resolves names for one statement. If it is also a types.Monitor, it bounds the time and the memory of planning.
type Catalog interface {
	// LookupRelation returns the relation called name, or nil if there is none. An
	// empty schemaName means the search path.
	LookupRelation(schemaName, name string) (*Relation, error)
	// GetFunctions returns the functions that read the session or the catalog, by
	// name. They are evaluated on the gateway. The map may be nil.
	GetFunctions() map[string][]*expr.Function
}

// TypeCatalog is a Catalog with enums and domains.
type TypeCatalog interface {
	// LookupType returns nil if there is no such type. An empty schemaName means the search path.
	LookupType(schemaName, name string) *schema.UserType
	HasUserTypes() bool
}

// SequenceCatalog is a Catalog with sequences.
type SequenceCatalog interface {
	// FindOwnedSequence returns the name, without its schema, of the result of pg_get_serial_sequence, or "".
	FindOwnedSequence(schemaName, tableName, columnName string) string
}

// Relation is a stored table, a virtual table or a view.
type Relation struct {
	Schema, Name string
	// OID is that of pg_class.
	OID uint32
	// IsStored is false for the relations that the system defines.
	IsStored bool
	// IsInSource is set for a stored relation of the source of PlanWithSource.
	IsInSource bool
	// Table is set for a stored table.
	Table *schema.Table
	// Partitions is set for a partitioned table. Table is then its Table.
	Partitions *tablepartition.Set
	// NewIndexIDs has the building indexes of Table that the transaction has added itself. ON CONFLICT and GROUP BY may rely on them.
	NewIndexIDs []keys.TableID
	// ViewQuery is the SELECT statement of a view.
	ViewQuery string
	// Columns describes a virtual table, whose rows the session supplies during
	// execution. For a view, it overrides the names of the query's first columns.
	Columns []Column
	// RowCount is an estimate, or 0 if there is none.
	RowCount float64
	// Statistics may be nil.
	Statistics *statistics.Table
}

// TableOIDColumn is hidden in a virtual table.
const TableOIDColumn = tablepartition.OIDColumn

// Column is a column of a virtual table or of a result.
type Column struct {
	Name string
	Type types.Type
	// Origin and SourceType are set only in a result. SourceType is the type before a regclass is converted to its name.
	Origin     Origin
	SourceType types.Type
	// Domain is nil, or that of the values of a result.
	Domain *schema.UserType
}

// VisitStoredTables passes Table and its partitions to visit, if r is a stored table. It returns the first error.
func (r *Relation) VisitStoredTables(visit func(*schema.Table) error) error {
	if r.Table == nil || !r.IsStored {
		return nil
	}
	err := visit(r.Table)
	for i := 0; r.Partitions != nil && i < len(r.Partitions.Members) && err == nil; i++ {
		err = visit(r.Partitions.Members[i].Table)
	}
	return err
}

// HasStorageID reports whether the key prefix id has rows or index entries of r.
func (r *Relation) HasStorageID(id keys.TableID) bool {
	if r.Partitions != nil {
		return r.Partitions.FindStorageID(id) != tablepartition.NotFound
	}
	return r.Table != nil && slices.Contains(r.Table.ListStorageIDs(), id)
}
