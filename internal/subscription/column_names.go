package subscription

import (
	"context"
	"fmt"
	"maps"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
)

// The stream names columns, so a name that passes from one column to another would move the values between the columns here.

// mapLocalColumns returns the SourceTable.LocalColumnIDs that the present names give.
func mapLocalColumns(local *catalog.Relation, table *PublishedTable) (ids map[int16]schema.ColumnID) {
	for name, number := range table.State.ColumnNumbers {
		if ordinal, isFound := local.Table.FindColumn(name); isFound {
			if ids == nil {
				ids = map[int16]schema.ColumnID{}
			}
			ids[number] = local.Table.Columns[ordinal].ID
		}
	}
	return ids
}

// checkColumnNames leaves a column's previous counterpart in place while no column here has its name.
// The rows are compared once a name has passed to another column on either side, because a change under its earlier meaning may be pending.
func (t *tableComparison) checkColumnNames(context.Context) (string, error) {
	if t.local == nil {
		t.next.LocalColumnIDs, t.next.ColumnNumbers = t.previous.LocalColumnIDs, t.previous.ColumnNumbers
		return "", nil
	}
	for _, column := range t.table.Columns {
		name, number := column.Name, t.next.ColumnNumbers[column.Name]
		id, isMatched := t.next.LocalColumnIDs[number]
		previousID, isKnown := t.previous.LocalColumnIDs[number]
		if previousNumber, wasUsed := t.previous.ColumnNumbers[name]; wasUsed && previousNumber != number || isKnown && isMatched && id != previousID {
			t.isTableUnverified = true
		}
		ordinal := t.local.Table.FindColumnByID(previousID)
		if !isKnown || isMatched && (ordinal < 0 || id == previousID) {
			continue
		} else if isMatched {
			return fmt.Sprintf("the name %q for the column that is called %q here", name, t.local.Table.Columns[ordinal].Name), nil
		} else if t.next.LocalColumnIDs == nil {
			t.next.LocalColumnIDs = map[int16]schema.ColumnID{}
		}
		t.next.LocalColumnIDs[number] = previousID
	}
	// A name that the publisher has released may return in a later comparison, while the column here still has it.
	t.next.ColumnNumbers = maps.Clone(t.next.ColumnNumbers)
	for name, number := range t.previous.ColumnNumbers {
		if _, isFound := t.local.Table.FindColumn(name); isFound && t.next.ColumnNumbers[name] == 0 {
			t.next.ColumnNumbers[name] = number
		}
	}
	return "", nil
}

// CheckColumnOrder fails if relation, whose columns are in the order of their numbers, has one under the name that another has here.
// The catalog cannot show that for a change from before the names were exchanged.
func CheckColumnOrder(snapshot *catalog.Snapshot, state catalog.SourceTable, relation *pglogrepl.RelationMessage) error {
	local := snapshot.LookupID(state.LocalID)
	if local == nil {
		return nil
	}
	numbers := map[string]int16{}
	for number, id := range state.LocalColumnIDs {
		if ordinal := local.Table.FindColumnByID(id); ordinal >= 0 {
			numbers[local.Table.Columns[ordinal].Name] = number
		}
	}
	previousName := ""
	for _, column := range relation.Columns {
		if number, isKnown := numbers[column.Name]; isKnown && number < numbers[previousName] {
			quotedName := pgx.Identifier{relation.Namespace, relation.RelationName}.Sanitize()
			return sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "table %s has a pending change in which the names %q and %q belong to other columns than here",
				quotedName, previousName, column.Name).WithHint("%s", FormatCopyHint(quotedName))
		} else if isKnown {
			previousName = column.Name
		}
	}
	return nil
}
