package ddl

import (
	"cmp"
	"context"
	"reflect"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

func newTypeExistsError(name string) error {
	return sqlerror.New(sqlerror.DuplicateObject, "type %q already exists", name)
}

// beginType is beginRelation for an enum or a domain.
func (e *Executor) beginType(ctx context.Context, name *pg.RangeVar) (*catalog.Relation, error) {
	relation, err := e.beginRelation(ctx, name, false)
	switch _, isBuiltin := types.LookupName(name.Relname); {
	case isBuiltin || sqlerror.GetCode(err) == sqlerror.DuplicateTable:
		return nil, newTypeExistsError(name.Relname)
	case err == nil && relation.IsTemporary():
		return nil, sqlerror.Unsupported("a temporary type")
	}
	return relation, err
}

// lookupOwnedType is lookupOwned for a type. With the kind OBJECT_DOMAIN, it must be a domain.
func (e *Executor) lookupOwnedType(names []*pg.Node, kind pg.ObjectType, isOptional bool) (*catalog.Relation, error) {
	name := convertNames(names)
	found, err := e.Path.Lookup(e.Editor.Snapshot(), name.Schemaname, name.Relname), checkQualifier(e.Editor.Snapshot(), e.Path, name)
	switch {
	case err != nil:
	case found == nil || found.UserType == nil:
		err = sqlerror.New(sqlerror.UndefinedObject, "type %q does not exist", schema.FormatName(name.Schemaname, name.Relname))
	case kind == pg.ObjectType_OBJECT_DOMAIN && !found.UserType.IsDomain:
		err = sqlerror.New(sqlerror.WrongObjectType, "%q is not a domain", name.Relname)
	}
	return e.checkOwned(found, err, isOptional)
}

func (e *Executor) createDomain(ctx context.Context, statement *pg.CreateDomainStmt) error {
	relation, err := e.beginType(ctx, convertNames(statement.Domainname))
	if err != nil {
		return err
	}
	table := &schema.Table{Name: relation.Name}
	ordinal := table.AddColumn(schema.Column{Name: schema.DomainColumnName})
	column := &table.Columns[ordinal]
	if err := e.bindColumnType(column, statement.TypeName, statement.CollClause); err != nil {
		return err
	} else if column.Domain != nil {
		return sqlerror.Unsupported("a domain over another domain")
	}
	builder := &tableBuilder{Executor: e, relation: *relation, table: table}
	for _, node := range statement.Constraints {
		switch constraint := node.GetConstraint(); constraint.Contype {
		case pg.ConstrType_CONSTR_CHECK:
			if constraint.Conname == "" {
				constraint = &pg.Constraint{Conname: chooseName(table.Name, nil, "check", builder.isConstraintNameUsed), RawExpr: constraint.RawExpr}
			}
			err = cmp.Or(builder.addCheck(constraint), builder.checkLimits())
		case pg.ConstrType_CONSTR_NULL, pg.ConstrType_CONSTR_NOTNULL, pg.ConstrType_CONSTR_DEFAULT:
			err = builder.addColumnConstraint(ctx, column, constraint)
		default:
			err = sqlerror.New(sqlerror.SyntaxError, "a domain accepts only DEFAULT, NULL, NOT NULL and CHECK")
		}
		if err != nil {
			return err
		}
	}
	if err := planner.NormalizeTable(e.Catalog, e.Environment, table, &schema.Table{}); err != nil {
		return err
	}
	// As in PostgreSQL, the checks apply in the order of their names.
	slices.SortFunc(table.Checks, func(a, b schema.Check) int { return cmp.Compare(a.Name, b.Name) })
	relation.UserType = &schema.UserType{
		Schema: relation.Schema, Name: relation.Name, Type: column.Type, IsDomain: true, NotNull: column.NotNull, Default: column.Default, Checks: table.Checks,
	}
	if _, err := planner.BindChecks(e.Catalog, &schema.Table{Columns: []schema.Column{{Type: column.Type, Domain: relation.UserType}}}); err != nil {
		return err
	}
	return e.putNew(ctx, *relation)
}

func (e *Executor) dropTypes(ctx context.Context, statement *pg.DropStmt) error {
	var dropped []*catalog.Relation
	for _, object := range statement.Objects {
		found, err := e.lookupOwnedType(object.GetTypeName().Names, statement.RemoveType, statement.MissingOk)
		if err != nil {
			return err
		} else if found != nil {
			dropped = append(dropped, found)
		}
	}
	return e.DropRelations(ctx, dropped, statement.Behavior == pg.DropBehavior_DROP_CASCADE)
}

// hasTypeOf reports whether the catalog has the enum and the domain of column, as column has them.
func (e *Executor) hasTypeOf(column schema.Column) bool {
	snapshot := e.Editor.Snapshot()
	if enum := column.Type.Enum; column.Type.Kind == types.KindEnum {
		if found := snapshot.Lookup(enum.Schema, enum.Name); found == nil || found.UserType == nil || found.UserType.Type.Enum != enum {
			return false
		}
	}
	if column.Domain == nil {
		return true
	}
	found := snapshot.Lookup(column.Domain.Schema, column.Domain.Name)
	return found != nil && reflect.DeepEqual(found.UserType, column.Domain)
}

// checkDroppedTypes fails if a column or stored SQL uses one of dropped that is a type.
func (e *Executor) checkDroppedTypes(dropped []*catalog.Relation) error {
	if !slices.ContainsFunc(dropped, func(relation *catalog.Relation) bool { return relation.UserType != nil }) {
		return nil
	}
	if dependent := e.findBrokenTypeUser(); dependent != nil {
		return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop a type because %s %s depends on it", dependent.GetKindName(), dependent.FormatName()).
			WithHint("Drop or change that object first. CASCADE does not extend to it.")
	}
	return nil
}

// findBrokenTypeUser returns an object that uses a type or a label which the statement has removed, or nil.
func (e *Executor) findBrokenTypeUser() *catalog.Relation {
	for _, relation := range e.Editor.Snapshot().ListObjects() {
		if table := GetDefiningTable(relation); table != nil && slices.ContainsFunc(table.Columns, func(column schema.Column) bool { return !e.hasTypeOf(column) }) {
			return relation
		}
		if _, err := ListNamedTypes(e.StoredCatalog, relation); err != nil {
			// SQL of an earlier release may not have bound before either.
			if _, err := ListNamedTypes(e.InitialCatalog, relation); err == nil {
				return relation
			}
		}
	}
	return nil
}

// GetDefiningTable returns the table of relation, the table form of a domain, or nil.
func GetDefiningTable(relation *catalog.Relation) *schema.Table {
	if relation.UserType != nil && relation.UserType.IsDomain {
		return relation.UserType.ToTable()
	}
	return relation.Table
}

// ListNamedTypes returns the user types that the stored SQL of relation names.
func ListNamedTypes(names planner.Catalog, relation *catalog.Relation) ([]planner.QualifiedName, error) {
	if relation.View != nil {
		return planner.ListTypesInView(names, relation.View.Query)
	} else if table := GetDefiningTable(relation); table != nil {
		return planner.ListTypesInTable(names, table)
	}
	return nil, nil
}
