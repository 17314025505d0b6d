package subscription

import (
	"context"
	"fmt"

	"tessel/internal/types"
)

// firstUserOID is the lowest object ID whose meaning differs between servers.
const firstUserOID = 10000

// ColumnType is the type of a published column, with each domain replaced by its base type.
type ColumnType struct {
	// Builtin is types.Unknown for an enum, and any other type that Tessel does not know by its OID.
	Builtin types.Type
	IsArray bool
	// Name is for messages.
	Name string
}

// TypeCatalog has the publisher's types from firstUserOID on, without the row types of its tables.
type TypeCatalog map[uint32]typeRow

// typeRow has a BaseOID if it is a domain, and an ElementOID if it is an array.
type typeRow struct {
	OID, BaseOID, ElementOID uint32
	Modifier                 int32
	Name                     string
}

// ReadTypes returns the publisher's own types.
func (s *Source) ReadTypes(ctx context.Context) (TypeCatalog, error) {
	rows := TypeCatalog{}
	return rows, visitRows(ctx, s, func(row typeRow) { rows[row.OID] = row },
		"SELECT oid, typbasetype, CASE typcategory WHEN 'A' THEN typelem ELSE 0 END, typtypmod, typname FROM pg_type WHERE oid >= $1 AND typrelid = 0", firstUserOID)
}

// AddDropped describes a type that the stream still uses, unless c has it. The stream names its base type, but gives no modifier.
func (c TypeCatalog) AddDropped(oid uint32, baseSchema, baseName string) {
	if _, isKnown := c[oid]; isKnown {
		return
	}
	row := typeRow{OID: oid, Modifier: -1, Name: baseName}
	if base, isBuiltin := types.LookupName(baseName); isBuiltin && baseSchema == "" { // pgoutput omits pg_catalog.
		row.BaseOID = base.OID()
	}
	c[oid] = row
}

// ResolveType returns the type of a column with the given atttypid and atttypmod.
func (c TypeCatalog) ResolveType(oid uint32, modifier int32) ColumnType {
	if builtin, isKnown := types.LookupOID(oid); isKnown && oid < firstUserOID {
		builtin.Modifier = modifier + 1
		return ColumnType{builtin, builtin.IsArray, builtin.String()}
	}
	switch row, isKnown := c[oid]; {
	case !isKnown:
		return ColumnType{Name: fmt.Sprint("the type with the OID ", oid)}
	case row.BaseOID != 0:
		return c.ResolveType(row.BaseOID, row.Modifier)
	case row.ElementOID != 0:
		element := c.ResolveType(row.ElementOID, modifier)
		if element.IsArray { // Its text is that of no built-in type.
			element.Builtin = types.Unknown
		} else if element.Builtin != types.Unknown {
			element.Builtin.IsArray = true
		}
		return ColumnType{element.Builtin, true, element.Name + "[]"}
	default:
		return ColumnType{Name: row.Name}
	}
}

// isStorableIn reports whether localType rounds and truncates no value of t. The labels of an enum are checked when they are read.
func (t ColumnType) isStorableIn(localType types.Type) bool {
	switch element := localType.Element(); {
	case localType == types.Text:
		return true
	case t.Builtin == types.Unknown:
		return localType.IsArray == t.IsArray && (element.Kind == types.KindEnum || element == types.Text || element == types.Varchar)
	default:
		return localType.OID() == t.Builtin.OID() && (localType.Modifier == 0 || localType.Modifier == t.Builtin.Modifier)
	}
}
