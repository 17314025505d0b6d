package ddl

import (
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sqlerror"
)

func (e *Executor) dropObjects(ctx context.Context, statement *pg.DropStmt) error {
	kindName := strings.ToLower(formatEnum(statement.RemoveType.String(), "OBJECT_"))
	if kindName == "schema" {
		return e.dropSchemas(ctx, statement)
	}
	if kindName == "publication" {
		return e.dropPublications(statement)
	}
	if kindName == "type" || kindName == "domain" {
		return e.dropTypes(ctx, statement)
	}
	if !slices.Contains([]string{"table", "view", "sequence", "index"}, kindName) {
		return sqlerror.Unsupported("DROP %s", strings.ToUpper(kindName))
	}
	var dropped []*catalog.Relation
	for _, object := range statement.Objects {
		name := convertNames(object.GetList().GetItems())
		if kindName == "index" {
			if err := e.dropIndex(ctx, name, statement.MissingOk, statement.Behavior == pg.DropBehavior_DROP_CASCADE); err != nil {
				return err
			}
			continue
		}
		relation, err := e.lookupOwned(name, kindName, statement.MissingOk)
		if err != nil {
			return err
		}
		if relation != nil {
			dropped = append(dropped, relation)
		}
	}
	return e.DropRelations(ctx, dropped, statement.Behavior == pg.DropBehavior_DROP_CASCADE)
}

// DropRelations drops relations with their partitions and sequences. It fails if anything else depends on them, or with cascade drops that.
func (e *Executor) DropRelations(ctx context.Context, relations []*catalog.Relation, cascade bool) error {
	relations = e.Editor.Snapshot().AddPartitions(relations)
	dropped := slices.Clone(relations)
	for _, relation := range relations {
		dropped = append(dropped, e.listOwnedSequences(relation.ID)...)
	}
	for _, relation := range dropped {
		if err := e.Editor.Drop(relation); err != nil {
			return err
		}
	}
	for _, relation := range dropped {
		if err := e.checkDependentViews(relation, cascade); err != nil {
			return err
		}
	}
	if err := e.reconcileForeignKeys(ctx, cascade); err != nil {
		return err
	}
	if err := e.checkDroppedTypes(dropped); err != nil {
		return err
	}
	return e.checkNamedDependents(ctx, dropped, cascade)
}

// truncateTables moves each table to a new key prefix. Older snapshots keep reading the old one.
func (e *Executor) truncateTables(ctx context.Context, statement *pg.TruncateStmt) error {
	var named []*catalog.Relation
	for _, node := range statement.Relations {
		relation, err := LookupRelation(e.Editor.Snapshot(), e.Path, node.GetRangeVar(), "table")
		if err == nil && statement.RestartSeqs {
			err = e.requireOwner(relation)
		}
		if err != nil {
			return err
		}
		if relation.IsPartitioned() && !node.GetRangeVar().Inh {
			return sqlerror.New(sqlerror.WrongObjectType, "cannot truncate only a partitioned table")
		}
		named = append(named, relation)
	}
	var err error
	tables, isReplicated := e.Editor.Snapshot().AddPartitions(named), parser.IsReplicated(statement.Relations[0].GetRangeVar())
	if !isReplicated {
		tables, err = e.addReferringTables(tables, statement.Behavior == pg.DropBehavior_DROP_CASCADE)
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		if statement.RestartSeqs && tables[i].Table.PartitionOf == nil {
			err = e.requireOwner(tables[i])
		}
		if err == nil {
			err = e.truncateTable(ctx, e.Editor.Snapshot().LookupID(tables[i].ID), statement.RestartSeqs, isReplicated)
		}
	}
	return err
}

func (e *Executor) truncateTable(ctx context.Context, relation *catalog.Relation, restartsSequences, isReplicated bool) error {
	builder, err := e.beginChange(ctx, relation)
	if err != nil {
		return err
	}
	builder.relation.TruncateCount++
	builder.relation.IsTruncatedByClient = !isReplicated
	if err := builder.replaceStorage(ctx); err != nil {
		return err
	}
	if err := builder.finish(); err != nil || !restartsSequences {
		return err
	}
	for _, owned := range e.listOwnedSequences(relation.ID) {
		if err := e.Editor.RestartSequence(ctx, *owned, owned.Sequence.Start, false); err != nil {
			return err
		}
	}
	return nil
}
