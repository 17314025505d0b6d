package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxLabelCount bounds an enum, whose labels each expression of a plan carries.
const maxLabelCount = 1000

func (e *Executor) beginType(ctx context.Context, names []*pg.Node) (*catalog.Relation, error) {
	name := convertNames(names)
	relation, err := e.beginRelation(ctx, name, false)
	switch _, isBuiltin := types.LookupName(name.Relname); {
	case isBuiltin || sqlerror.GetCode(err) == sqlerror.DuplicateTable:
		return nil, sqlerror.New(sqlerror.DuplicateObject, "type %q already exists", name.Relname)
	case err == nil && relation.IsTemporary():
		return nil, sqlerror.Unsupported("a temporary type")
	}
	return relation, err
}

func (e *Executor) createEnum(ctx context.Context, statement *pg.CreateEnumStmt) error {
	relation, err := e.beginType(ctx, statement.TypeName)
	if err != nil {
		return err
	}
	labels := parser.ListNames(statement.Vals)
	if len(labels) > maxLabelCount {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "an enum can have at most %d labels", maxLabelCount)
	}
	for i, label := range labels {
		if len(label) > maxIdentifierBytes || slices.Contains(labels[:i], label) {
			return sqlerror.New(sqlerror.InvalidName, "enum label %q is repeated or has more than %d bytes", label, maxIdentifierBytes)
		}
	}
	relation.UserType = &schema.UserType{Type: types.NewEnum(relation.Schema, relation.Name, labels)}
	return e.putNew(ctx, *relation)
}

func (e *Executor) createDomain(ctx context.Context, statement *pg.CreateDomainStmt) error {
	relation, err := e.beginType(ctx, statement.Domainname)
	if err != nil {
		return err
	}
	base, err := planner.BindColumnType(e.Catalog, statement.TypeName)
	if err != nil {
		return err
	}
	if statement.CollClause != nil || base.IsDomain {
		return sqlerror.Unsupported("a domain with COLLATE or over another domain")
	}
	table := base.ToTable()
	table.Name = relation.Name
	builder, column := &tableBuilder{Executor: e, relation: *relation, table: table}, &table.Columns[0]
	for _, node := range statement.Constraints {
		switch constraint := node.GetConstraint(); constraint.Contype {
		case pg.ConstrType_CONSTR_CHECK:
			err = builder.addCheck(constraint, nil)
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
	if err := planner.CheckDomain(e.Catalog, table); err != nil {
		return err
	}
	relation.UserType = &schema.UserType{Type: base.Type, IsDomain: true, NotNull: column.NotNull, Default: column.Default, Checks: table.Checks}
	return e.putNew(ctx, *relation)
}

// isCurrentType reports whether valueType is built in, or an enum that the catalog has with the same labels.
func (e *Executor) isCurrentType(valueType types.Type) bool {
	if valueType.Kind != types.KindEnum {
		return true
	}
	found := e.Editor.Snapshot().Lookup(valueType.Enum.Schema, valueType.Enum.Name)
	return found != nil && found.UserType != nil && found.UserType.Type.Enum == valueType.Enum
}

// findDomain returns nil if there is no such domain.
func (e *Executor) findDomain(name schema.TypeName) *schema.UserType {
	found := e.Editor.Snapshot().Lookup(name.Schema, name.Name)
	if found == nil || found.UserType == nil || !found.UserType.IsDomain {
		return nil
	}
	domain := *found.UserType
	domain.Name = name
	return &domain
}

// inheritFromDomain gives column the default and the NOT NULL of domain where it has none of its own. It returns the table form of domain.
func (b *tableBuilder) inheritFromDomain(column *schema.Column, domain *schema.UserType) (*schema.Table, error) {
	// Names in public are qualified, because the new expressions are resolved with the session's search path.
	source, err := planner.QualifyTable(b.Catalog, domain.ToTable())
	if err != nil {
		return nil, err
	}
	use := schema.DomainUse{Name: domain.Name}
	if column.Domain != nil {
		use = *column.Domain
	}
	if domain.NotNull && !column.NotNull {
		column.NotNull, use.InheritsNotNull = true, true
	}
	if column.Default == "" && column.Generated == "" {
		column.Default, use.InheritsDefault = source.Columns[0].Default, true
	}
	column.Domain = &use
	return source, nil
}

// applyDomain gives a new column the default and the constraints of its domain.
func (b *tableBuilder) applyDomain(column *schema.Column, domain *schema.UserType) error {
	if column.Identity != schema.IdentityNone {
		return sqlerror.New(sqlerror.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
	}
	source, err := b.inheritFromDomain(column, domain)
	if err != nil {
		return err
	}
	for _, check := range source.Checks {
		if slices.ContainsFunc(b.table.Checks, func(other schema.Check) bool { return other.Name == check.Name }) {
			check.Name += " of " + column.Name
		}
		if check.Expression, err = parser.RenameColumn(check.Expression, schema.DomainColumnName, column.Name); err != nil {
			return err
		}
		check.IsValidating, check.IsFromDomain = b.mayHaveRows, true
		b.table.Checks = append(b.table.Checks, check)
	}
	return nil
}

// checkTypeDependents fails if a column or stored SQL uses one of dropped that is a type.
func (e *Executor) checkTypeDependents(dropped []*catalog.Relation) error {
	dropped = slices.DeleteFunc(slices.Clone(dropped), func(relation *catalog.Relation) bool { return relation.UserType == nil })
	if len(dropped) == 0 {
		return nil
	}
	hasDroppedType := func(column schema.Column) bool {
		return column.Domain != nil && e.findDomain(column.Domain.Name) == nil || !e.isCurrentType(column.Type)
	}
	for _, relation := range e.Editor.Snapshot().ListObjects() {
		var err error
		table := relation.Table
		if relation.UserType != nil {
			table = relation.UserType.ToTable()
		}
		if table != nil {
			_, err = planner.QualifyTable(e.Catalog, table)
		} else if relation.View != nil {
			_, err = planner.QualifyView(e.Catalog, relation.View.Query)
		}
		if sqlerror.GetCode(err) == sqlerror.UndefinedObject || table != nil && slices.ContainsFunc(table.Columns, hasDroppedType) {
			return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop type %s because %s %s depends on it",
				dropped[0].FormatName(), relation.GetKindName(), relation.FormatName()).WithHint("Drop or change that object first. CASCADE does not extend to it.")
		}
	}
	return nil
}
