package subscription

import (
	"context"
	"slices"

	"tessel/internal/changefeed/publication"
	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/sql/catalog"
)

// A subscription checks no foreign key. One stays valid while the publisher enforces it on the same rows, and otherwise becomes NOT VALID
// before the first write that could violate it.

// foreignKeyRow is a row of pg_constraint.
type foreignKeyRow struct {
	ChildOID, ParentOID         uint32
	ChildNumbers, ParentNumbers []int16
	IsMatchFull                 bool
}

func (s *Source) readForeignKeys(ctx context.Context) (map[uint32][]foreignKeyRow, error) {
	rows := map[uint32][]foreignKeyRow{}
	return rows, visitRows(ctx, s, func(row foreignKeyRow) { rows[row.ChildOID] = append(rows[row.ChildOID], row) },
		"SELECT conrelid, confrelid, conkey, confkey, confmatchtype = 'f' FROM pg_constraint WHERE contype = 'f' AND convalidated")
}

// Write tells what a subscription does to a table. RemovesKeys is set for a delete, a truncation, or an update that may change the primary key.
type Write struct{ Inserts, Updates, RemovesKeys bool }

// KeyMatcher finds the publisher's counterparts of the foreign keys here. It is immutable.
type KeyMatcher struct {
	listing *Listing
	states  catalog.SourceTables
	// tables has the subscribed ones by their relation IDs here.
	tables map[keys.TableID]*PublishedTable
}

// NewKeyMatcher returns the matcher for the subscribed tables, which have the given states.
func NewKeyMatcher(listing *Listing, states catalog.SourceTables) *KeyMatcher {
	m := &KeyMatcher{listing: listing, states: states, tables: map[keys.TableID]*PublishedTable{}}
	for oid, state := range states {
		if table := listing.FindTable(oid); table != nil {
			m.tables[state.LocalID] = table
		}
	}
	return m
}

// ListUnenforcedKeys returns the valid foreign keys of snapshot that write, which is to the relation writtenID, may violate.
func (m *KeyMatcher) ListUnenforcedKeys(snapshot *catalog.Snapshot, writtenID keys.TableID, write Write) (unenforced []*catalog.ForeignKey) {
	for _, key := range snapshot.ListForeignKeys(writtenID) {
		addsReferences := key.Child.ID == writtenID && (write.Inserts || write.Updates)
		removesKeys := key.ParentID == writtenID && (write.RemovesKeys || write.Updates && !isPrimaryKeyReferenced(key))
		if !addsReferences && !removesKeys || m.isEnforced(key, addsReferences, removesKeys) {
			continue
		}
		// If partitions are subscribed by themselves, the others have no rows of the publisher.
		copies := listRelatedCopies(snapshot, key)
		subscribed := slices.DeleteFunc(slices.Clone(copies), func(other *catalog.ForeignKey) bool { return m.tables[other.Child.ID] == nil })
		if m.tables[key.Child.ID] != nil || len(subscribed) == 0 ||
			slices.ContainsFunc(subscribed, func(other *catalog.ForeignKey) bool { return !m.isEnforced(other, addsReferences, removesKeys) }) {
			unenforced = append(append(unenforced, key), copies...)
		}
	}
	return slices.DeleteFunc(unenforced, func(key *catalog.ForeignKey) bool { return key.IsNotValid })
}

func isPrimaryKeyReferenced(key *catalog.ForeignKey) bool {
	return schema.HasSameColumns(publication.ListKeyOrdinals(key.Parent.Table), key.ParentOrdinals)
}

// listRelatedCopies returns the partitions' copies of key, or the key of which it is such a copy.
func listRelatedCopies(snapshot *catalog.Snapshot, key *catalog.ForeignKey) (copies []*catalog.ForeignKey) {
	var relations []*catalog.Relation
	if key.Child.IsPartitioned() {
		relations = snapshot.ListPartitions(key.Child)
	} else if key.IsInherited() {
		relations = append(relations, snapshot.LookupID(key.Child.GetParentID()))
	}
	for _, relation := range relations {
		for _, other := range snapshot.ListForeignKeys(relation.ID) {
			if other.IsCopyOf(key) || key.IsCopyOf(other) {
				copies = append(copies, other)
			}
		}
	}
	return copies
}

// isEnforced reports whether the publisher has key, and this cluster all of its parent rows if needsAllParents is set, and no other child rows if needsOnlyItsChildren is set.
func (m *KeyMatcher) isEnforced(key *catalog.ForeignKey, needsAllParents, needsOnlyItsChildren bool) bool {
	child, parent := m.tables[key.Child.ID], m.tables[key.ParentID]
	if child == nil || parent == nil ||
		needsAllParents && (parent.Filter != "true" || !parent.HasActions("iu") || m.states[parent.OID].MayLackRows) ||
		needsOnlyItsChildren && (!child.HasActions("udt") || m.states[child.OID].MayHaveOtherRows) {
		return false
	}
	hasColumns := func(table *PublishedTable, numbers []int16, ids []schema.ColumnID) bool {
		return slices.EqualFunc(numbers, ids, func(number int16, id schema.ColumnID) bool {
			localID, isPublished := m.states[table.OID].LocalColumnIDs[number]
			return isPublished && localID == id
		})
	}
	return slices.ContainsFunc(m.listing.foreignKeys[child.OID], func(row foreignKeyRow) bool {
		return row.ParentOID == parent.OID && (row.IsMatchFull || !key.IsMatchFull) &&
			hasColumns(child, row.ChildNumbers, key.ColumnIDs) && hasColumns(parent, row.ParentNumbers, key.ParentColumnIDs)
	})
}
