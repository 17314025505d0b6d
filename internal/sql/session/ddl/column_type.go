package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// bindColumnType sets the type and the domain of column. collation may be nil.
func (e *Executor) bindColumnType(column *schema.Column, name *pg.TypeName, collation *pg.CollateClause) error {
	if names := parser.ListNames(collation.GetCollname()); len(names) > 0 && !slices.Contains([]string{"C", "POSIX", "default"}, names[len(names)-1]) {
		return sqlerror.Unsupported("the collation %q", names[len(names)-1])
	}
	declared, err := planner.BindType(e.Catalog, name)
	if err != nil {
		return err
	}
	if kind := declared.Type.Kind; kind == types.KindUnknown || kind == types.KindVoid || kind == types.KindInt2Vector {
		return sqlerror.New(sqlerror.InvalidTableDefinition, "column %q has pseudo-type %s", column.Name, declared.Type)
	}
	if column.Type, column.Domain = declared.Type.WithPadding(), nil; declared.IsDomain {
		column.Domain = declared
	}
	return nil
}

// changeColumnType runs ALTER COLUMN ... TYPE.
func (b *tableBuilder) changeColumnType(name string, definition *pg.ColumnDef) error {
	ordinal, findErr := b.findColumn(name)
	if findErr != nil {
		return findErr
	}
	computed, err := planner.BindComputedValues(b.table)
	if err != nil {
		return err
	}
	column, previous, conversion := &b.table.Columns[ordinal], b.table.Columns[ordinal], definition.RawDefault
	if err := b.bindColumnType(column, definition.TypeName, definition.CollClause); err != nil {
		return err
	}
	switch {
	case ordinal == b.table.GetPartitionKeyOrdinal():
		return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot alter column %q because it is part of the partition key of relation %q", name, b.table.Name)
	case b.rowChange.values[column.ID] != nil:
		return sqlerror.New(sqlerror.FeatureNotSupported, "cannot alter type of column %q twice", name)
	case computed.IsGeneratedFrom(ordinal):
		return sqlerror.New(sqlerror.FeatureNotSupported, "cannot alter type of column %q, which a generated column uses", name)
	case column.Generated != "" && conversion != nil:
		return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot specify USING when altering type of generated column %q", name)
	case conversion == nil && !expr.CanCast(previous.Type, column.Type, expr.Assignment):
		return sqlerror.New(sqlerror.DatatypeMismatch, "column %q cannot be cast automatically to type %s", name, column.Type).WithHint("Add a USING clause.")
	case slices.Contains([]types.Kind{types.KindJSON, types.KindJSONB}, column.Type.Kind) && (b.table.IsKeyColumn(ordinal) ||
		slices.ContainsFunc(b.table.Indexes, func(index schema.Index) bool { return slices.Contains(index.Columns, ordinal) })):
		return sqlerror.Unsupported("a key column of type %s", column.Type)
	}
	for _, relation := range b.Editor.Snapshot().ListRelations() {
		if relation.View != nil && slices.Contains(relation.View.UsedColumns, b.table.FormatName()+"."+name) {
			return sqlerror.New(sqlerror.FeatureNotSupported, "cannot alter type of column %q, which view %s uses", name, relation.FormatName())
		}
	}
	if conversion != nil || !previous.Type.IsInteger() || !column.Type.IsInteger() {
		b.revalidateForeignKeys(column.ID)
	}
	if conversion != nil {
		if err := planner.CheckConversion(b.Catalog, b.rowChange.previous, conversion); err != nil {
			return err
		}
	}
	if column.Identity != schema.IdentityNone {
		if err := b.changeIdentityType(*column); err != nil {
			return err
		}
	}
	if conversion == nil || isPlainConversion(conversion, name, definition.TypeName) {
		if isWidening(previous.Type, column.Type) && (previous.Type == column.Type || !computed.ReadsColumn(ordinal)) &&
			(!column.Domain.HasConstraints() || column.Domain.IsSame(previous.Domain)) {
			return nil
		}
	}
	if conversion == nil {
		conversion = newColumnReference(name)
	}
	column.MissingValue, b.rowChange.needsRewrite = types.Null, true
	b.rowChange.setValue(column.ID, conversion)
	return nil
}

func (b *tableBuilder) changeIdentityType(column schema.Column) error {
	if !column.Type.IsInteger() || column.Domain != nil {
		return errIdentityType
	}
	for _, owned := range b.listOwnedSequences(b.relation.ID) {
		if changed := *owned; owned.Sequence.OwnerColumnID == column.ID {
			changed.Sequence = new(*owned.Sequence)
			if err := changeSequenceType(changed.Sequence, column.Type); err != nil {
				return err
			}
			return b.Editor.Put(changed)
		}
	}
	return nil
}

// isPlainConversion reports whether the expression of USING is only the column, or its cast to target.
func isPlainConversion(conversion *pg.Node, columnName string, target *pg.TypeName) bool {
	column := newColumnReference(columnName)
	return parser.IsSameTree(conversion, column) ||
		parser.IsSameTree(conversion, &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: column, TypeName: target}}})
}

// isWidening reports whether target has every value of source, in the same stored form.
func isWidening(source, target types.Type) bool {
	isText := func(t types.Type) bool {
		return !t.IsArray && (t.Kind == types.KindText || t.Kind == types.KindVarchar)
	}
	sourcePrecision, sourceScale, hasSourcePrecision := source.PrecisionAndScale()
	targetPrecision, targetScale, hasTargetPrecision := target.PrecisionAndScale()
	switch {
	case isText(source) && isText(target):
		return target.MaxLength() == 0 || source.MaxLength() > 0 && source.MaxLength() <= target.MaxLength()
	case source.IsInteger() && target.IsInteger():
		return source.Size() <= target.Size()
	case hasSourcePrecision && hasTargetPrecision && !source.IsArray && !target.IsArray:
		return sourceScale == targetScale && sourcePrecision <= targetPrecision
	default:
		return source == target
	}
}
