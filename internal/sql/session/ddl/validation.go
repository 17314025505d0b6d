package ddl

import (
	"context"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/distributor"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/vector"
)

func (b *Builder) validateChecks(ctx context.Context, transaction *txn.Transaction, snapshot *catalog.Snapshot, pending Pending) error {
	table := pending.findTable(snapshot).Table
	// A RENAME may have changed the expressions since pending.
	for _, check := range table.Checks {
		if !pending.hasCheck(check) {
			continue
		}
		validation := newCheckValidation(table, check)
		if err := b.requireNoRow(ctx, b.newReader(transaction), snapshot, table, validation.condition, validation.violation); err != nil {
			return err
		}
	}
	return nil
}

func newCheckValidation(table *schema.Table, check schema.Check) BoundCheck {
	violation := sqlerror.New(sqlerror.CheckViolation, "check constraint %q of relation %q is violated by some row", check.Name, table.Name)
	if check.NotNullColumnID != 0 {
		violation = sqlerror.New(sqlerror.NotNullViolation, "relation %q contains null values that violate %s", table.Name, check.Expression)
	}
	return BoundCheck{table, "NOT (" + check.Expression + ")", violation}
}

// requireNoRow fails with violation if a row of table satisfies condition.
func (b *Builder) requireNoRow(ctx context.Context, tables *distributor.Reader, snapshot *catalog.Snapshot, table *schema.Table, condition string, violation error) error {
	statements, err := parser.Parse("SELECT FROM " + expr.QuoteIdentifier(table.Schema) + "." + expr.QuoteIdentifier(table.Name) + " WHERE " + condition + " LIMIT 1")
	if err != nil {
		return err
	}
	planned, err := planner.PlanStored(b.NewNames(ctx, snapshot), statements[0].Node)
	if err != nil {
		return err
	}
	tables.MemoryLimit = b.QueryMemoryLimit
	environment := b.Environment
	if b.RestrictToOwner != nil {
		environment = b.RestrictToOwner(*environment, snapshot.LookupTable(table))
	}
	options := exec.Options{Environment: environment, Tables: tables, MemoryPool: b.Memory, MemoryLimit: b.QueryMemoryLimit, SpillDirectory: b.SpillDirectory}
	return exec.Run(ctx, planned.Query, options, func(*vector.Batch) error { return violation })
}
