package session

import (
	"bytes"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sql/planner"
	"tessel/internal/sql/session/settings"
	"tessel/internal/sqlerror"
	"tessel/internal/txn"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// A cursor computes its rows ahead, and PostgreSQL computes them at each fetch. Any statement keeps the date
// settings of its start. These checks cover the cases in which that shows.

// checkSettings fails if a setting has changed that the rows of opened depend on.
func (x *execution) checkSettings(opened *cursor) error {
	if opened.plan == nil || opened.settings == x.settings {
		return nil
	}
	hasOtherDates := !hasSameDateSettings(opened.settings, x.settings)
	if usesExpression(opened.plan, func(e *expr.Expr) bool {
		return hasOtherDates && planner.DependsOnDateSettings(e) || e.Kind == expr.KindCall && e.Function.Name == "current_setting"
	}) {
		return sqlerror.Unsupported("fetching from a cursor after a change of a setting that its query depends on").
			WithHint("Change the setting before you open the cursor.")
	}
	return nil
}

func hasSameDateSettings(a, b *settings.Values) bool {
	return a.TimeZone.String() == b.TimeZone.String() && a.DateOrder == b.DateOrder
}

// checkOwnSettings fails if a statement has changed the date settings, which were initial, and depends on them.
// PostgreSQL would apply them to a part of that statement.
func (x *execution) checkOwnSettings(planned *planner.Statement, initial *settings.Values) error {
	if !planned.ChangesSettings || hasSameDateSettings(initial, x.settings) {
		return nil
	}
	if planned.Write != nil || usesExpression(planned.Query, planner.DependsOnDateSettings) ||
		slices.ContainsFunc(planned.Columns, func(column planner.Column) bool { return column.Type.Kind == types.KindTimestampTZ }) {
		return sqlerror.Unsupported("set_config of TimeZone or DateStyle in a statement that writes or depends on them").
			WithHint("Change the setting in an earlier statement.")
	}
	return nil
}

func usesExpression(node *plan.Node, matches func(*expr.Expr) bool) bool {
	expressions := slices.Concat(node.ListExpressions(), slices.Concat(node.Rows...))
	if node.Scan != nil {
		expressions = append(expressions, node.Scan.Filter)
	}
	return slices.ContainsFunc(expressions, func(e *expr.Expr) bool { return e != nil && e.Contains(matches) }) ||
		slices.ContainsFunc(node.Inputs, func(input *plan.Node) bool { return usesExpression(input, matches) })
}

// cursorLocks describes the rows that a cursor with FOR UPDATE or FOR SHARE has locked when it was opened.
type cursorLocks struct {
	locks []planner.Lock
	// rows has the transaction's writes at that time.
	rows *txn.Transaction
}

// dropChangedRows returns the rows of batch whose locked rows the transaction has not updated or deleted since.
// PostgreSQL skips the others, and a client that wrote their old values back would lose its own update.
func (x *execution) dropChangedRows(c *cursor, batch *vector.Batch) (*vector.Batch, error) {
	t, kept := &x.session.transaction, vector.NewBatch(c.plan.Types)
	for i := range batch.RowCount {
		row, isChanged := batch.GetRow(i, nil), false
		for _, lock := range c.locked.locks {
			table := t.snapshot.LookupTable(lock.Table)
			if table == nil || table.Table.Version != lock.Table.Version {
				return nil, sqlerror.New(sqlerror.ObjectInUse, "table %q has changed since its rows were locked by this cursor", lock.Table.Name)
			}
			key := encodeLockedKey(table, lock, row)
			if !t.buffer.Transaction.HasWritten(key) {
				continue
			}
			lockedValue, err := c.locked.rows.Get(x.ctx, key)
			if err != nil {
				return nil, err
			}
			currentValue, err := t.buffer.Transaction.Get(x.ctx, key)
			if err != nil {
				return nil, err
			}
			isChanged = isChanged || !bytes.Equal(lockedValue, currentValue)
		}
		if !isChanged {
			kept.AppendRow(row)
		}
	}
	return kept, nil
}
