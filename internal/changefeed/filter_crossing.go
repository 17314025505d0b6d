package changefeed

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/plan"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// filterCrossing finds the rows that successive omitted rewrites move into or out of a row filter. A subscriber converts only the rows that it has.
// No stored value pairs the two forms of a row, so the stream repeats the conversions.
type filterCrossing struct {
	// previous reads the prefix of the first of versions, under the definition whose filters have selected the subscriber's rows.
	// rewritten reads that of the last.
	previous, rewritten *source
	versions            []catalog.RetiredTable
}

// planCrossing plans the rewrites of rewritten.versions[first:last], if a filter reads a column that they compute.
func planCrossing(plan *readPlan, first, last int, from, rewritten *source) {
	versions, previous := rewritten.versions[first:last+1], *rewritten
	if from == nil || from.target.ID != rewritten.target.ID || from.target.err != nil {
		return
	} else if first == 0 {
		previous = *from
	}
	previous.versions, previous.isLossy = rewritten.versions, true
	c := filterCrossing{previous: previous.withStored(versions[0].Relation, 0), rewritten: rewritten, versions: versions}
	if slices.ContainsFunc(versions[:len(versions)-1], func(version catalog.RetiredTable) bool { return version.IsKeyConverted && version.Conversions == nil }) {
		return // Release 0.5.2 has made the commit.
	}
	for _, version := range versions[:len(versions)-1] {
		for id := range version.Conversions {
			if c.previous.isFilteredBy(id) || rewritten.isFilteredBy(id) {
				plan.crossings = append(plan.crossings, c)
				return
			}
		}
	}
}

// rowConversion repeats one rewrite.
type rowConversion struct {
	// next turns a row into one of the next version, apart from the computed columns.
	next *source
	// conversions is by the ordinals of next. It has nil for a column whose values cannot be repeated.
	conversions map[int]*catalog.Conversion
	computed    planner.ComputedValues
}

func newRowConversion(versions []catalog.RetiredTable) (c rowConversion, err error) {
	next := source{Relation: versions[1].Relation, versions: versions[:2], isLossy: true}
	c.next, c.conversions = next.withStored(versions[0].Relation, 0), map[int]*catalog.Conversion{}
	for ordinal, column := range next.Table.Columns {
		encoded, isComputed := versions[0].Conversions[column.ID]
		if !isComputed {
			continue
		} else if c.conversions[ordinal] = nil; len(encoded) > 0 {
			c.conversions[ordinal] = &catalog.Conversion{}
			if err := plan.DecodeDeep(encoded, c.conversions[ordinal]); err != nil {
				return c, err
			}
		}
	}
	c.computed, err = planner.BindComputedValues(next.Table)
	return c, err
}

// convertRow leaves NULL in the columns whose values cannot be repeated.
func (c rowConversion) convertRow(environment *expr.Environment, previous []types.Datum) ([]types.Datum, error) {
	row, err := c.next.convertRow(previous)
	if err != nil {
		return nil, err
	}
	for ordinal, conversion := range c.conversions {
		if row[ordinal] = types.Null; conversion != nil {
			environment.TimeZone, environment.DateOrder = conversion.TimeZone, conversion.DateOrder
			if row[ordinal], err = conversion.Value.Evaluate(environment, previous); err != nil {
				return nil, err
			}
		}
	}
	for i := 0; i < len(c.computed.Generated) && err == nil; i++ {
		row[c.computed.GeneratedOrdinals[i]], err = c.computed.Generated[i].Evaluate(environment, row)
	}
	return row, err
}

// listConversions also reports whether a filter, or a published column, depends on a value that cannot be repeated.
func (c filterCrossing) listConversions() (conversions []rowConversion, isFilterUnknown, isRowUnknown bool, err error) {
	isUnknown := map[schema.ColumnID]bool{}
	for i := range len(c.versions) - 1 {
		next, err := newRowConversion(c.versions[i:])
		if err != nil {
			return nil, false, false, err
		}
		wasUnknown := maps.Clone(isUnknown)
		for ordinal, conversion := range next.conversions {
			isUnknown[next.next.Table.Columns[ordinal].ID] = conversion == nil ||
				slices.ContainsFunc(conversion.Value.Columns(), func(read int) bool { return wasUnknown[c.versions[i].Table.Columns[read].ID] })
		}
		conversions = append(conversions, next)
	}
	for ordinal, column := range c.rewritten.Table.Columns {
		isFilterUnknown = isFilterUnknown || isUnknown[column.ID] && c.rewritten.isFilteredBy(column.ID)
		isRowUnknown = isRowUnknown || isUnknown[column.ID] && slices.Contains(c.rewritten.target.ordinals, ordinal)
	}
	return conversions, isFilterUnknown, isRowUnknown || len(c.rewritten.filledOrdinals) > 0, nil
}

// readCrossing adds a delete for each converted row that has left the filters, and an insert for each one that has entered them.
func (w *window) readCrossing(ctx context.Context, stores changeReader, c filterCrossing) error {
	target := c.rewritten.target
	// A rewrite under the same key has the same messages for such a row.
	action := catalog.PublishUpdate
	if target.publishes(catalog.PublishInsert | catalog.PublishDelete) {
		action |= catalog.PublishInsert | catalog.PublishDelete
	} else if !target.publishes(action) {
		return nil
	}
	unknownErr := sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "a rewrite of table %q may have moved rows across its filter, and has values that the stream cannot repeat",
		target.FormatName()).WithHint(copyAgainHint)
	conversions, isFilterUnknown, isRowUnknown, err := c.listConversions()
	if err != nil {
		return unknownErr.WithDetail("%v", err)
	}
	return stores.read(ctx, []keys.Span{keys.TableSpan(c.previous.getPrefix())}, 0, w.throughTS, func(changes []byte) error {
		encoder, environment := changeEncoder{window: w}, expr.Environment{}
		err := mvcc.VisitChanges(changes, func(change mvcc.Change) error {
			_, wasSelected, err := storedRow{c.previous, change.Key, change.Row}.decode(&encoder.environment, action)
			if err = cmp.Or(err, target.err); err != nil {
				return err
			}
			row, err := c.convertStoredRow(&environment, conversions, change)
			if err != nil {
				return unknownErr.WithDetail("%v", err)
			}
			base := record{commitTS: w.throughTS, tableIndex: w.getTableIndex(target)}
			switch isSelected := target.selects(&encoder.environment, action, row); {
			case isFilterUnknown || isRowUnknown && isSelected != wasSelected:
				return unknownErr
			case isSelected && !wasSelected:
				encoder.addRecord(base, c.rewritten, insertPhase, nil, row)
			case wasSelected && !isSelected:
				encoder.addRecord(base, c.rewritten, deletePhase, row, nil)
			}
			return encoder.flushIfLarge()
		})
		return cmp.Or(err, encoder.flush())
	})
}

// convertStoredRow returns a row of c.previous as one of c.rewritten.
func (c filterCrossing) convertStoredRow(environment *expr.Environment, conversions []rowConversion, stored mvcc.Change) ([]types.Datum, error) {
	row, err := c.versions[0].Codec().DecodeRow(stored.Key, stored.Row)
	for i := 0; i < len(conversions) && err == nil; i++ {
		row, err = conversions[i].convertRow(environment, row)
	}
	if err != nil {
		return nil, err
	}
	return c.rewritten.convertRow(row)
}
