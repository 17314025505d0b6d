package ddl

import (
	"context"
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/privilege"
	"tessel/internal/sql/session/foreignkey"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// reconcileForeignKeys follows a change of tables. It fails if a foreign key has lost the key to which it refers, or with
// cascade drops it. It then gives exactly the referenced primary keys an index of OriginReferencedKey.
func (e *Executor) reconcileForeignKeys(ctx context.Context, cascade bool) error {
	for _, key := range e.Editor.Snapshot().ListAllForeignKeys() {
		if key.ChildOrdinals != nil && key.ParentOrdinals != nil && e.hasUniqueKey(key.Parent, key.ParentOrdinals) {
			if err := checkForeignKeyTables(key); err != nil {
				return err
			}
			continue
		}
		if key.ChildOrdinals != nil && !cascade {
			return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop the table, column or key on which constraint %s on table %s depends", key.Name, key.Child.FormatName()).
				WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
		}
		err := e.editOneTable(ctx, e.Editor.Snapshot().LookupID(key.Child.ID), false, func(builder *tableBuilder) error {
			builder.removeForeignKey(key.Name)
			return nil
		})
		if err != nil {
			return err
		}
	}
	snapshot := e.Editor.Snapshot()
	for _, relation := range snapshot.ListRelations() {
		if relation.Table == nil {
			continue
		}
		if err := e.reconcileReferencedKey(ctx, relation, snapshot.ListForeignKeys(relation.ID)); err != nil {
			return err
		}
	}
	e.newParentIDs = nil
	return nil
}

func checkForeignKeyTables(key *catalog.ForeignKey) error {
	if parent := key.Parent.Table; parent.PartitionKey != nil || parent.PartitionOf != nil {
		return sqlerror.Unsupported("a foreign key to the partitioned table or partition %s", parent.FormatName())
	} else if key.Child.Table.PartitionOf != nil && !key.IsInherited() {
		return sqlerror.Unsupported("a foreign key that only the partition %s has", key.Child.FormatName()).WithHint("Add it to the partitioned table.")
	}
	for i, ordinal := range key.ChildOrdinals {
		column, parentColumn := key.Child.Table.Columns[ordinal], key.Parent.Table.Columns[key.ParentOrdinals[i]]
		comparedType := foreignkey.GetComparedType(column.Type)
		if parentType := foreignkey.GetComparedType(parentColumn.Type); column.Type.IsArray || comparedType != parentType && !comparedType.IsSameEnum(parentType) {
			if column.Type.Category() == parentType.Category() && column.Type.Kind != types.KindEnum || column.Type.IsArray && parentType.IsArray {
				return sqlerror.Unsupported("a foreign key from type %s to type %s", column.Type, parentColumn.Type)
			}
			return sqlerror.New(sqlerror.DatatypeMismatch, "foreign key constraint %q cannot be implemented", key.Name).
				WithDetail("Key columns %q and %q are of incompatible types: %s and %s.", column.Name, parentColumn.Name, column.Type, parentColumn.Type)
		}
	}
	return nil
}

// reconcileReferencedKey also gives a new version to the parent of a new foreign key, whose writers must not commit without it.
// It changes no table that the statement has not touched, unless it has lost its last reference.
func (e *Executor) reconcileReferencedKey(ctx context.Context, relation *catalog.Relation, foreignKeys []*catalog.ForeignKey) error {
	table := relation.Table
	isNeeded := slices.ContainsFunc(foreignKeys, func(key *catalog.ForeignKey) bool {
		return key.ParentID == relation.ID && schema.HasSameColumns(key.ParentOrdinals, table.PrimaryKey)
	})
	isObsolete := func(index schema.Index) bool {
		return index.IsReferencedKey() && (!isNeeded || !index.IsUniqueKeyOn(table.PrimaryKey))
	}
	isMissing := isNeeded && !slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.IsUniqueKeyOn(table.PrimaryKey) })
	isTouched := e.Editor.Snapshot().WithoutUncommittedChanges().LookupID(relation.ID) != relation
	if !slices.Contains(e.newParentIDs, relation.ID) && !slices.ContainsFunc(table.Indexes, isObsolete) && (!isMissing || !isTouched) {
		return nil
	}
	return e.editOneTable(ctx, relation, false, func(builder *tableBuilder) error {
		if builder.table.Indexes = slices.DeleteFunc(builder.table.Indexes, isObsolete); !isMissing {
			return nil
		}
		index := schema.Index{IsUnique: true, Origin: schema.OriginReferencedKey}
		index.Name, _ = builder.nameIndex(index, "referenced_key", nil) // A generated name is free.
		return builder.addIndex(ctx, index, listPrimaryKeyNames(table))
	})
}

// revalidateForeignKeys follows the conversion of the column with the ID columnID. A partition's copy of a key that is NOT VALID may be valid.
func (b *tableBuilder) revalidateForeignKeys(columnID schema.ColumnID) {
	snapshot := b.Editor.Snapshot()
	for _, key := range snapshot.ListForeignKeys(b.relation.ID) {
		isConverted := key.Child.ID == b.relation.ID && slices.Contains(key.ColumnIDs, columnID) || key.ParentID == b.relation.ID && slices.Contains(key.ParentColumnIDs, columnID)
		for _, other := range snapshot.ListAllForeignKeys() {
			if isConverted && !other.IsNotValid && (other == key || key.IsNotValid && other.IsCopyOf(key)) {
				// The new versions lock the tables.
				b.Validations = append(b.Validations, Validation{ChildID: other.Child.ID, Name: other.Name})
				b.newParentIDs = append(b.newParentIDs, key.ParentID, key.Child.ID, other.Child.ID)
			}
		}
	}
}

// addReferringTables returns truncated with the tables that refer to them. It fails if it has to add one without cascade.
func (e *Executor) addReferringTables(truncated []*catalog.Relation, cascade bool) ([]*catalog.Relation, error) {
	for i := 0; i < len(truncated); i++ {
		for _, key := range e.Editor.Snapshot().ListForeignKeys(truncated[i].ID) {
			switch {
			case slices.Contains(truncated, key.Child):
				continue
			case !cascade:
				return nil, sqlerror.New(sqlerror.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").
					WithDetail("Table %q references %q.", key.Child.Name, key.Parent.Name).
					WithHint("Truncate table %q at the same time, or use TRUNCATE ... CASCADE.", key.Child.Name)
			case !e.getPrivileges().Get(key.Child.ID).Contains(privilege.Truncate):
				return nil, sqlerror.New(sqlerror.InsufficientPrivilege, "permission denied for table %s", key.Child.Name)
			}
			e.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "truncate cascades to table %q", key.Child.Name))
			for _, added := range e.Editor.Snapshot().AddPartitions([]*catalog.Relation{key.Child}) {
				if !slices.Contains(truncated, added) {
					truncated = append(truncated, added)
				}
			}
		}
	}
	return truncated, nil
}
