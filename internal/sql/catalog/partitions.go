package catalog

import (
	"cmp"
	"reflect"
	"slices"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/schema"
	"tessel/internal/tablepartition"
	"tessel/internal/types"
)

// A partition names its parent, and the parent's definition lists no partition. So creating or dropping one
// neither changes nor locks the parent, and the writers of the other partitions do not notice it.

// Partitioned is a partitioned table with its partitions in one snapshot. It is immutable.
type Partitioned struct {
	*tablepartition.Set
	Parent *Relation
	// Partitions has an element for each of Members.
	Partitions []Partition
}

// Partition is a table with the means to write rows of its parent.
type Partition struct {
	*Relation
	// GetAligned returns the relation with its columns in the order of the parent's. It stores rows in the same way.
	GetAligned func() (*Relation, error)
	// HasOwnConstraints is set unless the parent's checks and indexes describe those of the partition.
	HasOwnConstraints bool
}

// IsMove reports whether two versions of a row of the parent belong in different partitions.
func (p *Partitioned) IsMove(oldRow, newRow []types.Datum) bool {
	return oldRow[p.KeyOrdinal] != newRow[p.KeyOrdinal] && p.FindValue(oldRow[p.KeyOrdinal]) != p.FindValue(newRow[p.KeyOrdinal])
}

// GetOID returns the pg_class.oid of r.
func (r *Relation) GetOID() int64 { return int64(r.ID) << OIDPartBits }

// IsPartitioned reports whether r, which may be nil, is a partitioned table.
func (r *Relation) IsPartitioned() bool {
	return r != nil && r.Table != nil && r.Table.PartitionKey != nil
}

// GetParentID returns the ID of the table of which r is a partition, or 0. r may be nil.
func (r *Relation) GetParentID() keys.TableID {
	if r == nil || r.Table == nil || r.Table.PartitionOf == nil {
		return 0
	}
	return r.Table.PartitionOf.ParentID
}

// ListPartitions returns the partitions of parent, sorted by ID. It is empty for any other relation.
func (s *Snapshot) ListPartitions(parent *Relation) (partitions []*Relation) {
	if !parent.IsPartitioned() {
		return nil
	}
	for _, relation := range s.byID {
		if relation.GetParentID() == parent.ID {
			partitions = append(partitions, relation)
		}
	}
	slices.SortFunc(partitions, func(a, b *Relation) int { return cmp.Compare(a.ID, b.ID) })
	return partitions
}

// AddPartitions returns relations followed by their partitions.
func (s *Snapshot) AddPartitions(relations []*Relation) []*Relation {
	all := slices.Clip(relations)
	for _, relation := range relations {
		all = append(all, s.ListPartitions(relation)...)
	}
	return all
}

// ListPartitioned returns all partitioned tables, sorted by ID.
func (s *Snapshot) ListPartitioned() (tables []*Partitioned) {
	for _, relation := range s.byID {
		if relation.IsPartitioned() {
			tables = append(tables, s.GetPartitioned(relation))
		}
	}
	slices.SortFunc(tables, func(a, b *Partitioned) int { return cmp.Compare(a.Parent.ID, b.Parent.ID) })
	return tables
}

// FindDefaultPartition returns that of the table with the relation ID parentID, or nil.
func (s *Snapshot) FindDefaultPartition(parentID keys.TableID) *Relation {
	if parent := s.GetPartitioned(s.byID[parentID]); parent != nil && parent.FindDefault() != tablepartition.NotFound {
		return s.byID[parent.Partitions[parent.FindDefault()].ID]
	}
	return nil
}

// canAddPartition reports whether added, if it is a partition of a table of s, shares no value with the partitions that s has.
// It was defined and filled in base, so as a default partition it may have any value that no partition had there.
func (s *Snapshot) canAddPartition(added *Relation, base *Snapshot) bool {
	siblings := s.GetPartitioned(s.byID[added.GetParentID()])
	if siblings == nil {
		return true
	}
	isNew := func(sibling Partition) bool {
		previous := base.byID[sibling.ID]
		return previous == nil || !reflect.DeepEqual(previous.Table.PartitionOf, sibling.Table.PartitionOf)
	}
	return siblings.FindDefault() == tablepartition.NotFound && siblings.FindOverlap(added.Table.PartitionOf) == tablepartition.NotFound &&
		(!added.Table.PartitionOf.IsDefault || !slices.ContainsFunc(siblings.Partitions, isNew))
}

// findPartitioned returns nil unless table is partitioned and is in s.
func (s *Snapshot) findPartitioned(table *schema.Table) *Partitioned {
	if table.PartitionKey == nil {
		return nil
	}
	return s.GetPartitioned(s.LookupTable(table))
}

// GetPartitioned returns nil unless parent, a relation of s or nil, is partitioned.
func (s *Snapshot) GetPartitioned(parent *Relation) *Partitioned {
	if !parent.IsPartitioned() {
		return nil
	}
	get, isCached := s.partitioned.Load(parent.ID)
	if !isCached {
		get, _ = s.partitioned.LoadOrStore(parent.ID, sync.OnceValue(func() *Partitioned { return s.newPartitioned(s.byID[parent.ID]) }))
	}
	return get.(func() *Partitioned)()
}

func (s *Snapshot) newPartitioned(parent *Relation) *Partitioned {
	tables := map[int64]*schema.Table{}
	for _, relation := range s.ListPartitions(parent) {
		tables[relation.GetOID()] = relation.Table
	}
	p := &Partitioned{Set: tablepartition.NewSet(parent.Table, tables), Parent: parent}
	for _, member := range p.Members {
		relation, table := s.byID[keys.TableID(member.OID>>OIDPartBits)], member.Table
		p.Partitions = append(p.Partitions, Partition{
			Relation:   relation,
			GetAligned: sync.OnceValues(func() (*Relation, error) { return relation.alignColumns(member.Ordinals[:p.OIDOrdinal]) }),
			HasOwnConstraints: len(table.Checks) != len(parent.Table.Checks) ||
				slices.ContainsFunc(table.Checks, func(check schema.Check) bool { return check.IsValidating }) ||
				slices.ContainsFunc(table.Indexes, func(index schema.Index) bool { return index.ParentNumber == 0 }),
		})
	}
	return p
}

// alignColumns returns r with the columns at ordinals, which are all of them, in that order.
func (r *Relation) alignColumns(ordinals []int) (*Relation, error) {
	if slices.IsSorted(ordinals) {
		return r, nil
	}
	aligned := *r
	aligned.Table = r.Table.Clone()
	for i, ordinal := range ordinals {
		aligned.Table.Columns[i] = r.Table.Columns[ordinal]
	}
	ordinalLists := [][]int{aligned.Table.PrimaryKey}
	for _, index := range aligned.Table.Indexes {
		ordinalLists = append(ordinalLists, index.Columns, index.Included)
	}
	for _, list := range ordinalLists {
		for i, ordinal := range list {
			if ordinal >= 0 {
				list[i] = slices.Index(ordinals, ordinal)
			}
		}
	}
	return &aligned, aligned.bindTable()
}

// listNewUniqueIndexes is ListNewUniqueIndexes for a partitioned table.
func (s *Snapshot) listNewUniqueIndexes(p *Partitioned) (indexIDs []keys.TableID) {
	for _, index := range p.Table.Indexes {
		if index.IsUnique && index.IsBuilding && !slices.ContainsFunc(p.Partitions, func(part Partition) bool {
			position := part.Table.FindAttachedIndex(index.Number)
			return position < 0 || part.Table.Indexes[position].IsBuilding && !slices.Contains(s.ListNewUniqueIndexes(part.Relation), part.Table.Indexes[position].ID)
		}) {
			indexIDs = append(indexIDs, index.ID)
		}
	}
	return indexIDs
}

// RowFormat converts between the rows of a table as the planner sees it, and its stored rows.
type RowFormat struct {
	Table *Relation
	// Partitioned is nil unless Table is partitioned.
	Partitioned *Partitioned
}

// GetRowFormat returns the format of table, a relation of s.
func (s *Snapshot) GetRowFormat(table *Relation) RowFormat {
	return RowFormat{table, s.GetPartitioned(table)}
}

// GetDefinition returns the table that statements name the columns of.
func (f RowFormat) GetDefinition() *schema.Table {
	if f.Partitioned != nil {
		return f.Partitioned.Table
	}
	return f.Table.Table
}

// AppendKey appends the key of the row with a primary key. It returns nil if no partition can have that row.
func (f RowFormat) AppendKey(buffer []byte, keyValues []types.Datum) keys.Key {
	if f.Partitioned == nil {
		return f.Table.codec.AppendKeyPrefix(buffer, keyValues)
	}
	index, storedValues := f.Partitioned.FindKey(keyValues)
	if index == tablepartition.NotFound {
		return nil
	}
	return f.Partitioned.Partitions[index].codec.AppendKeyPrefix(buffer, storedValues)
}

// FindOwner returns the table that stores key, which is that of a row or of an index entry.
func (f RowFormat) FindOwner(key keys.Key) *Relation {
	if f.Partitioned == nil {
		return f.Table
	}
	return f.Partitioned.Partitions[f.Partitioned.FindStorageID(keys.DecodeTableID(key))].Relation
}

// DecodeRow returns one datum for each column of GetDefinition.
func (f RowFormat) DecodeRow(key keys.Key, value []byte) ([]types.Datum, error) {
	if f.Partitioned == nil {
		return f.Table.codec.DecodeRow(key, value)
	}
	aligned, err := f.Partitioned.Partitions[f.Partitioned.FindStorageID(keys.DecodeTableID(key))].GetAligned()
	if err != nil {
		return nil, err
	}
	row, err := aligned.codec.DecodeRow(key, value)
	if err != nil {
		return nil, err
	}
	return append(row, types.NewInt(aligned.GetOID())), nil
}
