package ddl

import (
	"slices"

	"tessel/internal/schema"
	"tessel/internal/sqlerror"
	"tessel/internal/tablepartition"
)

// A foreign key of a partitioned table covers the writes through it, and the removals of referenced keys. Each
// partition has a copy for the writes that name it, which becomes an ordinary foreign key when it is detached.

func findForeignKeyNumber(table *schema.Table, number schema.ObjectNumber) int {
	return slices.IndexFunc(table.ForeignKeys, func(key schema.ForeignKey) bool { return key.Number == number })
}

// inheritForeignKey links an equal foreign key of the table to expected, one of parent, or else adds a copy. It reports whether the rows may violate it.
func (b *tableBuilder) inheritForeignKey(parent *schema.Table, expected schema.ForeignKey) (name string, needsValidation bool) {
	inherited := expected
	inherited.Number, inherited.ParentNumber, inherited.ColumnIDs = 0, expected.Number, nil
	for _, ordinal := range translateOrdinals(parent.FindOrdinals(expected.ColumnIDs), tablepartition.MatchColumns(parent, b.table)) {
		inherited.ColumnIDs = append(inherited.ColumnIDs, b.table.Columns[ordinal].ID)
	}
	for i, own := range b.table.ForeignKeys {
		if own.ParentNumber == 0 && !own.IsNotValid && own.HasSameRule(inherited) {
			b.table.ForeignKeys[i].ParentNumber = expected.Number
			return own.Name, false
		}
	}
	if hasConstraint(b.table, inherited.Name) {
		inherited.Name = chooseName(b.table.Name, b.table.ListColumnNames(&schema.Index{Columns: b.table.FindOrdinals(inherited.ColumnIDs)}), "fkey", b.isConstraintNameUsed)
	}
	inherited.IsNotValid = expected.IsNotValid && b.mayHaveRows
	b.table.ForeignKeys = append(b.table.ForeignKeys, inherited)
	return inherited.Name, b.mayHaveRows && !inherited.IsNotValid
}

// inheritForeignKeys gives a table that becomes a partition those of parent. A new, empty one locks no referenced table.
func (b *tableBuilder) inheritForeignKeys(parent *schema.Table) {
	unlinkForeignKeys(b.table)
	for _, key := range parent.ForeignKeys {
		name, needsValidation := b.inheritForeignKey(parent, key)
		if b.mayHaveRows {
			b.newParentIDs = append(b.newParentIDs, key.ParentID)
		}
		if needsValidation {
			b.Validations = append(b.Validations, Validation{ChildID: b.relation.ID, Name: name})
		}
	}
}

func unlinkForeignKeys(table *schema.Table) {
	for i := range table.ForeignKeys {
		table.ForeignKeys[i].ParentNumber = 0
	}
}

// changeForeignKeys needs no validation, because that of the partitioned table reads all partitions.
func (c parentChange) changeForeignKeys(b *tableBuilder) error {
	b.table.ForeignKeys = slices.DeleteFunc(b.table.ForeignKeys, func(key schema.ForeignKey) bool {
		return key.ParentNumber != 0 && findForeignKeyNumber(c.next, key.ParentNumber) < 0
	})
	for i, key := range b.table.ForeignKeys {
		if key.ParentNumber != 0 && !c.next.ForeignKeys[findForeignKeyNumber(c.next, key.ParentNumber)].IsNotValid {
			b.table.ForeignKeys[i].IsNotValid = false
		}
	}
	for _, key := range c.next.ForeignKeys {
		if findForeignKeyNumber(c.previous, key.Number) >= 0 || c.next.FindOrdinals(key.ColumnIDs) == nil {
			continue
		} else if c.isOnly {
			return sqlerror.New(sqlerror.WrongObjectType, "cannot use ONLY for foreign key on partitioned table %q", c.next.Name)
		}
		b.inheritForeignKey(c.next, key)
	}
	return nil
}
