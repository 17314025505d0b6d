package ddl

import (
	"context"
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

// checkNamedDependents fails if a regclass literal of a default, a CHECK constraint or a view has a name that one of
// candidates, or an index of it, had before it was dropped. With cascade, it drops those objects instead.
func (e *Executor) checkNamedDependents(ctx context.Context, candidates []*catalog.Relation, cascade bool) error {
	dropped := droppedNames{Executor: e, kindNames: map[planner.QualifiedName]string{}, cascade: cascade}
	var names []string
	for _, candidate := range candidates {
		if !candidate.HasColumns() || e.ignoresLiterals && candidate.Sequence == nil {
			continue
		}
		var keptNames []string
		if kept := e.Editor.Snapshot().LookupID(candidate.ID); kept != nil {
			keptNames = kept.ListNames()
		}
		previousNames := candidate.ListNames()
		for i, name := range previousNames {
			// A rename keeps the number of names.
			if len(keptNames) < len(previousNames) && !slices.Contains(keptNames, name) && e.Editor.Snapshot().Lookup(candidate.Schema, name) == nil {
				kindName := "index"
				if i == 0 {
					kindName = candidate.GetKindName()
				}
				dropped.kindNames[planner.QualifiedName{Schema: candidate.Schema, Name: name}], names = kindName, append(names, name)
			}
		}
	}
	for _, relation := range e.Editor.Snapshot().ListMentioning(names) {
		var err error
		switch relation = e.Editor.Snapshot().LookupID(relation.ID); {
		case relation == nil:
		case relation.Table != nil:
			err = dropped.checkTable(ctx, relation)
		case relation.View != nil:
			err = dropped.checkView(ctx, relation)
		case !cascade:
			err = dropped.checkDomain(relation)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err() // A cancellation also makes a definition fail to bind.
}

type droppedNames struct {
	*Executor
	kindNames map[planner.QualifiedName]string
	cascade   bool
}

// reportDependent returns nil if the described object is to be dropped with droppedName, a result of findListed.
func (s droppedNames) reportDependent(droppedName, description string) error {
	if !s.cascade {
		return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop %s because %s depends on it", droppedName, description).
			WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
	}
	s.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "drop cascades to %s", description))
	return nil
}

// findListed returns the kind and name of the first dropped object among the names in a definition, or "". A definition
// from an earlier release that no longer binds uses none.
func (s droppedNames) findListed(names []planner.QualifiedName, bindErr error) string {
	if index := slices.IndexFunc(names, func(name planner.QualifiedName) bool { return s.kindNames[name] != "" }); bindErr == nil && index >= 0 {
		return s.kindNames[names[index]] + " " + schema.FormatName(names[index].Schema, names[index].Name)
	}
	return ""
}

func (s droppedNames) checkDomain(domain *catalog.Relation) error {
	table := GetDefiningTable(domain)
	if table == nil {
		return nil
	} else if _, err := s.findDependentDefaults(table); err != nil {
		return err
	}
	_, err := s.findDependentChecks(table)
	return err
}

func (s droppedNames) checkView(ctx context.Context, view *catalog.Relation) error {
	droppedName := s.findListed(planner.ListRelationsInView(s.StoredCatalog, view.View.Query))
	if droppedName == "" {
		return nil
	}
	if err := s.reportDependent(droppedName, "view "+view.Name); err != nil {
		return err
	}
	if err := s.Editor.Drop(view); err != nil {
		return err
	}
	if err := s.checkDependentViews(view, true); err != nil {
		return err
	}
	return s.checkNamedDependents(ctx, []*catalog.Relation{view}, true)
}

func (s droppedNames) checkTable(ctx context.Context, relation *catalog.Relation) error {
	ordinals, err := s.findDependentDefaults(relation.Table)
	if err != nil {
		return err
	}
	checkNames, err := s.findDependentChecks(relation.Table)
	if err != nil || len(ordinals)+len(checkNames) == 0 {
		return err
	}
	builder, err := s.beginChange(ctx, relation)
	if err != nil {
		return err
	}
	for _, ordinal := range ordinals {
		builder.table.Columns[ordinal].Default = ""
	}
	for _, name := range checkNames {
		builder.removeCheck(name)
	}
	return builder.finish()
}

func (s droppedNames) findDependentDefaults(table *schema.Table) (ordinals []int, err error) {
	for ordinal, column := range table.Columns {
		switch droppedName := s.findListed(planner.ListRelationsInDefault(s.StoredCatalog, column)); {
		case droppedName == "":
		case column.Identity != schema.IdentityNone:
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop %s because column %s of table %s requires it", droppedName, column.Name, table.Name)
		default:
			ordinals, err = append(ordinals, ordinal), s.reportDependent(droppedName, "default value for column "+column.Name+" of table "+table.Name)
		}
		if err != nil {
			return nil, err
		}
	}
	return ordinals, nil
}

func (s droppedNames) findDependentChecks(table *schema.Table) (checkNames []string, err error) {
	for _, check := range table.Checks {
		if droppedName := s.findListed(planner.ListRelationsInCheck(s.StoredCatalog, table, check)); droppedName != "" {
			checkNames, err = append(checkNames, check.Name), s.reportDependent(droppedName, "constraint "+check.Name+" on table "+table.Name)
		}
		if err != nil {
			return nil, err
		}
	}
	return checkNames, nil
}
