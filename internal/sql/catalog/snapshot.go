package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// Snapshot is one state of the catalog. It is immutable.
type Snapshot struct {
	// version is a timestamp between the start and the commit of the last change, or 0 before the first.
	version protocol.Timestamp
	byName  map[qualifiedName]*Relation
	byID    map[keys.TableID]*Relation
	roles   map[RoleID]*Role
	// storedRoles has the values from which roles was decoded. It is nil if base is set.
	storedRoles [][]byte
	// incompleteCopies is nil if base is set.
	incompleteCopies incompleteCopies
	// base is set if the snapshot has uncommitted changes, to the state without them.
	base *Snapshot
	size snapshotSize
	// partitioned caches GetPartitioned, by the relation ID.
	partitioned sync.Map
	// declaredTypes caches ListDeclaredTypes, by the view ID.
	declaredTypes sync.Map
	// foreignKeys caches ListForeignKeys.
	foreignKeys foreignKeyCache
}

// qualifiedName has no schemaName for a schema.
type qualifiedName struct{ schemaName, name string }

func newSnapshot(version protocol.Timestamp) *Snapshot {
	s := &Snapshot{version: version, byName: map[qualifiedName]*Relation{}, byID: map[keys.TableID]*Relation{}, roles: newPredefinedRoles()}
	s.add(publicSchema)
	return s
}

// Lookup returns the relation called name in a schema, or nil.
func (s *Snapshot) Lookup(schemaName, name string) *Relation {
	return s.byName[qualifiedName{schemaName, name}]
}

// LookupTable returns the relation with the schema and the name of table, or nil.
func (s *Snapshot) LookupTable(table *schema.Table) *Relation {
	return s.Lookup(table.Schema, table.Name)
}

// LookupID returns the relation with the object ID id, or nil.
func (s *Snapshot) LookupID(id keys.TableID) *Relation { return s.byID[id] }

// ListRelations returns all tables, views and sequences, sorted by ID.
func (s *Snapshot) ListRelations() []*Relation {
	return slices.DeleteFunc(s.ListObjects(), func(relation *Relation) bool { return !relation.HasColumns() })
}

// ListObjects is ListRelations with the schemas and the types.
func (s *Snapshot) ListObjects() []*Relation {
	return slices.SortedFunc(maps.Values(s.byID), func(a, b *Relation) int { return cmp.Compare(a.ID, b.ID) })
}

// ListUserTypes returns all enums and domains, sorted by ID.
func (s *Snapshot) ListUserTypes() []*Relation {
	return slices.DeleteFunc(s.ListObjects(), func(relation *Relation) bool { return relation.UserType == nil })
}

// ArrayTypePart is added to the OID of a user's type to give that of its array.
const ArrayTypePart = 1

// GetTypeOID returns the pg_type.oid of a built-in type or of an enum.
func (s *Snapshot) GetTypeOID(valueType types.Type) int64 {
	if valueType.Kind == types.KindEnum {
		if found := s.Lookup(valueType.Enum.Schema, valueType.Enum.Name); found != nil && valueType.IsArray {
			return found.GetOID() + ArrayTypePart
		} else if found != nil {
			return found.GetOID()
		}
	}
	return int64(valueType.OID())
}

// FindIndexOwner returns the table that has an index or primary key called name, or nil.
func (s *Snapshot) FindIndexOwner(schemaName, name string) *Relation {
	for _, relation := range s.byID {
		if table := relation.Table; table != nil && name != "" && relation.Schema == schemaName &&
			(table.PrimaryKeyName == name || slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.Name == name && !index.IsReferencedKey() })) {
			return relation
		}
	}
	return nil
}

// HasName reports whether a relation or an index of a schema is called name.
func (s *Snapshot) HasName(schemaName, name string) bool {
	return s.Lookup(schemaName, name) != nil || s.FindIndexOwner(schemaName, name) != nil
}

// MapKeyPrefixes returns the table that owns each key prefix, as its rows or as an index.
func (s *Snapshot) MapKeyPrefixes() map[keys.TableID]*Relation {
	tables := map[keys.TableID]*Relation{}
	for _, relation := range s.byID {
		for _, id := range relation.listStorageIDs() {
			tables[id] = relation
		}
	}
	return tables
}

// HasUncommittedChanges reports whether s is the result of an Editor.
func (s *Snapshot) HasUncommittedChanges() bool { return s.base != nil }

// ListNewUniqueIndexes returns the IDs of the building unique indexes that the uncommitted changes have added to table.
func (s *Snapshot) ListNewUniqueIndexes(table *Relation) (indexIDs []keys.TableID) {
	if s.base != nil && table.IsPartitioned() {
		return s.listNewUniqueIndexes(s.GetPartitioned(table))
	} else if s.base == nil || s.IsNewTable(table) {
		return nil
	}
	for _, index := range table.Table.Indexes {
		if index.IsUnique && index.IsBuilding && s.base.byID[table.ID].FindIndex(index.ID) == nil {
			indexIDs = append(indexIDs, index.ID)
		}
	}
	return indexIDs
}

// IsNewTable reports whether the key span of relation was created by the uncommitted changes.
func (s *Snapshot) IsNewTable(relation *Relation) bool {
	if s.base == nil || relation.Table == nil {
		return false
	}
	committed := s.base.byID[relation.ID]
	return committed == nil || committed.Table.ID != relation.Table.ID
}

// ListChangedTables returns the committed definitions of the tables that the uncommitted changes alter or drop, sorted by ID.
func (s *Snapshot) ListChangedTables() []*Relation {
	return slices.DeleteFunc(s.WithoutUncommittedChanges().ListRelations(), func(committed *Relation) bool {
		return committed.Table == nil || s.byID[committed.ID] == committed
	})
}

// HasDefinitions reports whether s defines each of relations in the same way.
func (s *Snapshot) HasDefinitions(relations []*Relation) bool {
	return !slices.ContainsFunc(relations, func(relation *Relation) bool {
		return !s.byID[relation.ID].HasDefinitionOf(relation)
	})
}

// HasDefinitionOf reports whether r, which may be nil, is the relation other, defined in the same way.
func (r *Relation) HasDefinitionOf(other *Relation) bool {
	return r == other || r != nil && r.encoded == other.encoded
}

// HasDataOf reports whether the names of table, an earlier definition, and of its remaining columns denote the same data in s, but for the commits of writers.
func (s *Snapshot) HasDataOf(table *Relation) bool {
	found := s.Lookup(table.Schema, table.Name)
	return found == table || found.HasRowsOf(table) &&
		!slices.ContainsFunc(table.Table.Columns, func(column schema.Column) bool {
			ordinal, isFound := found.Table.FindColumn(column.Name)
			return isFound && !column.IsHidden && found.Table.Columns[ordinal].ID != column.ID
		})
}

// KeepsColumnsOf reports whether r, which may be nil, has the rows of the table previous, and each of its visible columns under the same name.
func (r *Relation) KeepsColumnsOf(previous *Relation) bool {
	return r.hasStorageOf(previous) && !slices.ContainsFunc(previous.Table.Columns, func(column schema.Column) bool {
		ordinal, isFound := r.Table.FindColumn(column.Name)
		return !column.IsHidden && (!isFound || r.Table.Columns[ordinal].ID != column.ID)
	})
}

// HasRowsOf reports whether r, which may be nil, has the rows of the table previous, but for the commits of writers.
func (r *Relation) HasRowsOf(previous *Relation) bool {
	return r.hasStorageOf(previous) && r.RewriteCount == previous.RewriteCount
}

func (r *Relation) hasStorageOf(previous *Relation) bool {
	return r != nil && r.Table != nil && r.Table.ID == previous.Table.ID
}

func (s *Snapshot) add(relation *Relation) {
	s.byName[qualifiedName{relation.Schema, relation.Name}], s.byID[relation.ID] = relation, relation
	s.recordSize(relation, 1)
}

// cloneUncommitted returns a copy of s for an Editor to change.
func (s *Snapshot) cloneUncommitted() *Snapshot {
	return &Snapshot{
		version: s.version, byName: maps.Clone(s.byName), byID: maps.Clone(s.byID), roles: maps.Clone(s.roles), base: s.WithoutUncommittedChanges(),
		size: s.size,
	}
}

// without returns an uncommitted copy of s that lacks the relation with the ID id.
func (s *Snapshot) without(id keys.TableID) *Snapshot {
	changed := s.cloneUncommitted()
	changed.remove(id)
	return changed
}

func (s *Snapshot) remove(id keys.TableID) {
	if relation := s.byID[id]; relation != nil {
		delete(s.byName, qualifiedName{relation.Schema, relation.Name})
		delete(s.byID, id)
		s.recordSize(relation, -1)
	}
}

// WithoutUncommittedChanges returns the committed state that s is derived from.
func (s *Snapshot) WithoutUncommittedChanges() *Snapshot { return cmp.Or(s.base, s) }
