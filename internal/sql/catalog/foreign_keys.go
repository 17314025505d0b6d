package catalog

import (
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/schema"
)

// ForeignKey is a foreign key with its tables in one snapshot.
type ForeignKey struct {
	schema.ForeignKey
	// Parent is nil, and the ordinals of a table are nil, only within the statement that drops the table or a column.
	Child, Parent                 *Relation
	ChildOrdinals, ParentOrdinals []int
}

// IsInherited reports whether k is a partition's copy of a foreign key of its partitioned table.
func (k *ForeignKey) IsInherited() bool {
	return k.ParentNumber != 0 && k.Child.Table.PartitionOf != nil
}

// IsCopyOf reports whether k is a partition's copy of other.
func (k *ForeignKey) IsCopyOf(other *ForeignKey) bool {
	return k.Child.GetParentID() == other.Child.ID && k.ParentNumber == other.Number
}

type foreignKeyCache struct {
	once    sync.Once
	all     []*ForeignKey
	byTable map[keys.TableID][]*ForeignKey
}

func (s *Snapshot) loadForeignKeys() *foreignKeyCache {
	cache := &s.foreignKeys
	cache.once.Do(func() {
		cache.byTable = map[keys.TableID][]*ForeignKey{}
		for _, child := range s.ListRelations() {
			for i := 0; child.Table != nil && i < len(child.Table.ForeignKeys); i++ {
				key := &ForeignKey{ForeignKey: child.Table.ForeignKeys[i], Child: child}
				if key.ChildOrdinals, key.Parent = child.Table.FindOrdinals(key.ColumnIDs), s.byID[key.ParentID]; key.Parent != nil {
					key.ParentOrdinals = key.Parent.Table.FindOrdinals(key.ParentColumnIDs)
				}
				cache.all, cache.byTable[child.ID] = append(cache.all, key), append(cache.byTable[child.ID], key)
				if key.ParentID != child.ID && !key.IsInherited() {
					cache.byTable[key.ParentID] = append(cache.byTable[key.ParentID], key)
				}
			}
		}
	})
	return cache
}

// ListAllForeignKeys returns the foreign keys of all tables. The caller must not change the result.
func (s *Snapshot) ListAllForeignKeys() []*ForeignKey { return s.loadForeignKeys().all }

// ListForeignKeys returns those whose child or parent is the relation with the ID id, except the inherited ones that refer to it. The caller must not change the result.
func (s *Snapshot) ListForeignKeys(id keys.TableID) []*ForeignKey {
	return s.loadForeignKeys().byTable[id]
}

// FindForeignKey returns the one called name of the relation with the ID childID, or nil.
func (s *Snapshot) FindForeignKey(childID keys.TableID, name string) *ForeignKey {
	for _, key := range s.ListForeignKeys(childID) {
		if key.Child.ID == childID && key.Name == name {
			return key
		}
	}
	return nil
}

// ListRelatedTables returns the other tables in which the foreign keys of a write to target may lock or write rows.
// Unless mayRemoveKeys is set, these are its parents.
func (s *Snapshot) ListRelatedTables(target *Relation, mayRemoveKeys bool) (related []*Relation) {
	if len(s.ListForeignKeys(target.ID)) == 0 {
		return nil
	}
	appendNew := func(tables []*Relation, table *Relation) []*Relation {
		if table == target || slices.Contains(tables, table) {
			return tables
		}
		return append(tables, table)
	}
	written := []*Relation{target}
	for i := 0; i < len(written); i++ {
		for _, key := range s.ListForeignKeys(written[i].ID) {
			if key.Child == written[i] {
				related = appendNew(related, key.Parent)
			} else if mayRemoveKeys {
				if related = appendNew(related, key.Child); WritesChildren(key.OnDelete) || WritesChildren(key.OnUpdate) {
					written = appendNew(written, key.Child)
				}
			}
		}
	}
	return related
}

// WritesChildren reports whether action changes the referring rows, rather than fails.
func WritesChildren(action schema.Action) bool {
	return action != schema.NoAction && action != schema.Restrict
}
