package catalog

import (
	"cmp"
	"context"
	"strings"

	"tessel/internal/keys"
	"tessel/internal/sql/parser"
	"tessel/internal/txn"
)

// DeleteCounterBounds is the migration that deletes a system table of release 0.2.2.
func (c *Catalog) DeleteCounterBounds(ctx context.Context) error {
	return c.transactions.RunTransaction(ctx, func(transaction *txn.Transaction) error {
		rows, err := transaction.Scan(ctx, keys.TableSpan(counterBoundsTableID))
		for i := 0; i < len(rows) && err == nil; i++ {
			err = transaction.Delete(rows[i].Key)
		}
		return err
	})
}

// upgradeDefinitions keeps the meaning of the SQL in a relation that was decoded from a value with storedVersion.
// No migration can replace it, because backups and named snapshots keep such values.
// Version 1, that of release 0.1.0, read two string literals in substring as positions, not as a pattern and an escape.
func (r *Relation) upgradeDefinitions(storedVersion byte) {
	// Up to version 2, there was one schema and one owner.
	if r.Owner = cmp.Or(r.Owner, AdministratorID); r.Namespace == nil {
		r.Schema = cmp.Or(r.Schema, PublicSchema)
	}
	if r.Table != nil {
		r.Table.Schema = r.Schema
	}
	upgradeText := func(text *string) {
		if storedVersion != 1 || !strings.Contains(strings.ToLower(*text), "substring") {
			return
		}
		// A text that does not parse must fail only the statements that use it.
		if upgraded, err := parser.CastSubstringPositions(*text); err == nil {
			*text = upgraded
		}
	}
	if r.View != nil {
		upgradeText(&r.View.Query)
	}
	if r.Table != nil {
		for i := range r.Table.Columns {
			upgradeText(&r.Table.Columns[i].Default)
		}
		for i := range r.Table.Checks {
			upgradeText(&r.Table.Checks[i].Expression)
		}
	}
}
