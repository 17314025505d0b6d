// Package system defines the virtual tables of the schemas tessel, pg_catalog and
// information_schema, the functions that read the session or the catalog, and the
// administrative procedures.
//
// The tables are ordinary relations to the planner. Their rows are computed from the
// transaction's catalog snapshot, or from the cluster, whenever a query scans them.
package system

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tessel/internal/admission"
	"tessel/internal/changefeed/slot"
	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sql/activity"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sql/tablelock"
	"tessel/internal/txn"
	"tessel/internal/types"
)

// Cluster holds the services of a gateway.
type Cluster struct {
	Meta   *metaclient.Client
	Router *routing.Router
	// FS has the directories of backups.
	FS           vfs.FS
	Transactions *txn.Client
	Catalog      *catalog.Catalog
	TableLocks   *tablelock.Manager
	Activity     *activity.Tracker
	// Memory is charged for all connections, statements and transactions.
	Memory *admission.MemoryPool
}

// GetTime estimates the database's clock, as a timestamptz.
func (c *Cluster) GetTime() int64 {
	return types.TimestampFromTime(c.Meta.ConvertLocalTime(time.Now()))
}

// State is the running statement. It is the Session of an expr.Environment.
type State interface {
	Context() context.Context
	Cluster() *Cluster
	Registry() *Registry
	Snapshot() *catalog.Snapshot
	// SourceCatalog returns the catalog of the named snapshot that the query of a write reads, or nil.
	SourceCatalog() *catalog.Snapshot
	SearchPath() catalog.SearchPath
	// Names resolves the names in stored SQL.
	Names() planner.Catalog
	// SessionNames resolves names by SearchPath.
	SessionNames() planner.Catalog
	Settings() *settings.Values
	GetSetting(name string) (settings.Setting, error)
	ChangeSetting(name, value string, isLocal bool) error
	ResetSetting(name string, isLocal bool) error
	// ExportSnapshot returns the argument with which SET TRANSACTION SNAPSHOT reads what the statement reads, without its own writes.
	ExportSnapshot() string
	ProcessID() uint32
	RoleID() catalog.RoleID
	// GetCurrentUser differs from the session's user where the expressions of a table run as its owner.
	GetCurrentUser() string
	// A table must hide keys, row values and the queries of other roles unless IsSuperuser.
	IsSuperuser() bool
	RequireSuperuser(action string) error
	// ListAwaitedRowLocks asks the stores once for each statement.
	ListAwaitedRowLocks() ([]*protocol.RowLockInfo, error)
	// ListSessionLocks asks the gateways once for each statement.
	ListSessionLocks() ([]activity.SessionLock, error)
	// SendProgress sends a notice at once.
	SendProgress(text string)
	// NextValue and GetLastValue implement nextval and currval.
	NextValue(sequence *catalog.Relation) (int64, error)
	GetLastValue(sequence *catalog.Relation) (int64, error)
	// CheckSequenceExists precedes GetLastValue, so that currval uses the same sequence as nextval in a stale snapshot.
	CheckSequenceExists(sequence *catalog.Relation) error
	// CallAdvisory reports whether the lock was taken or released.
	CallAdvisory(call AdvisoryCall) (bool, error)
	// Slots fails unless the role may use replication slots.
	Slots() (*slot.Holder, error)
	// FinishReferencedKeys builds the pending indexes of the referenced keys in the tables that earlier lacks. A failure leaves them to the background.
	FinishReferencedKeys(earlier *catalog.Snapshot)
	// SetValue implements setval.
	SetValue(sequence *catalog.Relation, value int64, isCalled bool) error
}

// Registry holds the definitions. It is immutable.
type Registry struct {
	tables     []*Table
	functions  map[string][]*expr.Function
	procedures map[string]*Procedure
}

// NewRegistry returns all definitions.
func NewRegistry() *Registry {
	registry := &Registry{functions: map[string][]*expr.Function{}, procedures: defineProcedures()}
	registry.tables = slices.Concat(defineClusterTables(), defineCatalogTables(), defineEmptyTables(), defineInformationSchema(),
		defineCommentTables(), defineDependencyTables(), defineRoleTables(), []*Table{defineStatisticsTable(), defineActivityTable(), defineCopyProgressTable()}, defineSubscriptionTables(),
		definePartitionTables(), []*Table{defineAdvisoryLockTable()}, definePublicationTables(), defineSlotTables())
	for i, table := range registry.tables {
		if table.OID = cmp.Or(fixedTableOIDs[table.Name], firstSystemTableOID+uint32(i)); table.Schema == catalogSchema && table.Name != keywordsTableName {
			table.Columns = append(table.Columns, planner.Column{Name: planner.TableOIDColumn, Type: types.OID})
			table.defaults = append(table.defaults, types.NewInt(table.getOID()))
		}
	}
	for _, function := range slices.Concat(defineSessionFunctions(), defineCatalogFunctions(), defineCommentFunctions(), defineSchemaFunctions(),
		defineRoleFunctions(), defineSignalFunctions(), defineLockFunctions(), definePartitionFunctions(), definePublicationFunctions(), defineSlotFunctions()) {
		registry.functions[function.Name] = append(registry.functions[function.Name], function)
	}
	return registry
}

// Functions returns the overloads by name.
func (r *Registry) Functions() map[string][]*expr.Function { return r.functions }

// LookupTable returns a virtual table, or nil. An empty schemaName means pg_catalog.
func (r *Registry) LookupTable(schemaName, name string) *Table {
	for _, table := range r.tables {
		if table.Name == name && (table.Schema == schemaName || (schemaName == "" && table.Schema == catalogSchema)) {
			return table
		}
	}
	return nil
}

// row holds values by column name. A value is nil, a bool, an int, an int64, a float64,
// a types.Datum, or a string in the text format of the column's type.
type row map[string]any

// Table is a virtual table.
type Table struct {
	planner.Relation
	// defaults holds the value of each column in a row that lacks it.
	defaults []types.Datum
	// visitRows is nil for a table that is always empty.
	visitRows func(state State, visit func(row) error) error
}

// defineTable parses columnList, in which a column is "name type" or "name type=default".
func defineTable(schemaName, name, columnList string, listRows func(State) ([]row, error)) *Table {
	table := &Table{Relation: planner.Relation{Schema: schemaName, Name: name}}
	if listRows != nil {
		table.visitRows = func(state State, visit func(row) error) error {
			rows, err := listRows(state)
			if err != nil {
				return err
			}
			return exec.VisitRows(rows, visit)
		}
	}
	for definition := range strings.SplitSeq(columnList, ",") {
		definition, defaultText, hasDefault := strings.Cut(strings.TrimSpace(definition), "=")
		columnName, typeName, _ := strings.Cut(definition, " ")
		column := planner.Column{Name: columnName, Type: lookupType(typeName)}
		table.Columns = append(table.Columns, column)
		table.defaults = append(table.defaults, types.Null)
		if hasDefault {
			table.defaults[len(table.defaults)-1] = newDatum(column.Type, defaultText)
		}
	}
	return table
}

// lookupType panics on an unknown name, which is a mistake in a definition.
func lookupType(catalogName string) types.Type {
	found, ok := types.LookupName(catalogName)
	if !ok {
		panic(fmt.Sprintf("unknown type %q in a system definition", catalogName))
	}
	return found
}

func newDatum(valueType types.Type, value any) types.Datum {
	switch value := value.(type) {
	case nil:
		return types.Null
	case types.Datum:
		return value
	case bool:
		return types.NewBool(value)
	case int:
		return types.NewInt(int64(value))
	case int64:
		return types.NewInt(value)
	case float64:
		return types.NewFloat(value)
	case string:
		if parsed, err := types.ParseText(valueType, value, time.UTC); err == nil {
			return parsed
		}
	}
	panic(fmt.Sprintf("cannot convert a %T to %s", value, valueType))
}

// Read passes each row of the table to visit, and returns the first error.
func (t *Table) Read(state State, visit func([]types.Datum) error) error {
	if t.visitRows == nil {
		return nil
	}
	return t.visitRows(state, func(values row) error {
		converted := slices.Clone(t.defaults)
		for i, column := range t.Columns {
			if value, isSet := values[column.Name]; isSet {
				converted[i] = newDatum(column.Type, value)
			}
		}
		return visit(converted)
	})
}

// nullIfEmpty returns text as a row value.
func nullIfEmpty(text string) any {
	if text == "" {
		return nil
	}
	return text
}
