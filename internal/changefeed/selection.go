package changefeed

import (
	"cmp"
	"slices"

	"tessel/internal/changefeed/publication"
	"tessel/internal/expr"
	"tessel/internal/keys"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// selection is what a stream's publications select in one state of the catalog. It is immutable.
type selection struct {
	tables []*table
	// sources has each table with rows of tables.
	sources sourceMap
	// definitions has all that the selection is derived from.
	definitions []*catalog.Relation
}

// table is a relation of the stream.
type table struct {
	*catalog.Relation
	// index is its position in selection.tables.
	index int
	// ordinals has the published columns. identityOrdinals is a result of publication.ListIdentityOrdinals.
	ordinals, identityOrdinals []int
	// filters has an element for each publication with the table.
	filters []filter
	// relationMessage describes the table to the client.
	relationMessage []byte
	// err, if set, tells why the publications cannot describe the table. Only a change of its rows fails with it.
	err error
}

type filter struct {
	actions catalog.Actions
	// condition is nil for all rows.
	condition *expr.Expr
}

// findPublications returns the publications that names stand for in snapshot. A name that is missing there leaves no gap: it stands
// for the publication that has it in current, a later catalog. That is taken from snapshot if it has only been renamed.
func findPublications(snapshot, current *catalog.Snapshot, names []string) (publications []*catalog.Relation, err error) {
	for _, name := range names {
		found := snapshot.LookupPublication(name)
		if found == nil {
			if found, err = publication.Lookup(current, name); err != nil {
				return nil, err
			}
			found = cmp.Or(snapshot.LookupID(found.ID), found)
		}
		publications = append(publications, found)
	}
	return publications, nil
}

func newSelection(snapshot *catalog.Snapshot, publications []*catalog.Relation) (*selection, error) {
	s := &selection{sources: sourceMap{}, definitions: slices.Clone(publications)}
	var tables []*table
	tablesByID := map[keys.TableID]*table{}
	for _, found := range publications {
		for _, member := range publication.ListMembers(snapshot, found.Publication) {
			target := tablesByID[member.ID]
			if target == nil {
				target = &table{Relation: member.Relation, ordinals: member.ListOrdinals(), identityOrdinals: publication.ListIdentityOrdinals(member.Table)}
				tables, tablesByID[member.ID] = append(tables, target), target
			} else if !slices.Equal(target.ordinals, member.ListOrdinals()) {
				target.err = sqlerror.New(sqlerror.FeatureNotSupported, "cannot use different column lists for table %q in different publications", member.FormatName()).
					WithHint("Follow only one of the publications until the stream has passed this commit.")
			}
			condition, err := member.BindFilter()
			if err != nil {
				target.err = sqlerror.From(err).WithContext("row filter of table %s in publication %s", member.FormatName(), found.Name).
					WithHint("The publication is newer than this commit. Follow an earlier one until the stream has passed it, or copy the table again.")
			}
			target.filters = append(target.filters, filter{actions: found.Publication.Actions, condition: condition})
		}
	}
	for _, target := range tables {
		if tablesByID[target.GetParentID()] == nil {
			if err := s.addTable(snapshot, target); err != nil {
				return nil, err
			}
		}
	}
	return s, nil
}

func (s *selection) addTable(snapshot *catalog.Snapshot, target *table) error {
	target.index, target.relationMessage = len(s.tables), encodeRelation(snapshot, target)
	s.tables, s.definitions = append(s.tables, target), append(s.definitions, target.Relation)
	if !target.IsPartitioned() {
		s.sources[target.Table.ID] = newSource(target.Relation, target)
		return nil
	}
	for _, partition := range snapshot.GetPartitioned(target.Relation).Partitions {
		aligned, err := partition.GetAligned()
		if err != nil {
			return err
		}
		s.sources[partition.Table.ID], s.definitions = newSource(aligned, target), append(s.definitions, partition.Relation)
	}
	return nil
}

// equals reports whether s is the same as other, which is derived from snapshot.
func (s *selection) equals(other *selection, snapshot *catalog.Snapshot) bool {
	return slices.EqualFunc(s.definitions, other.definitions, func(a, b *catalog.Relation) bool { return a.ID == b.ID }) && snapshot.HasDefinitions(s.definitions)
}

// publishes reports whether the publications together have all of actions.
func (t *table) publishes(actions catalog.Actions) bool {
	for _, f := range t.filters {
		actions &^= f.actions
	}
	return actions == 0
}

func (t *table) hasCondition() bool {
	return slices.ContainsFunc(t.filters, func(f filter) bool { return f.condition != nil })
}

// selects reports whether one of the publications with action has row.
func (t *table) selects(environment *expr.Environment, action catalog.Actions, row []types.Datum) bool {
	return slices.ContainsFunc(t.filters, func(f filter) bool { return f.actions&action != 0 && f.isTrue(environment, row) })
}

// listSelectingActions returns the actions for which selects is true.
func (t *table) listSelectingActions(environment *expr.Environment, row []types.Datum) (actions catalog.Actions) {
	for _, f := range t.filters {
		if f.isTrue(environment, row) {
			actions |= f.actions
		}
	}
	return actions
}

// isTrue takes an error like NULL. The row is committed, so the error would end the stream at each attempt.
func (f filter) isTrue(environment *expr.Environment, row []types.Datum) bool {
	if f.condition == nil {
		return true
	}
	result, err := f.condition.Evaluate(environment, row)
	return err == nil && !result.IsNull() && result.Bool()
}
