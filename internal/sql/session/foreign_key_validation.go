package session

import (
	"slices"

	"tessel/internal/exec"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/session/ddl"
	"tessel/internal/sql/session/foreignkey"
	"tessel/internal/vector"
)

// validateEnforcedKeys runs those of validations that need no table lock, because every writer has obeyed their keys.
// The statement may repeat it in a newer catalog, so *validated has the keys that it has done.
func (x *execution) validateEnforcedKeys(earlier *catalog.Snapshot, validations []ddl.Validation, validated *[]*catalog.ForeignKey) error {
	for _, validation := range validations {
		if !validation.IsEnforced {
			continue
		}
		key := earlier.FindForeignKey(validation.ChildID, validation.Name)
		if slices.ContainsFunc(*validated, func(done *catalog.ForeignKey) bool {
			return done.Name == key.Name && done.Child.ID == key.Child.ID && earlier.HasDefinitions([]*catalog.Relation{done.Child, done.Parent})
		}) {
			continue
		}
		if err := x.validateForeignKey(key); err != nil {
			return err
		}
		*validated = append(*validated, key)
	}
	return nil
}

// validateNewKeys runs the other validations, once the statement has locked their tables.
func (x *execution) validateNewKeys(validations []ddl.Validation) error {
	for _, validation := range validations {
		if key := x.snapshot.FindForeignKey(validation.ChildID, validation.Name); key != nil && !validation.IsEnforced {
			if err := x.validateForeignKey(key); err != nil {
				return err
			}
		}
	}
	return nil
}

// validateForeignKey fails if a row violates key, which is one of the transaction's catalog.
func (x *execution) validateForeignKey(key *catalog.ForeignKey) error {
	nested, err := x.newNestedExecution(foreignkey.NewValidationQuery(key))
	if err != nil {
		return err
	}
	if err := nested.checkTablesIntact(nested.plan); err != nil {
		return err
	}
	transaction := x.session.transaction.buffer.Transaction
	rows := transaction.Freeze()
	rows.AdvanceSnapshot(transaction.TableLockTS) // The snapshot of REPEATABLE READ may precede the lock.
	return exec.Run(x.ctx, nested.plan.Query, nested.newOptions(nested.plan.vectorNodeCount, rows.Freeze(), nil), func(batch *vector.Batch) error {
		if batch.RowCount == 0 {
			return nil
		}
		return foreignkey.NewMissingParentError(key, batch.GetRow(0, nil), x.settings.TimeZone)
	})
}
