package changefeed

import (
	"slices"
	"time"

	"tessel/internal/changefeed/publication"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

const copyAgainHint = "Copy the table to the subscriber again, with a new slot."

// source is a key prefix whose rows are sent as those of target: a published table, or one of its partitions.
type source struct {
	// Relation has the columns of target, in their order.
	*catalog.Relation
	target *table
	// uniqueIndexes take rows of Relation.
	uniqueIndexes []*expr.IndexEncoder

	// The other fields are set only for a commit that changes the catalog.

	// stored, if not nil, is the definition of the prefix. ordinals has its column for each of Relation's, or -1.
	stored   *catalog.Relation
	ordinals []int
	// storedTypes has the type of each of those columns, or else that of its element of missingValues.
	// versions, if not nil, has the table under each prefix of the commit.
	storedTypes   []types.Type
	missingValues []types.Datum
	versions      []catalog.RetiredTable
	// previousTarget is set if the subscriber got the rows of stored under that definition, whose filters then apply.
	previousTarget *table
	// isLossy is set if a value that does not fit its new type may become NULL, because it is only compared or not in the key.
	isLossy bool
	// step is negative for changes that precede a conversion or a truncation of their commit.
	step int
	// omitsInserts is set for a partition whose new parent gets those.
	omitsInserts bool
	// filledOrdinals is set for readPlan.filled and filledBefore. It has the published columns that are still NULL at a subscriber.
	filledOrdinals []int
	// isFoundByKey is set if a subscriber finds those rows by their unchanged primary key, also with REPLICA IDENTITY FULL.
	isFoundByKey bool
}

// sourceMap has sources by their key prefixes.
type sourceMap map[keys.TableID]*source

func newSource(relation *catalog.Relation, target *table) *source {
	return (&source{Relation: relation, target: target}).addUniqueIndexes(relation)
}

func (s *source) addUniqueIndexes(relation *catalog.Relation) *source {
	for _, index := range relation.Indexes() {
		if index.Index.IsUnique && (!index.Index.IsReferencedKey() || relation.Table.HasHiddenKey()) &&
			!slices.ContainsFunc(s.uniqueIndexes, func(other *expr.IndexEncoder) bool { return other.Index.ID == index.Index.ID }) {
			s.uniqueIndexes = append(slices.Clip(s.uniqueIndexes), index)
		}
	}
	return s
}

func (s *source) getPrefix() keys.TableID {
	if s.stored != nil {
		return s.stored.Table.ID
	}
	return s.Table.ID
}

// withStored returns s for the prefix of stored, another definition of the same table.
func (s *source) withStored(stored *catalog.Relation, step int) *source {
	converted := *s
	converted.stored, converted.ordinals, converted.step = stored, make([]int, len(s.Table.Columns)), step
	converted.storedTypes, converted.missingValues = make([]types.Type, len(s.Table.Columns)), make([]types.Datum, len(s.Table.Columns))
	versions := s.versions
	for len(versions) > 0 && versions[0].Table.ID != stored.Table.ID {
		versions = versions[1:]
	}
	for i, column := range s.Table.Columns {
		if converted.ordinals[i] = stored.Table.FindColumnByID(column.ID); converted.ordinals[i] >= 0 {
			converted.storedTypes[i] = getTypeWithLastLabels(stored.Table.Columns[converted.ordinals[i]], versions, column.Type)
		} else if first := slices.IndexFunc(versions, func(version catalog.RetiredTable) bool { return version.Table.FindColumnByID(column.ID) >= 0 }); first >= 0 {
			added := versions[first].Table.Columns[versions[first].Table.FindColumnByID(column.ID)] // A later rewrite clears its missing value.
			converted.storedTypes[i], converted.missingValues[i] = getTypeWithLastLabels(added, versions[first:], column.Type), added.MissingValue
		} else {
			converted.storedTypes[i], converted.missingValues[i] = column.Type, column.MissingValue
		}
	}
	return &converted
}

// clearColumns makes the columns with ids NULL in each row of s, which is a result of withStored.
func (s *source) clearColumns(ids []schema.ColumnID) {
	for i, column := range s.Table.Columns {
		if slices.Contains(ids, column.ID) {
			s.ordinals[i], s.missingValues[i] = -1, types.Null
		}
	}
}

// useStoredTypes gives s, which has every column in stored, a copy of its target with the types of stored. It returns false if none differs.
func (s *source) useStoredTypes() bool {
	if slices.EqualFunc(s.Table.Columns, s.storedTypes, func(column schema.Column, storedType types.Type) bool {
		return column.IsHidden || column.Type == storedType
	}) {
		return false
	}
	s.target = new(*s.target)
	for _, relation := range []**catalog.Relation{&s.Relation, &s.target.Relation} {
		*relation = new(**relation)
		table := (*relation).Table.Clone()
		for i := range table.Columns {
			if !table.Columns[i].IsHidden {
				table.Columns[i].Type = s.storedTypes[i]
			}
		}
		(*relation).Table = table
	}
	return true
}

// withTarget returns s for a later definition of its target. last is the last definition of s, which has left that target.
func (s *source) withTarget(target *table, last *catalog.Relation) *source {
	relation := *target.Relation
	relation.Table = relation.Table.Clone()
	for i, column := range target.Table.Columns {
		if ordinal := s.target.Table.FindColumnByID(column.ID); ordinal >= 0 {
			relation.Table.Columns[i].ID = s.Table.Columns[ordinal].ID
		} else if ordinal, isFound := last.Table.FindColumn(column.Name); isFound {
			relation.Table.Columns[i].ID = last.Table.Columns[ordinal].ID
		} else {
			relation.Table.Columns[i].ID = last.Table.LastColumnID + 1
		}
	}
	return newSource(&relation, target)
}

// hasSameValues reports whether two types store their values in the same form.
func hasSameValues(a, b types.Type) bool {
	isText := func(t types.Type) bool { return t.Kind == types.KindText || t.Kind == types.KindVarchar }
	return a.IsArray == b.IsArray && (a.Kind == b.Kind && a.Enum == b.Enum || a.IsInteger() && b.IsInteger() || isText(a) && isText(b))
}

// keepsColumn reports whether next has the column of previous at ordinal, with the same form of its values.
func keepsColumn(previous, next *schema.Table, ordinal int) bool {
	column := previous.Columns[ordinal]
	nextOrdinal := next.FindColumnByID(column.ID)
	return nextOrdinal >= 0 && (hasSameValues(column.Type, next.Columns[nextOrdinal].Type) || column.Type.IsSameEnum(next.Columns[nextOrdinal].Type))
}

// isFilteredBy reports whether a filter of the target reads the column of s with the ID id.
func (s *source) isFilteredBy(id schema.ColumnID) bool {
	return slices.ContainsFunc(s.target.filters, func(f filter) bool {
		return f.condition != nil && slices.Contains(f.condition.Columns(), s.Table.FindColumnByID(id))
	})
}

func (s *source) hasKeyOf(previous *source) bool {
	return slices.Equal(publication.ListKeyIDs(previous.Table), publication.ListKeyIDs(s.Table))
}

// canIdentify reports whether a subscriber finds the rows that it got from previous by their identity under s.
func (s *source) canIdentify(previous *source) bool {
	keyIDs := publication.ListKeyIDs(previous.Table)
	return (s.hasKeyOf(previous) || keyIDs == nil && s.target.identityOrdinals == nil) && !slices.ContainsFunc(previous.target.ordinals, func(ordinal int) bool {
		id := previous.Table.Columns[ordinal].ID
		return (slices.Contains(keyIDs, id) || keyIDs == nil && s.Table.FindColumnByID(id) >= 0) && !keepsColumn(previous.Table, s.Table, ordinal)
	})
}

// storedRow is a row of a source. Its value is empty if there is none.
type storedRow struct {
	from  *source
	key   keys.Key
	value []byte
}

// decode returns the row under the definition of its target. isSelected reports whether a publication with action has it.
func (r storedRow) decode(environment *expr.Environment, action catalog.Actions) (row []types.Datum, isSelected bool, err error) {
	s := r.from
	if len(r.value) == 0 {
		return nil, false, nil
	} else if s.target.err != nil {
		return nil, false, s.target.err
	} else if s.stored == nil {
		row, err = s.Codec().DecodeRow(r.key, r.value)
		return row, err == nil && s.target.selects(environment, action, row), err
	}
	stored, err := s.stored.Codec().DecodeRow(r.key, r.value)
	if err == nil {
		row, err = s.convertRow(stored)
	}
	if err != nil {
		return nil, false, err
	} else if s.previousTarget != nil {
		return row, s.previousTarget.selects(environment, action, stored), nil
	}
	return row, s.target.selects(environment, action, row), nil
}

// convertRow gives a value another type through its text, as a subscriber does.
func (s *source) convertRow(stored []types.Datum) (row []types.Datum, err error) {
	row = make([]types.Datum, len(s.ordinals))
	for i, ordinal := range s.ordinals {
		value := s.missingValues[i]
		if ordinal >= 0 {
			value = stored[ordinal]
		}
		switch column := s.Table.Columns[i]; {
		case column.IsHidden:
			row[i] = types.NewInt(0)
		case value.IsNull() || s.storedTypes[i] == column.Type:
			row[i] = value
		default:
			text := types.FormatText(s.storedTypes[i], value, time.UTC)
			if row[i], err = types.ParseText(column.Type, text, time.UTC); err != nil && !s.isLossy && slices.Contains(s.target.ordinals, i) {
				return nil, sqlerror.New(sqlerror.ObjectNotInPrerequisiteState, "a transaction has written table %q, and then changed the type of its column %q to one without that value",
					s.target.FormatName(), column.Name).WithHint(copyAgainHint)
			} else if err != nil {
				row[i] = types.Null
			}
		}
	}
	return row, nil
}
