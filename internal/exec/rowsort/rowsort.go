// Package rowsort orders the rows of flat key columns.
//
// It sorts one key at a time. Each value becomes a 64-bit prefix that preserves
// its order, the (prefix, row) pairs are sorted as integers, and only the runs of
// equal prefixes continue, with the next bytes of a string or with the next key.
package rowsort

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// maxInsertionSortLength is the run length up to which values are compared directly.
	maxInsertionSortLength = 4
	// minRadixSortLength is the run length from which a radix sort is faster.
	minRadixSortLength = 128
	// prefixLength is the number of string bytes in a prefix. Its last byte is the
	// remaining length, capped at prefixLength+1.
	prefixLength = 7
	// maxStringOffset bounds the recursion on strings with a long common start.
	maxStringOffset = 16 * prefixLength
)

type entry struct {
	prefix uint64
	row    uint32
}

type sorter struct {
	columns []*vector.Vector
	keys    []plan.SortKey
	scratch []entry
	meter   *types.WorkMeter
}

// SortRows sorts rows, which index columns, stably. columns[i] has the values of keys[i]. After an error of meter, their order is arbitrary.
func SortRows(rows []uint32, columns []*vector.Vector, keys []plan.SortKey, meter *types.WorkMeter) error {
	columns = slices.Clone(columns)
	for i := 0; i < len(columns) && len(rows) >= columns[i].Length/2; i++ {
		columns[i] = alignScales(columns[i])
	}
	entries := make([]entry, 2*len(rows))
	s := sorter{columns: columns, keys: keys, scratch: entries[len(rows):], meter: meter}
	entries = entries[:len(rows)]
	for i, row := range rows {
		entries[i].row = row
	}
	s.sortByKey(entries, 0)
	for i := range rows {
		rows[i] = entries[i].row
	}
	return meter.Err
}

// alignScales returns a flat column with the order of column. Numerics of several scales become integers if they fit.
func alignScales(column *vector.Vector) *vector.Vector {
	if column.Type.Class() != types.ClassNumeric || column.Storage() != vector.StorageDatums {
		return column
	}
	aligned := &vector.Vector{Type: column.Type, Length: column.Length, Nulls: column.Nulls}
	for row := range column.Length {
		if value := column.Get(row); !value.IsNull() {
			aligned.Scale = max(aligned.Scale, value.Numeric().Scale())
		}
	}
	if aligned.Scale > types.MaxFixedScale {
		return column
	}
	aligned.Ints = make([]int64, column.Length)
	for row := range column.Length {
		if value := column.Get(row); !value.IsNull() {
			var isExact bool
			if aligned.Ints[row], isExact = value.Numeric().ToFixed(aligned.Scale); !isExact || value.Numeric().IsNaN() {
				return column
			}
		}
	}
	return aligned
}

// CompareRows orders rows a and b of flat columns.
func CompareRows(columns []*vector.Vector, keys []plan.SortKey, a, b int) int {
	for i, key := range keys {
		if column := columns[i]; column.Nulls == nil && len(column.Ints) > 0 {
			if inversion := int64(getInversion(key)); column.Ints[a] != column.Ints[b] {
				return cmp.Compare(column.Ints[a]^inversion, column.Ints[b]^inversion)
			}
		} else if order := key.Compare(columns[i].Get(a), columns[i].Get(b)); order != 0 {
			return order
		}
	}
	return 0
}

func (s *sorter) sortByComparison(entries []entry, keyIndex int) {
	slices.SortStableFunc(entries, types.MeterComparisons(s.meter, func(a, b entry) int {
		return CompareRows(s.columns[keyIndex:], s.keys[keyIndex:], int(a.row), int(b.row))
	}))
}

// sortByKey sorts entries that are equal in the keys before keyIndex.
func (s *sorter) sortByKey(entries []entry, keyIndex int) {
	if len(entries) < 2 || keyIndex == len(s.keys) {
		return
	}
	column := s.columns[keyIndex]
	if len(entries) <= maxInsertionSortLength || column.Storage() == vector.StorageDatums {
		s.sortByComparison(entries, keyIndex)
		return
	}
	if column.Nulls != nil {
		var nulls []entry
		entries, nulls = s.separateNulls(entries, column.Nulls, s.keys[keyIndex].NullsFirst)
		s.sortByKey(nulls, keyIndex+1)
	}
	s.sortByPrefix(entries, keyIndex, 0)
}

// separateNulls partitions entries stably.
func (s *sorter) separateNulls(entries []entry, isNull []bool, nullsFirst bool) (values, nulls []entry) {
	first, second := entries[:0], s.scratch[:0]
	for _, e := range entries {
		if isNull[e.row] == nullsFirst {
			first = append(first, e)
		} else {
			second = append(second, e)
		}
	}
	copy(entries[len(first):], second)
	if nullsFirst {
		return entries[len(first):], first
	}
	return first, entries[len(first):]
}

// sortByPrefix sorts values that are not NULL. Strings are equal before offset.
func (s *sorter) sortByPrefix(entries []entry, keyIndex, offset int) {
	if s.meter.Add(len(entries)) != nil {
		return
	}
	column := s.columns[keyIndex]
	inversion, storage := getInversion(s.keys[keyIndex]), column.Storage()
	for i := range entries {
		entries[i].prefix = getPrefix(column, storage, entries[i].row, offset) ^ inversion
	}
	s.sortEntries(entries)
	for len(entries) > 0 {
		runLength := 1
		for runLength < len(entries) && entries[runLength].prefix == entries[0].prefix {
			runLength++
		}
		run := entries[:runLength]
		entries = entries[runLength:]
		switch {
		case runLength == 1:
		case storage != vector.StorageStrings || byte(run[0].prefix^inversion) <= prefixLength:
			s.sortByKey(run, keyIndex+1)
		case offset < maxStringOffset:
			s.sortByPrefix(run, keyIndex, offset+prefixLength)
		default:
			s.sortByComparison(run, keyIndex)
		}
	}
}

// getInversion returns the mask whose XOR with prefixes makes them ascend in the order of key.
func getInversion(key plan.SortKey) uint64 {
	if key.IsDescending {
		return math.MaxUint64
	}
	return 0
}

func getPrefix(column *vector.Vector, storage vector.Storage, row uint32, offset int) uint64 {
	const signBit = 1 << 63
	switch storage {
	case vector.StorageInts:
		return uint64(column.Ints[row]) ^ signBit
	case vector.StorageFloats:
		bits := math.Float64bits(types.NewFloat(column.Floats[row]).Normalize().Float())
		return bits ^ (uint64(int64(bits)>>63) | signBit)
	default:
		var prefix [8]byte
		rest := column.Strings[row][offset:]
		copy(prefix[:prefixLength], rest)
		prefix[prefixLength] = byte(min(len(rest), prefixLength+1))
		return binary.BigEndian.Uint64(prefix[:])
	}
}

// sortEntries sorts stably by prefix. The radix sort skips the bytes that all prefixes share.
func (s *sorter) sortEntries(entries []entry) {
	if len(entries) < minRadixSortLength {
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.prefix, b.prefix) })
		return
	}
	var differingBits uint64
	for _, e := range entries {
		differingBits |= e.prefix ^ entries[0].prefix
	}
	source, target := entries, s.scratch[:len(entries)]
	for shift := uint(0); shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var offsets [256]int
		for _, e := range source {
			offsets[byte(e.prefix>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for _, e := range source {
			offset := &offsets[byte(e.prefix>>shift)]
			target[*offset] = e
			*offset++
		}
		source, target = target, source
	}
	copy(entries, source)
}

// SortByBucket is a stable counting sort of the indexes of buckets, in the capacity
// of buffer. It fills offsets, which is zeroed and has one element more than there
// are buckets, so that bucket i is at [offsets[i], offsets[i+1]) in the result.
func SortByBucket[T uint8 | uint32](buffer, offsets []uint32, buckets []T) []uint32 {
	for _, bucket := range buckets {
		offsets[bucket]++
	}
	for i := 1; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	sorted := vector.ResizeSlice(buffer, len(buckets))
	for index := len(buckets) - 1; index >= 0; index-- {
		offset := &offsets[buckets[index]]
		*offset--
		sorted[*offset] = uint32(index)
	}
	return sorted
}
