package ddl

import (
	"context"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sqlerror"
)

// setOptions runs ALTER TABLE ... SET (...), whose only option is accept_data_loss. That makes each index and
// constraint of a table with a data loss pending again, so the change commits only if all agree with the rows.
// In any other table, it builds the damaged indexes again.
func (b *tableBuilder) setOptions(ctx context.Context, command *pg.AlterTableCmd) error {
	for _, option := range command.Def.GetList().GetItems() {
		if element := option.GetDefElem(); element.Defname != "accept_data_loss" || element.Defnamespace != "" || element.Arg != nil {
			return sqlerror.Unsupported("ALTER TABLE ... SET with another option than accept_data_loss, or with a value")
		}
	}
	hadLoss, err := b.Editor.AcceptDataLoss(b.table)
	if err != nil {
		return err
	}
	for i := range b.table.Indexes {
		index := &b.table.Indexes[i]
		if !hadLoss && !index.IsDamaged {
			continue
		}
		if index.ID, err = b.Editor.AllocateID(ctx); err != nil {
			return err
		}
		index.IsBuilding, index.IsDamaged, index.AddedVersion = true, false, b.table.Version
	}
	if !hadLoss {
		return nil
	}
	for i := range b.table.Checks {
		b.table.Checks[i].IsValidating, b.table.Checks[i].AddedVersion = true, b.table.Version
	}
	for ordinal := range b.table.Columns {
		if column := &b.table.Columns[ordinal]; column.NotNull && !b.table.IsKeyColumn(ordinal) {
			column.NotNull = false
			b.setNotNull(ordinal)
		}
	}
	return nil
}
