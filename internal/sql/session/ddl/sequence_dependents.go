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
	for _, sequence := range candidates {
		if sequence.Sequence == nil || e.Editor.Snapshot().HasName(sequence.Name) {
			continue
		}
		dropped := droppedSequence{Executor: e, name: sequence.Name, cascade: cascade}
		for _, relation := range e.Editor.Snapshot().ListRelations() {
			var err error
			switch {
			case relation.Table != nil:
				err = dropped.checkTable(ctx, relation)
			case relation.View != nil && e.Editor.Snapshot().HasName(relation.Name):
				err = dropped.checkView(relation)
			}
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err() // A cancellation also makes a definition fail to bind.
}

type droppedSequence struct {
	*Executor
	name    string
	cascade bool
}

// reportDependent returns nil if the described object is to be dropped with the sequence.
func (s droppedSequence) reportDependent(description string) error {
	if !s.cascade {
		return sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop sequence %s because %s depends on it", s.name, description).
			WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
	}
	s.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "drop cascades to %s", description))
	return nil
}

// isListed reports whether the sequence is among the names in a definition. One from an earlier release that
// no longer binds cannot use the sequence.
func (s droppedSequence) isListed(names []string, bindErr error) bool {
	return bindErr == nil && slices.Contains(names, s.name)
}

func (s droppedSequence) checkView(view *catalog.Relation) error {
	if !s.isListed(planner.ListRelationsInView(s.Catalog, view.View.Query)) {
		return nil
	}
	if err := s.reportDependent("view " + view.Name); err != nil {
		return err
	}
	if err := s.Editor.Drop(view); err != nil {
		return err
	}
	return s.checkDependentViews(view.Name, true)
}

func (s droppedSequence) checkTable(ctx context.Context, relation *catalog.Relation) error {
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

func (s droppedSequence) findDependentDefaults(table *schema.Table) (ordinals []int, err error) {
	for ordinal, column := range table.Columns {
		switch {
		case !s.isListed(planner.ListRelationsInDefault(s.Catalog, column)):
		case column.Identity != schema.IdentityNone:
			err = sqlerror.New(sqlerror.DependentObjectsStillExist, "cannot drop sequence %s because column %s of table %s requires it", s.name, column.Name, table.Name)
		default:
			ordinals, err = append(ordinals, ordinal), s.reportDependent("default value for column "+column.Name+" of table "+table.Name)
		}
		if err != nil {
			return nil, err
		}
	}
	return ordinals, nil
}

func (s droppedSequence) findDependentChecks(table *schema.Table) (checkNames []string, err error) {
	for _, check := range table.Checks {
		if s.isListed(planner.ListRelationsInCheck(s.Catalog, table, check)) {
			checkNames, err = append(checkNames, check.Name), s.reportDependent("constraint "+check.Name+" on table "+table.Name)
		}
		if err != nil {
			return nil, err
		}
	}
	return checkNames, nil
}
