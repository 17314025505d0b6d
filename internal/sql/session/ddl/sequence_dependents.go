package ddl

import (
	"context"
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
)

// checkSequenceDependents fails if a default, a CHECK constraint or a view names one of candidates
// that is a sequence and has been dropped. With cascade, it drops those objects instead.
func (e *Executor) checkSequenceDependents(ctx context.Context, candidates []*catalog.Relation, cascade bool) error {
	dropped := droppedSequences{Executor: e, names: map[planner.QualifiedName]bool{}, cascade: cascade}
	for _, sequence := range candidates {
		if sequence.Sequence != nil && !e.Editor.Snapshot().HasName(sequence.Schema, sequence.Name) {
			dropped.names[planner.QualifiedName{Schema: sequence.Schema, Name: sequence.Name}] = true
		}
	}
	if len(dropped.names) == 0 {
		return ctx.Err()
	}
	for _, relation := range e.Editor.Snapshot().ListRelations() {
		var err error
		switch {
		case relation.Table != nil:
			err = dropped.checkTable(ctx, relation)
		case relation.View != nil && e.Editor.Snapshot().LookupID(relation.ID) != nil:
			err = dropped.checkView(relation)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err() // A cancellation also makes a definition fail to bind.
}

type droppedSequences struct {
	*Executor
	names   map[planner.QualifiedName]bool
	cascade bool
}

// reportDependent returns nil if the described object is to be dropped with the sequence.
func (s droppedSequences) reportDependent(sequenceName, description string) error {
	if !s.cascade {
		return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop sequence %s because %s depends on it", sequenceName, description).
			WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
	}
	s.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "drop cascades to %s", description))
	return nil
}

// findListed returns the first dropped sequence among the names in a definition, or "". A definition from an earlier
// release that no longer binds uses no sequence.
func (s droppedSequences) findListed(names []planner.QualifiedName, bindErr error) string {
	if index := slices.IndexFunc(names, func(name planner.QualifiedName) bool { return s.names[name] }); bindErr == nil && index >= 0 {
		return schema.FormatName(names[index].Schema, names[index].Name)
	}
	return ""
}

func (s droppedSequences) checkView(view *catalog.Relation) error {
	sequenceName := s.findListed(planner.ListRelationsInView(s.StoredCatalog, view.View.Query))
	if sequenceName == "" {
		return nil
	}
	if err := s.reportDependent(sequenceName, "view "+view.Name); err != nil {
		return err
	}
	if err := s.Editor.Drop(view); err != nil {
		return err
	}
	return s.checkDependentViews(view, true)
}

func (s droppedSequences) checkTable(ctx context.Context, relation *catalog.Relation) error {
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

func (s droppedSequences) findDependentDefaults(table *schema.Table) (ordinals []int, err error) {
	for ordinal, column := range table.Columns {
		switch sequenceName := s.findListed(planner.ListRelationsInDefault(s.StoredCatalog, column)); {
		case sequenceName == "":
		case column.Identity != schema.IdentityNone:
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop sequence %s because column %s of table %s requires it", sequenceName, column.Name, table.Name)
		default:
			ordinals, err = append(ordinals, ordinal), s.reportDependent(sequenceName, "default value for column "+column.Name+" of table "+table.Name)
		}
		if err != nil {
			return nil, err
		}
	}
	return ordinals, nil
}

func (s droppedSequences) findDependentChecks(table *schema.Table) (checkNames []string, err error) {
	for _, check := range table.Checks {
		if sequenceName := s.findListed(planner.ListRelationsInCheck(s.StoredCatalog, table, check)); sequenceName != "" {
			checkNames, err = append(checkNames, check.Name), s.reportDependent(sequenceName, "constraint "+check.Name+" on table "+table.Name)
		}
		if err != nil {
			return nil, err
		}
	}
	return checkNames, nil
}
