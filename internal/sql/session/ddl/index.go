package ddl

import (
	"cmp"
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// The limits of a table. pg_catalog numbers a table's indexes and constraints within one byte.
const (
	MaxIndexCount = 60
	MaxCheckCount = schema.MaxCheckNumber
	// maxKeyColumnCount is PostgreSQL's limit on the columns of an index.
	maxKeyColumnCount = 32
)

func (e *Executor) createIndex(ctx context.Context, statement *pg.IndexStmt) (err error) {
	switch {
	case statement.AccessMethod != "btree":
		return sqlerror.Unsupported("the index method %s", statement.AccessMethod).WithHint("Index the expressions that queries compare, with btree.")
	case statement.NullsNotDistinct:
		return sqlerror.Unsupported("NULLS NOT DISTINCT in an index")
	}
	if err := checkStorageOptions(statement.Options, statement.TableSpace, ""); err != nil {
		return err
	}
	index := schema.Index{Name: statement.Idxname, IsUnique: statement.Unique}
	// nameParts has a name for each of columnNames and includedNames.
	var columnNames, includedNames, nameParts []string
	for i, node := range slices.Concat(statement.IndexParams, statement.IndexIncludingParams) {
		// ASC, DESC and NULLS FIRST are accepted: they only tell which sorts the index could save.
		element := node.GetIndexElem()
		nameParts = append(nameParts, element.Name)
		switch isIncluded := i >= len(statement.IndexParams); {
		case len(element.Collation) > 0 || len(element.Opclass) > 0:
			return sqlerror.Unsupported("an index with a collation or operator class")
		case isIncluded && element.Expr != nil:
			return sqlerror.Unsupported("an expression in INCLUDE")
		case isIncluded:
			includedNames = append(includedNames, element.Name)
			continue
		case element.Expr != nil:
			text, err := e.excerpter.ExtractExpression(element.Expr)
			if err != nil {
				return err
			}
			nameParts[i] = planner.NameExpression(element.Expr)
			index.Expressions = append(index.Expressions, schema.IndexExpression{Text: text})
		}
		columnNames = append(columnNames, element.Name)
	}
	if statement.WhereClause != nil {
		if index.Predicate, err = e.excerpter.ExtractExpression(statement.WhereClause); err != nil {
			return err
		}
	}
	relation, err := e.lookupOwned(statement.Relation, "table", false)
	if err != nil {
		return err
	}
	if e.isOnly = !statement.Relation.Inh; statement.Concurrent && relation.IsPartitioned() {
		return sqlerror.New(sqlerror.FeatureNotSupported, "cannot create index on partitioned table %q concurrently", relation.Name).
			WithHint("Create it ON ONLY the table and on each partition, and run ALTER INDEX ... ATTACH PARTITION.")
	}
	if isFree, err := e.checkNewName(relation.Schema, statement.Idxname, statement.IfNotExists); err != nil {
		return err
	} else if !isFree {
		return e.finishExistingIndex(ctx, relation.Schema, statement.Idxname)
	}
	return e.editTable(ctx, relation, false, func(builder *tableBuilder) error {
		if index.Name, err = builder.nameIndex(index, "idx", numberRepeatedNames(nameParts)); err != nil {
			return err
		}
		return builder.addIndex(ctx, index, columnNames, includedNames...)
	})
}

// finishExistingIndex builds the index called name if another statement has left it building, because that one may
// fail or have failed. The client of CREATE INDEX IF NOT EXISTS relies on the index.
func (e *Executor) finishExistingIndex(ctx context.Context, schemaName, name string) error {
	snapshot := e.Editor.Snapshot()
	owner := snapshot.WithoutUncommittedChanges().FindIndexOwner(schemaName, name)
	if owner == nil || !e.getPrivileges().HasRole(owner.Owner) {
		return nil
	}
	for _, index := range owner.Table.Indexes {
		if index.Name == name && index.IsBuilding && index.Origin != schema.OriginPrimaryKey && snapshot.MapKeyPrefixes()[index.ID] != nil {
			return e.FinishBuild(ctx, Pending{Relation: owner, Indexes: []schema.Index{index}})
		}
	}
	return nil
}

// resolveKeyColumns returns the ordinals of the columns of a primary key or index. An empty name stands for the next expression.
func (b *tableBuilder) resolveKeyColumns(columnNames []string) (ordinals []int, err error) {
	if len(columnNames) > maxKeyColumnCount {
		return nil, sqlerror.New(sqlerror.TooManyColumns, "cannot use more than %d columns in an index", maxKeyColumnCount)
	}
	expressionCount := 0
	for _, name := range columnNames {
		if name == "" {
			ordinals, expressionCount = append(ordinals, schema.ToExpressionOrdinal(expressionCount)), expressionCount+1
			continue
		}
		ordinal, err := b.findColumn(name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(ordinals, ordinal) {
			return nil, sqlerror.New(sqlerror.DuplicateColumn, "column %q appears twice in the key", name)
		}
		if columnType := b.table.Columns[ordinal].Type; columnType.Kind == types.KindJSON || columnType.Kind == types.KindJSONB {
			return nil, sqlerror.Unsupported("a key column of type %s", columnType)
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals, nil
}

// checkComputedValues validates the normalized expressions of the table, and sets the types of those of its indexes.
func (b *tableBuilder) checkComputedValues() error {
	computed, err := planner.BindComputedValues(b.table)
	if err != nil {
		return err
	}
	for _, text := range computed.MutableTexts {
		if stored, err := planner.BindComputedValues(b.previous); err != nil || !slices.Contains(stored.MutableTexts, text) {
			return planner.NewMutableError(text)
		}
	}
	if slices.ContainsFunc(computed.GeneratedOrdinals, b.table.IsKeyColumn) {
		return sqlerror.Unsupported("a generated column in the primary key")
	}
	for i, index := range computed.Indexes {
		for j, key := range index.Keys {
			if slices.Contains([]types.Kind{types.KindJSON, types.KindJSONB, types.KindChar, types.KindVoid}, key.Type.WithoutPadding().Kind) {
				return sqlerror.Unsupported("an index on an expression of type %s", key.Type)
			}
			b.table.Indexes[i].Expressions[j].Type = key.Type
		}
	}
	return nil
}

// keyConstraint is a PRIMARY KEY or UNIQUE constraint. Its name may be empty.
type keyConstraint struct {
	name                       string
	columnNames, includedNames []string
	isPrimary                  bool
}

func (b *tableBuilder) declareKey(ctx context.Context, key keyConstraint) error {
	switch {
	case b.mayHaveRows:
		return b.addKey(ctx, key)
	case key.isPrimary:
		b.declaredKeys = slices.Insert(b.declaredKeys, 0, key)
	default:
		b.declaredKeys = append(b.declaredKeys, key)
	}
	return nil
}

// addDeclaredKeys omits a UNIQUE constraint that repeats another key. If that has no name, it gets the omitted one's.
func (b *tableBuilder) addDeclaredKeys(ctx context.Context) error {
	var distinct []keyConstraint
	for _, key := range b.declaredKeys {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		index := slices.IndexFunc(distinct, func(other keyConstraint) bool {
			return slices.Equal(other.columnNames, key.columnNames) && slices.Equal(other.includedNames, key.includedNames)
		})
		if index < 0 || key.isPrimary {
			distinct = append(distinct, key)
		} else {
			distinct[index].name = cmp.Or(distinct[index].name, key.name)
		}
	}
	for _, key := range distinct {
		if err := b.addKey(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBuilder) addKey(ctx context.Context, key keyConstraint) error {
	if key.isPrimary {
		return b.addPrimaryKey(ctx, key.name, key.columnNames, key.includedNames)
	}
	return b.addIndex(ctx, schema.Index{Name: key.name, IsUnique: true, Origin: schema.OriginUniqueConstraint}, key.columnNames, key.includedNames...)
}

// nameIndex returns the name of index if that is free, or a generated name if it is empty.
func (b *tableBuilder) nameIndex(index schema.Index, suffix string, columnNames []string) (string, error) {
	isTaken := func(name string) bool {
		return name == b.table.PrimaryKeyName || b.isNameUsed(name) ||
			slices.ContainsFunc(b.table.Indexes, func(other schema.Index) bool { return other.Name == name }) ||
			index.Origin != schema.OriginCreateIndex && hasConstraint(b.table, name)
	}
	if index.Name == "" {
		return chooseName(b.table.Name, columnNames, suffix, isTaken), nil
	}
	if isTaken(index.Name) {
		return "", sqlerror.New(sqlerror.DuplicateTable, "relation %q already exists", index.Name)
	}
	return index.Name, nil
}

// addIndex completes index and adds it.
func (b *tableBuilder) addIndex(ctx context.Context, index schema.Index, columnNames []string, includedNames ...string) (err error) {
	if len(b.table.Indexes) == MaxIndexCount {
		return sqlerror.New(sqlerror.ProgramLimitExceeded, "a table can have at most %d indexes", MaxIndexCount)
	}
	if index.Columns, err = b.resolveKeyColumns(columnNames); err != nil {
		return err
	}
	for _, name := range includedNames {
		ordinal, err := b.findColumn(name)
		if err != nil {
			return err
		}
		index.Included = append(index.Included, ordinal)
	}
	if index.Name, err = b.nameIndex(index, "key", numberRepeatedNames(slices.Concat(columnNames, includedNames))); err != nil {
		return err
	}
	index.IsBuilding, index.AddedVersion = b.mayHaveRows, b.table.Version
	index.ID, err = b.Editor.AllocateID(ctx)
	b.table.Indexes = append(b.table.Indexes, index)
	return err
}

// addPrimaryKey sets the key of a new table. An existing one is rewritten under that key, unless the key has a generated
// column, or the table is a partition and so has the storage key of its parent. The key is then an index.
func (b *tableBuilder) addPrimaryKey(ctx context.Context, name string, columnNames, includedNames []string) error {
	if b.isInheritedKey(columnNames) {
		return b.nameInheritedKey(name)
	} else if err := b.checkNoPrimaryKey(); err != nil {
		return err
	}
	ordinals, err := b.resolveKeyColumns(columnNames)
	if err != nil {
		return err
	}
	if name, err = b.nameIndex(schema.Index{Name: name, Origin: schema.OriginPrimaryKey}, "pkey", nil); err != nil {
		return err
	}
	if b.mayHaveRows && b.table.PartitionOf == nil && !slices.ContainsFunc(ordinals, func(ordinal int) bool { return b.table.Columns[ordinal].Generated != "" }) {
		return b.replaceHiddenKey(name, ordinals, includedNames)
	}
	for _, ordinal := range ordinals {
		b.setNotNull(ordinal)
	}
	if len(b.table.PrimaryKey) > 0 {
		return b.addIndex(ctx, schema.Index{Name: name, IsUnique: true, Origin: schema.OriginPrimaryKey}, columnNames, includedNames...)
	}
	return b.setPrimaryKey(name, ordinals, includedNames)
}

func (b *tableBuilder) removeIndex(name string) {
	b.table.Indexes = slices.DeleteFunc(b.table.Indexes, func(index schema.Index) bool { return index.Name == name })
}

// lookupIndexOwner is lookupOwned for the table of the index called name.
func (e *Executor) lookupIndexOwner(name *pg.RangeVar, isOptional bool) (*catalog.Relation, error) {
	snapshot := e.Editor.Snapshot()
	if err := checkQualifier(snapshot, e.Path, name); err != nil {
		return e.checkOwned(nil, err, isOptional)
	}
	owner := snapshot.FindIndexOwner(e.Path.FindSchema(snapshot, name.Schemaname, name.Relname), name.Relname)
	if owner == nil {
		return nil, e.skipOrFail(isOptional, sqlerror.New(sqlerror.UndefinedObject, "index %q does not exist", name.Relname))
	}
	return e.checkOwned(owner, nil, false)
}

func (e *Executor) dropIndex(ctx context.Context, name *pg.RangeVar, ifExists, cascade bool) error {
	owner, err := e.lookupIndexOwner(name, ifExists)
	if owner == nil {
		return err
	}
	if !slices.ContainsFunc(owner.Table.Indexes, func(index schema.Index) bool {
		return index.Name == name.Relname && index.Origin == schema.OriginCreateIndex
	}) {
		return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop index %s because a constraint on table %s requires it", name.Relname, owner.Name).
			WithHint("Drop the constraint instead.")
	}
	return e.editTable(ctx, owner, cascade, func(builder *tableBuilder) error {
		builder.removeIndex(name.Relname)
		return nil
	})
}
