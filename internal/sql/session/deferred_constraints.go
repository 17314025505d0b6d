package session

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/foreignkey"
	"tessel/internal/sql/session/sqltxn"
	"tessel/internal/sqlerror"
)

// constraintMode is the effect of SET CONSTRAINTS on one foreign key, or with a nil key on all.
type constraintMode struct {
	key        *catalog.ForeignKey
	isDeferred bool
}

func (s *foreignKeyState) isDeferred(key *catalog.ForeignKey) bool {
	for _, mode := range slices.Backward(s.modes) {
		if mode.key == nil || mode.key.Child.ID == key.Child.ID && mode.key.Number == key.Number || key.IsCopyOf(mode.key) {
			return mode.isDeferred && key.IsDeferrable
		}
	}
	return key.IsInitiallyDeferred
}

func (x *execution) runSetConstraints(node *pg.ConstraintsSetStmt) error {
	t := &x.session.transaction
	if t.getState() == sqltxn.Implicit && x.isLast && t.snapshot == nil {
		x.sendNotice(Warning, sqlerror.New(sqlerror.NoActiveSQLTransaction, "SET CONSTRAINTS can only be used in transaction blocks"))
	}
	if len(node.Constraints) == 0 {
		t.foreignKeys.modes = []constraintMode{{isDeferred: node.Deferred}}
	} else if err := x.acquireSnapshot(); err != nil {
		return err
	}
	for _, name := range node.Constraints {
		named, err := x.lookupDeferrable(name.GetRangeVar())
		if err != nil {
			return err
		}
		for _, key := range named {
			t.foreignKeys.modes = append(t.foreignKeys.modes, constraintMode{key, node.Deferred})
		}
	}
	return x.checkDeferred(func(event foreignkey.Event) bool { return !t.foreignKeys.isDeferred(event.Key) })
}

// lookupDeferrable returns the foreign keys called name, of its schema or else of the tables that need no schema name.
func (x *execution) lookupDeferrable(name *pg.RangeVar) (named []*catalog.ForeignKey, err error) {
	for _, key := range x.snapshot.ListAllForeignKeys() {
		if key.Name != name.Relname || x.SearchPath().Lookup(x.snapshot, name.Schemaname, key.Child.Name) != key.Child {
			continue
		}
		if !key.IsDeferrable {
			return nil, sqlerror.New(sqlerror.WrongObjectType, "constraint %q is not deferrable", name.Relname)
		}
		named = append(named, key)
	}
	if len(named) == 0 {
		return nil, sqlerror.New(sqlerror.UndefinedObject, "foreign key %q does not exist", name.Relname)
	}
	return named, nil
}

// checkDeferred runs and removes the deferred checks for which isDue is true. After an error it has removed none.
func (x *execution) checkDeferred(isDue func(foreignkey.Event) bool) error {
	state := &x.session.transaction.foreignKeys
	if !slices.ContainsFunc(state.deferred, isDue) {
		return nil
	}
	if err := x.acquireSnapshot(); err != nil {
		return err
	}
	// One check for the events of many statements saves a round trip for each.
	var due []foreignkey.Event
	for _, event := range state.deferred {
		index := slices.IndexFunc(due, func(other foreignkey.Event) bool {
			return other.Key.Child.ID == event.Key.Child.ID && other.Key.Number == event.Key.Number && other.Kind == event.Kind
		})
		if index >= 0 {
			due[index].Values, due[index].Spilled = append(due[index].Values, event.Values...), append(due[index].Spilled, event.Spilled...)
		} else if isDue(event) {
			event.Values, event.Spilled = slices.Clone(event.Values), slices.Clone(event.Spilled)
			due = append(due, event)
		}
	}
	for _, event := range due {
		if err := x.checkEvent(event, false); err != nil {
			return err
		}
	}
	state.deferred = slices.DeleteFunc(slices.Clone(state.deferred), isDue)
	return nil
}

func (x *execution) checkAllDeferred() error {
	return x.checkDeferred(func(foreignkey.Event) bool { return true })
}

// finishForeignKeys precedes each attempt to commit.
func (s *Session) finishForeignKeys(ctx context.Context) error {
	t := &s.transaction
	if len(t.foreignKeys.deferred) > 0 {
		t.followsDirectWrite = false
		if err := s.newExecution(ctx, call{prepared: t.firstCall.prepared, settings: s.settings}, nil).checkAllDeferred(); err != nil {
			return err
		}
	}
	return t.buffer.VerifyReferences(t.foreignKeys.references)
}

// requireNoDeferredChecks follows a change of the catalog, and fails if that has changed a table of a deferred check.
func (t *transaction) requireNoDeferredChecks() error {
	for _, event := range t.foreignKeys.deferred {
		if key := event.Key; !t.snapshot.HasDefinitions([]*catalog.Relation{key.Child, key.Parent}) {
			return sqlerror.New(sqlerror.ObjectInUse, "cannot change table %q or %q while the deferred constraint %q is violated", key.Child.Name, key.Parent.Name, key.Name)
		}
	}
	return nil
}
