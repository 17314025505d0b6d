package ddl

import (
	"context"
	"strings"

	"tessel/internal/exec"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/tablescan"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/vector"
)

// ValidateConstraints fails if a row that transaction reads violates a constraint that is pending in snapshot and
// absent from earlier. It writes nothing, so they stay pending.
func (b *Builder) ValidateConstraints(ctx context.Context, transaction *txn.Transaction, earlier, snapshot *catalog.Snapshot) error {
	for _, pending := range listPendingSince(earlier, snapshot) {
		if err := b.validateChecks(ctx, transaction, snapshot, pending, getRowSpans(pending.Relation)); err != nil {
			return err
		}
		if err := b.validateUniqueness(ctx, transaction, snapshot, pending); err != nil {
			return err
		}
	}
	return nil
}

// validateChecks covers at least the rows of spans.
func (b *Builder) validateChecks(ctx context.Context, transaction *txn.Transaction, snapshot *catalog.Snapshot, pending Pending, spans keys.SpanSet) error {
	name := pending.findTable(snapshot).Name
	for _, check := range pending.Checks {
		violation := sqlerror.New(sqlerror.CheckViolation, "check constraint %q of relation %q is violated by some row", check.Name, name)
		if check.NotNullColumnID != 0 {
			violation = sqlerror.New(sqlerror.NotNullViolation, "relation %q contains null values that violate %s", name, check.Expression)
		}
		tables := tablescan.NarrowReader(b.newReader(transaction), pending.Relation.Table.ID, spans)
		if err := b.requireNoRow(ctx, tables, snapshot, name, "NOT ("+check.Expression+")", violation); err != nil {
			return err
		}
	}
	return nil
}

func (b *Builder) validateUniqueness(ctx context.Context, transaction *txn.Transaction, snapshot *catalog.Snapshot, pending Pending) error {
	for _, index := range pending.Indexes {
		if !index.IsUnique {
			continue
		}
		var columns []string
		for _, ordinal := range index.Columns {
			columns = append(columns, expr.QuoteIdentifier(pending.Relation.Table.Columns[ordinal].Name))
		}
		clauses := strings.Join(columns, " IS NOT NULL AND ") + " IS NOT NULL GROUP BY " + strings.Join(columns, ", ") + " HAVING count(*) > 1"
		violation := sqlerror.New(sqlerror.UniqueViolation, "could not create unique index %q", index.Name)
		violation.ConstraintName = index.Name
		if err := b.requireNoRow(ctx, b.newReader(transaction), snapshot, pending.Relation.Name, clauses, violation); err != nil {
			return err
		}
	}
	return nil
}

// requireNoRow fails with violation if the query of tableName with clauses, which follow WHERE, has a row.
func (b *Builder) requireNoRow(ctx context.Context, tables exec.TableReader, snapshot *catalog.Snapshot, tableName, clauses string, violation error) error {
	statements, err := parser.Parse("SELECT FROM public." + expr.QuoteIdentifier(tableName) + " WHERE " + clauses + " LIMIT 1")
	if err != nil {
		return err
	}
	planned, err := planner.Plan(b.NewNames(ctx, snapshot), statements[0], nil)
	if err != nil {
		return err
	}
	options := exec.Options{Environment: b.Environment, Tables: tables, MemoryPool: b.Memory, MemoryLimit: b.QueryMemoryLimit, SpillDirectory: b.SpillDirectory}
	return exec.Run(ctx, planned.Query, options, func(*vector.Batch) error { return violation })
}
