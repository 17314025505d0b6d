// Package tablepartition presents the partitions of a table as one table.
//
// A partition is an ordinary table with a key prefix of its own, so it is attached, detached and dropped by a change
// of the catalog alone. The planner sees only Set.Table, and plans it like any other table. The partitions appear at execution:
//
//	spans of Set.Table --Set.AppendSpans--> spans of the partitions --one Gather--> Stored.Project on the stores
//
// A union of one scan for each partition would instead send a request for each partition, and make plans grow with their number.
//
// All partitions have the storage key and the columns of their parent, by name. The order and the IDs of the columns may differ.
package tablepartition

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"tessel/internal/keys"
	"tessel/internal/rowcodec"
	"tessel/internal/schema"
	"tessel/internal/types"
)

// OIDColumn names the hidden column of Set.Table that has the object ID of a row's partition.
const OIDColumn = "tableoid"

// NotFound is the index of no member.
const NotFound = -1

// Set is one state of a partitioned table, or of one of its indexes. It is immutable.
type Set struct {
	// Table has the parent's columns, and then OIDColumn. A hidden primary key ends with that column, because
	// it is unique only within a partition. An index is building unless it is complete in every partition.
	Table *schema.Table
	// Members is in the order of the bounds. The default partition is the last.
	Members []Member
	// Layouts has the distinct row formats of Members.
	Layouts []Layout
	// KeyName and KeyType are those of the partition key.
	KeyName string
	KeyType types.Type
	// KeyOrdinal and OIDOrdinal are those of the partition key and of OIDColumn. Either is -1 in an index without that column.
	KeyOrdinal, OIDOrdinal int

	parent *schema.Table
	// rangeCount is the number of members except the default one.
	rangeCount int
	// routingLength is the number of leading key columns that determine a row's partition, or 0 if none do.
	routingLength int
	// byOID and byStorageID map to indexes of Members. byStorageID includes the key prefixes of their indexes.
	byOID       map[int64]int
	byStorageID map[keys.TableID]int
	// getEntries has an element for each index of Table.
	getEntries []func() *Set
}

// Member is one partition.
type Member struct {
	Stored
	// Values has the key encodings of the values within the bounds. It is empty for the default partition.
	Values keys.Span
}

// NewSet returns the set of parent. partitions is keyed by object ID.
func NewSet(parent *schema.Table, partitions map[int64]*schema.Table) *Set {
	s := &Set{Table: parent.Clone(), KeyOrdinal: parent.GetPartitionKeyOrdinal(), parent: parent}
	s.KeyName, s.KeyType = parent.Columns[s.KeyOrdinal].Name, parent.Columns[s.KeyOrdinal].Type
	s.OIDOrdinal = s.Table.AddColumn(schema.Column{Name: OIDColumn, Type: types.OID, IsHidden: true})
	if parent.HasHiddenKey() {
		s.Table.PrimaryKey = append(s.Table.PrimaryKey, s.OIDOrdinal)
	}
	for oid, table := range partitions {
		member := Member{Stored: Stored{OID: oid, Layout: Layout{Table: table, Ordinals: append(MatchColumns(parent, table), -1)}}}
		if !table.PartitionOf.IsDefault {
			member.Values = EncodeBound(s.KeyType, table.PartitionOf)
			s.rangeCount++
		}
		s.Members = append(s.Members, member)
	}
	slices.SortFunc(s.Members, compareMembers)
	for i := range s.Table.Indexes {
		s.combineIndexStates(&s.Table.Indexes[i])
		s.getEntries = append(s.getEntries, sync.OnceValue(func() *Set { return s.newEntrySet(&s.Table.Indexes[i]) }))
	}
	s.indexMembers()
	return s
}

// WithoutMembers returns the set of the same table without partitions.
func (s *Set) WithoutMembers() *Set { return NewSet(s.parent, nil) }

func compareMembers(a, b Member) int {
	switch {
	case a.OID == b.OID:
		return 0
	case a.Values.IsEmpty():
		return 1
	case b.Values.IsEmpty():
		return -1
	default:
		return keys.CompareStarts(a.Values, b.Values)
	}
}

// MatchColumns returns the ordinal in table of each column of parent, or -1 for one that it lacks.
func MatchColumns(parent, table *schema.Table) []int {
	ordinals := make([]int, len(parent.Columns), len(parent.Columns)+1)
	for i, column := range parent.Columns {
		ordinals[i] = slices.IndexFunc(table.Columns, func(other schema.Column) bool {
			return other.IsHidden == column.IsHidden && (other.IsHidden || other.Name == column.Name)
		})
	}
	return ordinals
}

// EncodeBound returns Member.Values for bound, which is not the default.
func EncodeBound(keyType types.Type, bound *schema.PartitionBound) keys.Span {
	span := keys.Span{End: rowcodec.AppendKeyDatum(nil, keyType, bound.High)} // NULL sorts last.
	if !bound.Low.IsNull() {
		span.Start = rowcodec.AppendKeyDatum(nil, keyType, bound.Low)
	}
	return span
}

func (s *Set) combineIndexStates(index *schema.Index) {
	for _, member := range s.Members {
		position := member.Table.FindAttachedIndex(index.Number)
		index.IsBuilding = index.IsBuilding || position < 0 || member.Table.Indexes[position].IsBuilding
		index.IsDamaged = index.IsDamaged || position >= 0 && member.Table.Indexes[position].IsDamaged
	}
}

// indexMembers derives the remaining fields from Table and Members.
func (s *Set) indexMembers() {
	s.byOID, s.byStorageID = make(map[int64]int, len(s.Members)), make(map[keys.TableID]int, len(s.Members))
	for i := range s.Members {
		member := &s.Members[i]
		s.byOID[member.OID] = i
		for _, id := range member.Table.ListStorageIDs() {
			s.byStorageID[id] = i
		}
		if member.LayoutIndex = slices.IndexFunc(s.Layouts, member.isSameLayout); member.LayoutIndex < 0 {
			member.LayoutIndex, s.Layouts = len(s.Layouts), append(s.Layouts, member.extractLayout(s.Table.Name))
		}
	}
	// The object ID takes precedence, because no stored key has it.
	if s.routingLength = slices.Index(s.Table.PrimaryKey, s.OIDOrdinal) + 1; s.routingLength == 0 {
		s.routingLength = slices.Index(s.Table.PrimaryKey, s.KeyOrdinal) + 1
	}
}

// GetEntries returns the set of the entries of the complete index at position in Table.Indexes.
func (s *Set) GetEntries(position int) *Set { return s.getEntries[position]() }

func (s *Set) newEntrySet(index *schema.Index) *Set {
	entryTable := s.Table.NewEntryTable(index)
	entries := &Set{
		Table: entryTable.Table, Members: slices.Clone(s.Members), KeyName: s.KeyName, KeyType: s.KeyType, rangeCount: s.rangeCount,
		KeyOrdinal: slices.Index(entryTable.SourceOrdinals, s.KeyOrdinal), OIDOrdinal: slices.Index(entryTable.SourceOrdinals, s.OIDOrdinal),
	}
	ordinals := entryTable.ListOrdinals()
	if entries.OIDOrdinal >= 0 {
		ordinals = slices.Insert(ordinals[:len(ordinals)-1], entries.OIDOrdinal, -1)
	}
	for i, member := range s.Members {
		attached := &member.Table.Indexes[member.Table.FindAttachedIndex(index.Number)]
		entries.Members[i].Layout = Layout{Table: member.Table.NewEntryTable(attached).Table, Ordinals: ordinals}
	}
	entries.indexMembers()
	return entries
}

// FindDefault returns the index of the default partition, or NotFound.
func (s *Set) FindDefault() int {
	if s.rangeCount == len(s.Members) {
		return NotFound
	}
	return s.rangeCount
}

// FindOverlap returns the index of a member that keeps a partition with bound from being added, or NotFound.
func (s *Set) FindOverlap(bound *schema.PartitionBound) int {
	if bound.IsDefault {
		return s.FindDefault()
	}
	values := EncodeBound(s.KeyType, bound)
	return slices.IndexFunc(s.Members, func(member Member) bool { return member.Values.Overlaps(values) })
}

// FindValue returns the index of the member that has the rows whose partition key is value, or NotFound.
func (s *Set) FindValue(value types.Datum) int {
	var stackBuffer [32]byte
	return s.findEncodedValue(rowcodec.AppendKeyDatum(stackBuffer[:0], s.KeyType, value))
}

func (s *Set) findEncodedValue(encoded []byte) int {
	if index := s.findFirstAbove(encoded); index < s.rangeCount && s.Members[index].Values.ContainsKey(encoded) {
		return index
	}
	return s.FindDefault()
}

// findFirstAbove returns the index of the first range whose upper bound exceeds encoded, or rangeCount.
func (s *Set) findFirstAbove(encoded []byte) int {
	return sort.Search(s.rangeCount, func(i int) bool { return bytes.Compare(s.Members[i].Values.End, encoded) > 0 })
}

// FindOID returns the index of the member with the object ID oid, or NotFound.
func (s *Set) FindOID(oid int64) int { return findIndex(s.byOID, oid) }

// FindStorageID returns the index of the member that has the key prefix id, for its rows or an index, or NotFound.
func (s *Set) FindStorageID(id keys.TableID) int { return findIndex(s.byStorageID, id) }

func findIndex[Key comparable](indexes map[Key]int, key Key) int {
	if index, isFound := indexes[key]; isFound {
		return index
	}
	return NotFound
}

// FindKey returns the index of the member for a whole primary key of Table, or NotFound, and the values of its stored key.
func (s *Set) FindKey(keyValues []types.Datum) (index int, storedValues []types.Datum) {
	value := keyValues[s.routingLength-1]
	if s.HasOIDInKey() {
		return s.FindOID(value.Int()), keyValues[:s.routingLength-1]
	}
	return s.FindValue(value), keyValues
}

// HasOIDInKey reports whether the last column of the primary key of Table is OIDColumn.
func (s *Set) HasOIDInKey() bool { return s.Table.IsKeyColumn(s.OIDOrdinal) }

// IsRoutedBy reports whether the first prefixLength key columns determine the partition of a row.
func (s *Set) IsRoutedBy(prefixLength int) bool {
	return s.routingLength > 0 && prefixLength >= s.routingLength
}
