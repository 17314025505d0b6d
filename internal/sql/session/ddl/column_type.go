package ddl

import (
	"cmp"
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
	next, previous, conversion := b.table.Columns[ordinal], b.table.Columns[ordinal], definition.RawDefault
	if err := b.bindColumnType(&next, definition.TypeName, definition.CollClause); err != nil {
		return err
	}
	switch {
	case ordinal == b.table.GetPartitionKeyOrdinal():
		return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot alter column %q because it is part of the partition key of relation %q", name, b.table.Name)
	case b.rowChange.values[next.ID] != nil:
		return sqlerror.New(sqlerror.FeatureNotSupported, "cannot alter type of column %q twice", name)
	case computed.IsGeneratedFrom(ordinal):
		return sqlerror.New(sqlerror.FeatureNotSupported, "cannot alter type of column %q, which a generated column uses", name)
	case next.Generated != "" && conversion != nil:
		return sqlerror.New(sqlerror.InvalidTableDefinition, "cannot specify USING when altering type of generated column %q", name)
	case conversion == nil && !expr.CanCast(previous.Type, next.Type, expr.Assignment):
		return sqlerror.New(sqlerror.DatatypeMismatch, "column %q cannot be cast automatically to type %s", name, next.Type).WithHint("Add a USING clause.")
	}
	if err := b.retypeColumn(ordinal, next, b.rowChange); err != nil {
		return err
	}
	if conversion != nil || !previous.Type.IsInteger() || !next.Type.IsInteger() {
		b.revalidateForeignKeys(next.ID)
	}
	if conversion != nil {
		if isRepeatable, err := planner.CheckConversion(b.Catalog, b.rowChange.previous, conversion); err != nil {
			return err
		} else if !isRepeatable {
			b.rowChange.filledIDs = append(b.rowChange.filledIDs, next.ID)
		}
	}
	isPlain := conversion == nil || isPlainConversion(conversion, name, definition.TypeName)
	if !isPlain && !b.isValuePreservingCast(conversion, previous, next.Type) {
		b.table.Columns[ordinal].ConversionVersion = b.table.Version
	} else if isPlain && types.IsWidening(previous.Type, next.Type) && (!next.Domain.HasConstraints() || next.Domain.IsSame(previous.Domain)) {
		return nil
	}
	b.table.Columns[ordinal].MissingValue, b.rowChange.needsRewrite = types.Null, true
	b.rowChange.setValue(next.ID, cmp.Or(conversion, newColumnReference(name)))
	return nil
}

// retypeColumn gives the column at ordinal the type of next. It has all that depends on the table's own indexes,
// checks, default and views, and so runs for the named table and for each of its partitions.
func (b *tableBuilder) retypeColumn(ordinal int, next schema.Column, change *rowChange) error {
	column := &b.table.Columns[ordinal]
	if slices.Contains([]types.Kind{types.KindJSON, types.KindJSONB}, next.Type.Kind) && (b.table.IsKeyColumn(ordinal) ||
		slices.ContainsFunc(b.table.Indexes, func(index schema.Index) bool { return slices.Contains(index.Columns, ordinal) })) {
		return sqlerror.Unsupported("a key column of type %s", next.Type)
	}
	for _, relation := range b.Editor.Snapshot().ListRelations() {
		if relation.View != nil && slices.Contains(relation.View.UsedColumns, b.table.FormatName()+"."+column.Name) {
			return sqlerror.New(sqlerror.FeatureNotSupported, "cannot alter type of column %q, which view %s uses", column.Name, relation.FormatName())
		}
	}
	if column.Identity != schema.IdentityNone {
		if err := b.changeIdentityType(*column, next); err != nil {
			return err
		}
	}
	if column.Type != next.Type {
		computed, err := planner.BindComputedValues(b.table)
		if err != nil {
			return err
		}
		if change.retypedNames = append(change.retypedNames, column.Name); computed.ReadsColumn(ordinal) || len(computed.MutableTexts) > 0 {
			change.outdatedIDs = append(change.outdatedIDs, b.relation.ID)
		}
	}
	if !types.IsWidening(column.Type, next.Type) {
		if err := planner.PinLiterals(b.Catalog, b.Environment, b.table, ordinal, next.Type); err != nil {
			return err
		}
		column.MissingValue = types.Null
		b.markExpressionsStored()
	}
	column.Type, column.Domain = next.Type, next.Domain
	return nil
}

// revalidateChecks adds a validation for each check of table that reads one of the widened columns in names.
// Their values stay, but a result such as that of to_hex depends on the type.
func (e *Executor) revalidateChecks(table *schema.Table, names []string) error {
	checks, err := planner.BindChecks(e.Catalog, table)
	for _, check := range checks {
		isWidened := func(ordinal int) bool { return slices.Contains(names, table.Columns[ordinal].Name) }
		if check.Domain == nil && slices.ContainsFunc(check.Condition.Columns(), isWidened) {
			e.BoundChecks = append(e.BoundChecks, newCheckValidation(table, table.Checks[findCheck(table, check.Name)]))
		}
	}
	return err
}

func (b *tableBuilder) changeIdentityType(column, next schema.Column) error {
	if !next.Type.IsInteger() || next.Domain != nil {
		return errIdentityType
	}
	for _, owned := range b.listOwnedSequences(b.relation.ID) {
		if changed := *owned; owned.Sequence.OwnerColumnID == column.ID {
			changed.Sequence = new(*owned.Sequence)
			changed.Sequence.TypeSize = cmp.Or(changed.Sequence.TypeSize, column.Type.Size())
			if err := changeSequenceType(changed.Sequence, next.Type); err != nil {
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

// isValuePreservingCast reports whether the expression of USING casts column to target or to a wider type than its own, or has the form
// column::text::type, as between two enums. A subscription reads a pending value so too.
func (b *tableBuilder) isValuePreservingCast(conversion *pg.Node, column schema.Column, target types.Type) bool {
	cast, reference, result := conversion.GetTypeCast(), newColumnReference(column.Name), column
	if inner := cast.GetArg().GetTypeCast(); inner != nil {
		return slices.Equal(parser.ListNames(inner.TypeName.Names), []string{"text"}) && parser.IsSameTree(inner.Arg, reference)
	}
	return cast != nil && parser.IsSameTree(cast.Arg, reference) && b.bindColumnType(&result, cast.TypeName, nil) == nil &&
		(result.Type == target || types.IsWidening(column.Type, result.Type))
}
