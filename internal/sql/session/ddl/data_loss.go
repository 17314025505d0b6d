package ddl

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

const acceptDataLossOption = "accept_data_loss"

// setOptions runs ALTER TABLE ... SET (...), which sets a partition policy or has accept_data_loss. That makes each index and
// constraint of a table with a data loss pending again, so the change commits only if all agree with the rows. Its foreign keys become NOT VALID.
// In any other table, it builds the damaged indexes again.
func (b *tableBuilder) setOptions(ctx context.Context, command *pg.AlterTableCmd) error {
	isReset := command.Subtype == pg.AlterTableType_AT_ResetRelOptions
	policyOptions, options := splitPolicyOptions(slices.DeleteFunc(slices.Clone(command.Def.GetList().GetItems()), isTuningOption))
	if err := b.setPolicy(policyOptions, isReset); err != nil || len(options) == 0 {
		return err
	}
	for _, option := range options {
		if element := option.GetDefElem(); element.Defname != acceptDataLossOption || element.Defnamespace != "" || element.Arg != nil || isReset {
			return sqlerror.Unsupported("ALTER TABLE ... with another option than a partition policy or a tuning parameter, or than SET (accept_data_loss) without a value")
		}
	}
	return b.acceptDataLoss(ctx)
}

// acceptsDataLoss reports whether command, which may be nil, has the option accept_data_loss.
func acceptsDataLoss(command *pg.AlterTableCmd) bool {
	return command.GetSubtype() == pg.AlterTableType_AT_SetRelOptions &&
		slices.ContainsFunc(command.Def.GetList().GetItems(), func(option *pg.Node) bool { return option.GetDefElem().Defname == acceptDataLossOption })
}

func (b *tableBuilder) acceptDataLoss(ctx context.Context) error {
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
	b.validateAcceptedRows()
	for i := range b.table.Checks {
		b.table.Checks[i].IsValidating, b.table.Checks[i].AddedVersion = true, b.table.Version
	}
	for ordinal := range b.table.Columns {
		if column := &b.table.Columns[ordinal]; column.NotNull && !b.table.IsKeyColumn(ordinal) {
			column.NotNull = false
			b.setNotNull(ordinal)
		}
	}
	for i := range b.table.ForeignKeys {
		b.table.ForeignKeys[i].IsNotValid = true
	}
	return b.Editor.InvalidateForeignKeys(func(table *catalog.Relation) bool { return table.ID == b.relation.ID },
		func(message string) { b.SendNotice(sqlerror.New(sqlerror.SuccessfulCompletion, "%s", message)) })
}
