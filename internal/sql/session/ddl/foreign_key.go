package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/privilege"
	"tessel/internal/sqlerror"
)

// Validation names a foreign key against which the existing rows must be checked.
type Validation struct {
	ChildID keys.TableID
	Name    string
	// IsEnforced is set if all writers obey the key already, so that any snapshot proves it.
	IsEnforced bool
}

// declaredForeignKey is a foreign key whose table may still lack the columns or the key to which it refers.
type declaredForeignKey struct {
	constraint                        *pg.Constraint
	columnNames                       []string
	isDeferrable, isInitiallyDeferred bool
}

// declareForeignKey takes the column of a column constraint in columnNames.
func (b *tableBuilder) declareForeignKey(constraint *pg.Constraint, columnNames []string) {
	if len(constraint.FkAttrs) > 0 {
		columnNames = parser.ListNames(constraint.FkAttrs)
	}
	b.declaredForeignKeys = append(b.declaredForeignKeys, declaredForeignKey{constraint, columnNames, constraint.Deferrable, constraint.Initdeferred})
}

// applyTiming applies DEFERRABLE or INITIALLY DEFERRED, which the parser lists after a column's REFERENCES, and reports whether attribute is one.
func (b *tableBuilder) applyTiming(attribute pg.ConstrType) bool {
	isDeferred := attribute == pg.ConstrType_CONSTR_ATTR_DEFERRED
	if !isDeferred && attribute != pg.ConstrType_CONSTR_ATTR_DEFERRABLE {
		return false
	}
	declared := &b.declaredForeignKeys[len(b.declaredForeignKeys)-1]
	declared.isDeferrable, declared.isInitiallyDeferred = true, declared.isInitiallyDeferred || isDeferred
	return true
}

func (b *tableBuilder) addForeignKey(declared declaredForeignKey) (err error) {
	constraint := declared.constraint
	if len(constraint.FkDelSetCols) > 0 {
		return sqlerror.Unsupported("a column list in ON DELETE SET")
	}
	if err := b.checkNewConstraintName(constraint.Conname); err != nil && constraint.Conname != "" {
		return err
	}
	parent, err := b.lookupParent(constraint.Pktable)
	if err != nil {
		return err
	}
	key := schema.ForeignKey{
		Name:     cmp.Or(constraint.Conname, chooseName(b.table.Name, declared.columnNames, "fkey", b.isConstraintNameUsed)),
		ParentID: parent.ID, OnDelete: schema.Action(constraint.FkDelAction), OnUpdate: schema.Action(constraint.FkUpdAction),
		IsMatchFull: constraint.FkMatchtype == "f", IsNotValid: constraint.SkipValidation && b.mayHaveRows,
		IsDeferrable: declared.isDeferrable, IsInitiallyDeferred: declared.isInitiallyDeferred,
	}
	parentNames := parser.ListNames(constraint.PkAttrs)
	if len(parentNames) == 0 {
		if parentNames = listPrimaryKeyNames(parent.Table); len(parentNames) == 0 {
			return sqlerror.New(sqlerror.UndefinedObject, "there is no primary key for referenced table %q", parent.Name)
		}
	}
	if key.ColumnIDs, err = resolveForeignKeyColumns(b.table, declared.columnNames); err != nil {
		return err
	}
	if key.ParentColumnIDs, err = resolveForeignKeyColumns(parent.Table, parentNames); err != nil {
		return err
	}
	if !b.hasUniqueKey(parent, parent.Table.FindOrdinals(key.ParentColumnIDs)) {
		return sqlerror.New(sqlerror.InvalidForeignKey, "there is no unique constraint matching given keys for referenced table %q", parent.Name)
	} else if len(key.ColumnIDs) != len(key.ParentColumnIDs) {
		return sqlerror.New(sqlerror.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	isGenerated := func(ordinal int) bool { return b.table.Columns[ordinal].Generated != "" }
	if slices.ContainsFunc(b.table.FindOrdinals(key.ColumnIDs), isGenerated) &&
		(catalog.WritesChildren(key.OnUpdate) || catalog.WritesChildren(key.OnDelete) && key.OnDelete != schema.Cascade) {
		return sqlerror.New(sqlerror.SyntaxError, "the action of foreign key %q would change a generated column", key.Name)
	}
	if b.table.ForeignKeys = append(b.table.ForeignKeys, key); b.mayHaveRows && !key.IsNotValid {
		b.Validations = append(b.Validations, Validation{ChildID: b.relation.ID, Name: key.Name})
	}
	b.newParentIDs = append(b.newParentIDs, parent.ID)
	return nil
}

// lookupParent returns the table called name, which may be the one that b builds, if the role may refer to it.
func (b *tableBuilder) lookupParent(name *pg.RangeVar) (*catalog.Relation, error) {
	parent, err := LookupRelation(b.Editor.Snapshot(), b.Path, name, "table")
	isOwnName := name.Relname == b.relation.Name && cmp.Or(name.Schemaname, b.relation.Schema) == b.relation.Schema
	switch {
	case !b.mayHaveRows && isOwnName && (err != nil || name.Schemaname != "" || b.relation.IsTemporary() || !parent.IsTemporary()), err == nil && parent.ID == b.relation.ID:
		return &b.relation, nil
	case err != nil:
		return nil, err
	case parent.IsTemporary() != b.relation.IsTemporary():
		return nil, sqlerror.New(sqlerror.InvalidTableDefinition, "a foreign key cannot connect a temporary and a permanent table")
	case !b.getPrivileges().Get(parent.ID).Contains(privilege.References):
		return nil, sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied for table %s", parent.Name)
	default:
		return parent, nil
	}
}

func listPrimaryKeyNames(table *schema.Table) []string {
	for _, index := range append([]schema.Index{{Columns: table.PrimaryKey, Origin: schema.OriginPrimaryKey, Name: table.PrimaryKeyName}}, table.Indexes...) {
		if index.Origin == schema.OriginPrimaryKey && index.Name != "" {
			return table.ListColumnNames(&index)
		}
	}
	return nil
}

func resolveForeignKeyColumns(table *schema.Table, names []string) (columnIDs []schema.ColumnID, err error) {
	for _, name := range names {
		ordinal, isFound := table.FindColumn(name)
		if !isFound {
			return nil, sqlerror.New(sqlerror.UndefinedColumn, "column %q referenced in foreign key constraint does not exist", name)
		} else if slices.Contains(columnIDs, table.Columns[ordinal].ID) {
			return nil, sqlerror.New(sqlerror.InvalidForeignKey, "column %q appears twice in a foreign key", name)
		}
		columnIDs = append(columnIDs, table.Columns[ordinal].ID)
	}
	return columnIDs, nil
}

// hasUniqueKey reports whether a declared key or index of relation is on the columns at ordinals. One that another
// transaction is building does not count, since that may fail.
func (e *Executor) hasUniqueKey(relation *catalog.Relation, ordinals []int) bool {
	table := GetBuiltTable(e.Editor.Snapshot(), relation)
	return table.PrimaryKeyName != "" && schema.HasSameColumns(table.PrimaryKey, ordinals) ||
		slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
			return index.IsUniqueKeyOn(ordinals) && !index.IsBuilding && !index.IsReferencedKey()
		})
}

// validateConstraint runs VALIDATE CONSTRAINT. isAlone is set if the statement has no other action.
func (b *tableBuilder) validateConstraint(name string, isAlone bool) error {
	position := b.table.FindForeignKey(name)
	switch {
	case !hasConstraint(b.table, name):
		return sqlerror.New(sqlerror.UndefinedObject, "constraint %q of relation %q does not exist", name, b.table.Name)
	case position < 0 && !slices.ContainsFunc(b.table.Checks, func(check schema.Check) bool { return check.Name == name }):
		return sqlerror.New(sqlerror.WrongObjectType, "constraint %q of relation %q is not a foreign key or check constraint", name, b.table.Name)
	case position >= 0 && b.table.ForeignKeys[position].IsNotValid:
		b.table.ForeignKeys[position].IsNotValid = false
		b.Validations = append(b.Validations, Validation{ChildID: b.relation.ID, Name: name, IsEnforced: isAlone && !b.Editor.Snapshot().HasUncommittedChanges()})
	}
	return nil
}

func (b *tableBuilder) removeForeignKey(name string) {
	b.table.ForeignKeys = slices.DeleteFunc(b.table.ForeignKeys, func(key schema.ForeignKey) bool { return key.Name == name })
}
