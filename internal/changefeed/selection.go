package changefeed

import (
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
	// definitions has all that the selection is derived from, and publicationCount of them are publications.
	definitions      []*catalog.Relation
	publicationCount int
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
}

type filter struct {
	actions catalog.Actions
	// condition is nil for all rows.
	condition *expr.Expr
}

// source is a published table or one of its partitions. Its columns are in the order of target's.
type source struct {
	*catalog.Relation
	target *table
}

// sourceMap has sources by their key prefixes.
type sourceMap map[keys.TableID]source

// newSelection ignores the publications that snapshot lacks.
func newSelection(snapshot *catalog.Snapshot, publicationNames []string) (*selection, error) {
	s := &selection{sources: sourceMap{}}
	var tables []*table
	tablesByID := map[keys.TableID]*table{}
	for _, name := range publicationNames {
		found := snapshot.LookupPublication(name)
		if found == nil {
			continue
		}
		s.definitions, s.publicationCount = append(s.definitions, found), s.publicationCount+1
		for _, member := range publication.ListMembers(snapshot, found.Publication) {
			target := tablesByID[member.ID]
			if target == nil {
				target = &table{Relation: member.Relation, ordinals: member.ListOrdinals(), identityOrdinals: publication.ListIdentityOrdinals(member.Table)}
				tables, tablesByID[member.ID] = append(tables, target), target
			} else if !slices.Equal(target.ordinals, member.ListOrdinals()) {
				return nil, sqlerror.New(sqlerror.FeatureNotSupported, "cannot use different column lists for table %q in different publications", member.FormatName())
			}
			condition, err := member.BindFilter()
			if err != nil {
				return nil, err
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
		s.sources[target.Table.ID] = source{target.Relation, target}
		return nil
	}
	for _, partition := range snapshot.GetPartitioned(target.Relation).Partitions {
		aligned, err := partition.GetAligned()
		if err != nil {
			return err
		}
		s.sources[partition.Table.ID], s.definitions = source{aligned, target}, append(s.definitions, partition.Relation)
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

// selects reports whether one of the publications with action has row, which may be nil.
func (t *table) selects(environment *expr.Environment, action catalog.Actions, row []types.Datum) (bool, error) {
	for _, f := range t.filters {
		if f.actions&action == 0 || row == nil {
			continue
		} else if f.condition == nil {
			return true, nil
		}
		result, err := f.condition.Evaluate(environment, row)
		if err != nil {
			return false, sqlerror.From(err).WithContext("row filter of table %s", t.FormatName())
		} else if !result.IsNull() && result.Bool() {
			return true, nil
		}
	}
	return false, nil
}
