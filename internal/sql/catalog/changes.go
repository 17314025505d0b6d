package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/keys"
	"tessel/internal/schema"
)

// DescribeChanges returns a sorted text for each relation and role in which s differs from previous, an earlier state of
// the same transaction. Two runs of a statement have the same texts only if they have changed the same committed objects,
// with the same names and columns, and have given relations the same columns. The IDs of new objects are left out.
func (s *Snapshot) DescribeChanges(previous *Snapshot) (changes []string) {
	committed := s.WithoutUncommittedChanges()
	for _, id := range listChangedIDs(previous.byID, s.byID) {
		var definition string
		if relation := committed.byID[id]; relation != nil {
			definition = fmt.Sprintf("%d %q %q %q", id, relation.Name, relation.ListColumnBindings(), listRemovedConstraints(relation, s.byID[id]))
		}
		changes = append(changes, fmt.Sprintf("relation %q %q", definition, s.byID[id].ListColumnBindings()))
	}
	for _, id := range listChangedIDs(previous.roles, s.roles) {
		var committedID RoleID
		if committed.roles[id] != nil {
			committedID = id
		}
		var relationIDs []keys.TableID
		if previous.roles[id] != nil && s.roles[id] != nil {
			relationIDs = slices.DeleteFunc(listChangedIDs(previous.roles[id].Grants, s.roles[id].Grants),
				func(id keys.TableID) bool { return committed.byID[id] == nil })
		}
		changes = append(changes, fmt.Sprint("role ", committedID, relationIDs))
	}
	slices.Sort(changes)
	return changes
}

// listRemovedConstraints describes the indexes and checks of previous that next, which may be nil, lacks or has renamed.
func listRemovedConstraints(previous, next *Relation) (removed []string) {
	if previous.Table == nil || next == nil {
		return nil
	}
	for _, index := range previous.Table.Indexes {
		if !slices.ContainsFunc(next.Table.Indexes, func(other schema.Index) bool { return other.ID == index.ID && other.Name == index.Name }) {
			removed = append(removed, fmt.Sprint(index.ID, " ", index.Name))
		}
	}
	for _, check := range previous.Table.Checks {
		if !slices.ContainsFunc(next.Table.Checks, func(other schema.Check) bool { return other.Name == check.Name }) {
			removed = append(removed, check.Name+" "+check.Expression)
		}
	}
	return removed
}

// listChangedIDs returns the sorted keys whose values differ between previous and next.
func listChangedIDs[ID ~uint32, Value comparable](previous, next map[ID]Value) (ids []ID) {
	all := maps.Clone(previous)
	if all == nil {
		return slices.Sorted(maps.Keys(next))
	}
	maps.Copy(all, next)
	for id := range all {
		if previous[id] != next[id] {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// ListColumnBindings returns, in order, what the column names and positions of r refer to. r may be nil.
func (r *Relation) ListColumnBindings() (bindings []string) {
	switch {
	case r == nil:
	case r.Table != nil:
		for _, column := range r.Table.Columns {
			bindings = append(bindings, fmt.Sprintf("%d %q %v", column.ID, column.Name, column.Type))
		}
	case r.View != nil:
		bindings = append(bindings, fmt.Sprintf("%q %v", r.View.Query, r.View.Columns))
	}
	return bindings
}

// canonicalEncoder gives equal values equal encodings, and does not tell nil from an empty slice or map. Its options are valid.
var canonicalEncoder, _ = cbor.EncOptions{Sort: cbor.SortCanonical, NilContainers: cbor.NilContainerAsEmpty}.EncMode()

// IsUndoneBy reports whether a Put of table would restore the committed catalog, except for counters that no statement shows.
// It compares whole definitions, so that it also covers each field that is added to them.
func (e *Editor) IsUndoneBy(table Relation) bool {
	base := e.snapshot.WithoutUncommittedChanges()
	if !maps.Equal(e.snapshot.roles, base.roles) || !maps.Equal(e.snapshot.without(table.ID).byID, base.without(table.ID).byID) {
		return false
	}
	encode := func(relation Relation) ([]byte, error) {
		relation.Table = new(*relation.Table)
		relation.LockCount, relation.Table.Version, relation.Table.LastIndexNumber, relation.Table.LastCheckNumber = 0, 0, 0, 0
		if e.catalog.FindDataLoss(relation.Table) == nil {
			relation.Table.AcceptedEpoch = math.MaxUint64 // Each Put renews the epoch of an intact table.
		}
		return canonicalEncoder.Marshal(relation)
	}
	committed, committedErr := encode(*base.byID[table.ID])
	undone, undoneErr := encode(table)
	return committedErr == nil && undoneErr == nil && bytes.Equal(committed, undone)
}
