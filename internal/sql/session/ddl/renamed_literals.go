package ddl

import (
	"context"
	"reflect"
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
)

// followRenames follows a RENAME in the catalog previous. It gives the new name of a table or an index to each regclass
// literal of stored SQL that has the old one. That would otherwise denote the next relation of that name.
func (e *Executor) followRenames(ctx context.Context, previous *catalog.Snapshot) error {
	renamer := literalRenamer{names: e.StoredCatalog, newNames: map[planner.QualifiedName]string{}}
	var oldNames []string
	for _, table := range previous.ListRelations() {
		if next := e.Editor.Snapshot().LookupID(table.ID); next != table && next != nil {
			previousNames, nextNames := table.ListNames(), next.ListNames()
			for i, name := range previousNames {
				if len(nextNames) == len(previousNames) && !slices.Contains(nextNames, name) {
					renamer.newNames[planner.QualifiedName{Schema: table.Schema, Name: name}], oldNames = nextNames[i], append(oldNames, name)
				}
			}
		}
	}
	for _, relation := range e.Editor.Snapshot().ListMentioning(oldNames) {
		renamed := renamer.renameInRelation(*relation)
		if reflect.DeepEqual(&renamed, relation) {
			continue
		}
		if renamed.Table != nil {
			builder, err := e.beginChange(ctx, &renamed)
			if err != nil {
				return err
			}
			renamed = builder.relation
		}
		if err := e.Editor.Put(renamed); err != nil {
			return err
		}
	}
	return ctx.Err() // A cancellation also makes a definition fail to bind.
}

// literalRenamer returns copies of definitions. It keeps SQL of an earlier release that no longer binds.
type literalRenamer struct {
	names    planner.Catalog
	newNames map[planner.QualifiedName]string
}

func (r literalRenamer) renameInRelation(relation catalog.Relation) catalog.Relation {
	switch {
	case relation.Table != nil:
		relation.Table = r.renameInTable(relation.Table)
	case relation.UserType != nil:
		relation.UserType = r.renameInDomain(relation.UserType)
	default:
		if query, err := planner.RenameInView(r.names, relation.View.Query, r.newNames); err == nil {
			relation.View = new(*relation.View)
			relation.View.Query = query
		}
	}
	return relation
}

func (r literalRenamer) renameInTable(table *schema.Table) *schema.Table {
	renamed, err := planner.RenameInTable(r.names, table, r.newNames)
	if err != nil {
		renamed = table.Clone()
	}
	for i, column := range renamed.Columns {
		if column.Domain != nil {
			renamed.Columns[i].Domain = r.renameInDomain(column.Domain)
		}
	}
	return renamed
}

func (r literalRenamer) renameInDomain(domain *schema.UserType) *schema.UserType {
	if !domain.IsDomain {
		return domain
	}
	table, renamed := r.renameInTable(domain.ToTable()), *domain
	renamed.Default, renamed.Checks = table.Columns[0].Default, slices.Clone(domain.Checks)
	for i := range renamed.Checks {
		renamed.Checks[i].Expression = table.Checks[i].Expression
	}
	return &renamed
}
