package ddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// maxLabelCount bounds an enum, whose labels each expression of a plan carries.
const maxLabelCount = 1000

func defineEnum(schemaName, name string, labels []string) (*schema.UserType, error) {
	if len(labels) > maxLabelCount {
		return nil, sqlerror.New(sqlerror.ProgramLimitExceeded, "an enum can have at most %d labels", maxLabelCount)
	}
	for i, label := range labels {
		if len(label) > maxIdentifierBytes {
			return nil, sqlerror.New(sqlerror.InvalidName, "enum label %q has more than %d bytes", label, maxIdentifierBytes)
		} else if slices.Contains(labels[:i], label) {
			return nil, newLabelExistsError(label)
		}
	}
	return &schema.UserType{Schema: schemaName, Name: name, Type: types.NewEnum(schemaName, name, labels)}, nil
}

func newLabelExistsError(label string) *sqlerror.Error {
	return sqlerror.New(sqlerror.DuplicateObject, "enum label %q already exists", label)
}

func (e *Executor) createEnum(ctx context.Context, statement *pg.CreateEnumStmt) error {
	relation, err := e.beginType(ctx, convertNames(statement.TypeName))
	if err != nil {
		return err
	}
	if relation.UserType, err = defineEnum(relation.Schema, relation.Name, parser.ListNames(statement.Vals)); err != nil {
		return err
	}
	return e.putNew(ctx, *relation)
}

func (e *Executor) lookupOwnedEnum(names []*pg.Node) (*catalog.Relation, error) {
	found, err := e.lookupOwnedType(names, pg.ObjectType_OBJECT_TYPE, false)
	if err == nil && found.UserType.IsDomain {
		return nil, sqlerror.New(sqlerror.WrongObjectType, "%s is not an enum", found.FormatName())
	}
	return found, err
}

// alterEnum runs ADD VALUE and RENAME VALUE.
func (e *Executor) alterEnum(ctx context.Context, statement *pg.AlterEnumStmt) error {
	found, err := e.lookupOwnedEnum(statement.TypeName)
	if err != nil {
		return err
	}
	labels := slices.Clone(found.UserType.Type.Enum.Labels)
	if slices.Contains(labels, statement.NewVal) {
		return e.skipOrFail(statement.SkipIfNewValExists, newLabelExistsError(statement.NewVal))
	}
	index, lostLabel := len(labels), fmt.Sprint("#", len(labels)+1)
	// A new label would take the rows of one that the catalog has lost. Only the operator knows the name of that.
	if statement.OldVal == "" || statement.OldVal == lostLabel && !slices.Contains(labels, lostLabel) {
		if lostCount, err := e.Editor.CountLostLabels(found.UserType.Type.Enum); err != nil {
			return err
		} else if lostCount > 0 && statement.OldVal == lostLabel {
			return e.replaceEnum(ctx, found, found.Name, append(labels, statement.NewVal), false)
		} else if lostCount > 0 {
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "the catalog has lost at least %d labels of enum %s, and rows have the last of them", lostCount, found.FormatName()).
				WithHint("Name them in their original order, the next with ALTER TYPE ... RENAME VALUE '%s' TO 'name'.", lostLabel)
		}
	}
	if reference := cmp.Or(statement.OldVal, statement.NewValNeighbor); reference != "" {
		if index = slices.Index(labels, reference); index < 0 {
			return sqlerror.New(sqlerror.InvalidParameterValue, "%q is not an existing enum label", reference)
		}
	} else if !statement.NewValIsAfter {
		return sqlerror.Unsupported("renaming the empty enum label, or adding a label before it,")
	}
	if statement.OldVal != "" {
		labels[index] = statement.NewVal
		return e.replaceEnum(ctx, found, found.Name, labels, false)
	}
	if statement.NewValNeighbor != "" && statement.NewValIsAfter {
		index++
	}
	return e.replaceEnum(ctx, found, found.Name, slices.Insert(labels, index, statement.NewVal), index < len(labels))
}

func (e *Executor) renameEnum(ctx context.Context, statement *pg.RenameStmt) error {
	found, err := e.lookupOwnedEnum(statement.Object.GetList().GetItems())
	if err != nil {
		return err
	}
	if _, err := e.beginType(ctx, &pg.RangeVar{Schemaname: found.Schema, Relname: statement.Newname}); err != nil {
		return err
	}
	return e.replaceEnum(ctx, found, statement.Newname, found.UserType.Type.Enum.Labels, false)
}

// replaceEnum changes enum in every definition that has it. With movesLabels, the stored indexes change, and the tables are rewritten.
func (e *Executor) replaceEnum(ctx context.Context, enum *catalog.Relation, name string, labels []string, movesLabels bool) (err error) {
	changed := *enum
	if changed.UserType, err = defineEnum(enum.Schema, name, labels); err != nil {
		return err
	}
	changed.Name = name
	if err := e.Editor.Put(changed); err != nil {
		return err
	}
	replacer := enumReplacer{previous: enum.UserType.Type.Enum, next: changed.UserType.Type.Enum}
	for _, relation := range e.Editor.Snapshot().ListObjects() {
		switch dependent := *relation; {
		case relation.UserType != nil && relation.UserType.Type.Enum == replacer.previous:
			dependent.UserType = replacer.replaceInDomain(relation.UserType)
			err = e.Editor.Put(dependent)
		case relation.View != nil && slices.ContainsFunc(relation.View.Columns, func(column catalog.ViewColumn) bool { return column.Type.Enum == replacer.previous }):
			dependent.View = new(*relation.View)
			dependent.View.Columns = slices.Clone(relation.View.Columns)
			for i := range dependent.View.Columns {
				replacer.replaceInType(&dependent.View.Columns[i].Type)
			}
			err = e.Editor.Put(dependent)
		}
		if err != nil {
			return err
		}
	}
	for _, relation := range e.Editor.Snapshot().ListRelations() {
		if relation.Table != nil && slices.ContainsFunc(relation.Table.Columns, func(column schema.Column) bool { return column.Type.Enum == replacer.previous }) {
			if err := e.replaceEnumInTable(ctx, relation, replacer, movesLabels); err != nil {
				return err
			}
		}
	}
	if dependent := e.findBrokenTypeUser(); dependent != nil {
		return newNamedEnumError(dependent)
	}
	return nil
}

func newNamedEnumError(dependent *catalog.Relation) error {
	return sqlerror.Unsupported("renaming an enum or a label that the definition of %s %s names", dependent.GetKindName(), dependent.FormatName()).
		WithHint("Drop that view, default, constraint or index first, and create it again afterwards.")
}

func (e *Executor) replaceEnumInTable(ctx context.Context, relation *catalog.Relation, replacer enumReplacer, movesLabels bool) error {
	builder, err := e.beginChange(ctx, relation)
	if err != nil {
		return err
	}
	for i := range builder.table.Columns {
		if column := &builder.table.Columns[i]; column.Domain != nil {
			column.Domain = replacer.replaceInDomain(column.Domain)
		}
		replacer.replaceInType(&builder.table.Columns[i].Type)
	}
	switch err := builder.finish(); {
	case sqlerror.GetCode(err) == sqlerror.UndefinedObject || sqlerror.GetCode(err) == sqlerror.InvalidTextRepresentation:
		return newNamedEnumError(relation)
	case err != nil || !movesLabels && !relation.HasMutableValues():
		return err
	case relation.IsTemporary() && relation.Schema != e.Path.TemporarySchema:
		return sqlerror.Unsupported("adding a label before others while a temporary table of another session has the enum")
	default:
		return e.rewriteTable(ctx, relation, nil)
	}
}

type enumReplacer struct{ previous, next types.Enum }

func (r enumReplacer) replaceInType(valueType *types.Type) {
	if valueType.Enum == r.previous {
		valueType.Enum = r.next
	}
}

func (r enumReplacer) replaceInDomain(domain *schema.UserType) *schema.UserType {
	domain = new(*domain)
	r.replaceInType(&domain.Type)
	return domain
}
