package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sqlerror"
)

func (b *tableBuilder) checkNoPrimaryKey() error {
	if b.table.PrimaryKeyName != "" || slices.ContainsFunc(b.table.Indexes, func(index schema.Index) bool { return index.Origin == schema.OriginPrimaryKey }) {
		return sqlerror.New(sqlerror.InvalidTableDefinition, "multiple primary keys for table %q are not allowed", b.table.Name)
	}
	return nil
}

// setPrimaryKey only checks includedNames: the rows are stored under the key, which therefore includes every column.
func (b *tableBuilder) setPrimaryKey(name string, ordinals []int, includedNames []string) error {
	for _, includedName := range includedNames {
		if _, err := b.findColumn(includedName); err != nil {
			return err
		}
	}
	for _, ordinal := range ordinals {
		b.table.Columns[ordinal].NotNull = true
	}
	b.table.PrimaryKey, b.table.PrimaryKeyName = ordinals, name
	return nil
}

// replaceHiddenKey is setPrimaryKey for an existing table, which must then be rewritten.
func (b *tableBuilder) replaceHiddenKey(name string, ordinals []int, includedNames []string) error {
	hiddenOrdinal := b.table.PrimaryKey[0]
	if err := b.setPrimaryKey(name, ordinals, includedNames); err != nil {
		return err
	}
	b.table.FormerHiddenIDs, b.rowChange.needsRewrite = append(slices.Clip(b.table.FormerHiddenIDs), b.table.Columns[hiddenOrdinal].ID), true
	return b.dropColumn(hiddenOrdinal)
}

// adoptIndex runs ADD PRIMARY KEY or ADD UNIQUE with USING INDEX.
func (b *tableBuilder) adoptIndex(constraint *pg.Constraint) error {
	position := slices.IndexFunc(b.table.Indexes, func(index schema.Index) bool { return index.Name == constraint.Indexname })
	switch {
	case !b.mayHaveRows:
		return sqlerror.New(sqlerror.FeatureNotSupported, "cannot use an existing index in CREATE TABLE")
	case b.table.PartitionKey != nil:
		return sqlerror.Unsupported("USING INDEX on a partitioned table")
	case position < 0:
		return sqlerror.New(sqlerror.UndefinedObject, "index %q of table %q does not exist", constraint.Indexname, b.table.Name)
	}
	index := &b.table.Indexes[position]
	switch {
	case index.Origin != schema.OriginCreateIndex:
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "index %q is already associated with a constraint", index.Name)
	case !index.IsUnique || index.IsComputed():
		return sqlerror.New(sqlerror.WrongObjectType, "index %q is not unique, or has an expression or a predicate", index.Name)
	case index.IsBuilding && !slices.Contains(b.Editor.Snapshot().ListNewUniqueIndexes(&b.relation), index.ID):
		return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "index %q is not valid", index.Name)
	}
	origin := schema.OriginUniqueConstraint
	if constraint.Contype == pg.ConstrType_CONSTR_PRIMARY {
		if err := b.checkNoPrimaryKey(); err != nil {
			return err
		}
		origin = schema.OriginPrimaryKey
		for _, ordinal := range index.Columns {
			b.setNotNull(ordinal)
		}
	}
	if constraint.Conname != "" && constraint.Conname != index.Name {
		b.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "ALTER TABLE / ADD CONSTRAINT USING INDEX will rename index %q to %q", index.Name, constraint.Conname))
		if err := b.renameIndex(index.Name, constraint.Conname); err != nil {
			return err
		}
	}
	if err := b.checkNewConstraintName(index.Name); err != nil {
		return err
	}
	index.Origin = origin
	return nil
}
