package aggregate

import (
	"math"
	"slices"

	"tessel/internal/exec/rowsort"
	"tessel/internal/plan"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// minChunkLength is the number of rows up to which a chunk of an orderedSet receives further batches.
const minChunkLength = vector.BatchSize / 4

// orderedSet retains the values of all groups, and finds the value at a position in the order of one
// group: numbers by selection, in linear time, and other values by sorting.
type orderedSet struct {
	orderBy []plan.SortKey
	// columnTypes has the type of the values, and then that of the sort keys unless the values are their own keys.
	columnTypes []types.Type
	groupCount  int
	// chunks avoids the copies that one growing vector would need.
	chunks []orderedChunk
	// memorySize includes what arrangeRows will allocate.
	memorySize int64

	// offsets is empty until a value is read. A group is then the range [offsets[group], offsets[group+1]) of
	// the first column of arranged if hasNumbers, and otherwise of sortedRows, which indexes arranged.
	offsets, sortedRows []uint32
	arranged            vector.Batch
	hasNumbers          bool
	// After an error of meter, getValue returns arbitrary values.
	meter *types.WorkMeter
}

type orderedChunk struct {
	rows *vector.Batch
	// groups has the group of each row, or one element if all rows have the same.
	groups []uint32
}

func (s *orderedSet) resize(groupCount int) {
	if s.groupCount, s.offsets = groupCount, s.offsets[:0]; groupCount == 0 {
		s.chunks, s.memorySize = s.chunks[:0], 0
	}
}

// add copies the flat columns, which have no NULL. Row i belongs to groups[i].
func (s *orderedSet) add(groups []uint32, columns []*vector.Vector) {
	added := vector.Batch{Columns: columns[:len(s.columnTypes)], RowCount: len(groups)}
	chunk := s.getOpenChunk()
	if minimum, maximum := vector.FindBounds(groups); minimum == maximum && chunk.rows.RowCount == 0 && len(groups) >= minChunkLength {
		groups = groups[:1]
	}
	chunk.rows.Append(&added)
	chunk.groups, s.offsets = append(chunk.groups, groups...), s.offsets[:0]
	s.memorySize += added.MemorySize() + 8*int64(added.RowCount)
}

// getOpenChunk returns a last chunk of fewer than minChunkLength rows. It reuses the memory of removed chunks.
func (s *orderedSet) getOpenChunk() *orderedChunk {
	count := len(s.chunks)
	if count > 0 && s.chunks[count-1].rows.RowCount < minChunkLength {
		return &s.chunks[count-1]
	}
	s.chunks = vector.ResizeSlice(s.chunks, count+1)
	chunk := &s.chunks[count]
	if chunk.groups = chunk.groups[:0]; chunk.rows == nil {
		chunk.rows = new(vector.Batch)
	}
	chunk.rows.ResetTypes(s.columnTypes)
	return chunk
}

func (s *orderedSet) getValue(group, position int) types.Datum {
	if len(s.offsets) == 0 {
		s.arrangeRows()
	}
	values, start, end := s.arranged.Columns[0], int(s.offsets[group]), int(s.offsets[group+1])
	if !s.hasNumbers {
		return values.Get(int(s.sortedRows[start+position]))
	}
	if s.orderBy[0].IsDescending {
		position = end - start - 1 - position
	}
	if values.Storage() == vector.StorageFloats {
		return types.NewFloat(rowsort.SelectElement(values.Floats[start:end], position))
	}
	selected := vector.Vector{Type: values.Type, Scale: values.Scale, Ints: []int64{rowsort.SelectElement(values.Ints[start:end], position)}}
	return selected.Get(0)
}

func (s *orderedSet) arrangeRows() {
	scale := s.chunks[0].rows.Columns[0].Scale
	s.hasNumbers = !slices.ContainsFunc(s.chunks, func(chunk orderedChunk) bool {
		values := chunk.rows.Columns[0]
		return len(values.Ints)+len(values.Floats) == 0 || values.Scale != scale || slices.ContainsFunc(values.Floats, math.IsNaN)
	})
	s.offsets = extend(s.offsets, s.groupCount+1, 0)
	if s.arranged.ResetTypes(s.columnTypes); s.hasNumbers {
		s.arranged.Columns[0].Scale = scale
		s.groupNumbers(s.arranged.Columns[0])
	} else {
		s.sortRows()
	}
}

// groupNumbers fills offsets, and values by a counting sort on the group.
func (s *orderedSet) groupNumbers(values *vector.Vector) {
	for _, chunk := range s.chunks {
		rowsPerElement := uint32(chunk.rows.RowCount / len(chunk.groups))
		for _, group := range chunk.groups {
			s.offsets[group] += rowsPerElement
		}
	}
	for group := range s.groupCount {
		s.offsets[group+1] += s.offsets[group]
	}
	values.Resize(int(s.offsets[s.groupCount]))
	for _, chunk := range s.chunks {
		if source := chunk.rows.Columns[0]; len(source.Ints) > 0 {
			prependToGroups(values.Ints, s.offsets, source.Ints, chunk.groups)
		} else {
			prependToGroups(values.Floats, s.offsets, source.Floats, chunk.groups)
		}
	}
}

// prependToGroups writes each value of a chunk to target before the offset of its group, and decrements that offset.
func prependToGroups[T any](target []T, offsets []uint32, values []T, groups []uint32) {
	if len(groups) == 1 {
		offsets[groups[0]] -= uint32(len(values))
		copy(target[offsets[groups[0]]:], values)
		return
	}
	for row, group := range groups {
		offsets[group]--
		target[offsets[group]] = values[row]
	}
}

func (s *orderedSet) sortRows() {
	var groups []uint32
	for _, chunk := range s.chunks {
		s.arranged.Append(chunk.rows)
		for groups = append(groups, chunk.groups...); len(groups) < s.arranged.RowCount; {
			groups = append(groups, chunk.groups[0])
		}
	}
	s.sortedRows = rowsort.SortByBucket(s.sortedRows, s.offsets, groups)
	for group := range s.groupCount {
		if rowsort.SortRows(s.sortedRows[s.offsets[group]:s.offsets[group+1]], s.arranged.Columns[len(s.columnTypes)-1:], s.orderBy, s.meter) != nil {
			return
		}
	}
}
