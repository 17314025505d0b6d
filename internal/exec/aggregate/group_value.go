package aggregate

import (
	"tessel/internal/types"
	"tessel/internal/vector"
)

// groupValue keeps the first value of each group, without comparing the others.
type groupValue struct {
	withoutInts
	// references has 1 plus the row of values of each group, or 0.
	references []uint32
	values     *vector.Vector
	valuesSize int64
	newRows    []uint32
}

func (a *groupValue) resize(groupCount int) {
	if a.references = extend(a.references, groupCount, 0); groupCount == 0 {
		a.values.Reset(a.values.Type)
		a.valuesSize = 0
	}
}

func (a *groupValue) add(groups []uint32, inputs []*vector.Vector, _ []int64) error {
	start := a.values.Length
	a.newRows = a.newRows[:0]
	for row, group := range groups {
		if a.references[group] == 0 {
			a.newRows = append(a.newRows, uint32(row))
			a.references[group] = uint32(start + len(a.newRows))
		}
	}
	if len(a.newRows) > 0 {
		a.values.AppendRows(inputs[0], a.newRows)
		added := a.values.Slice(start, a.values.Length)
		a.valuesSize += added.MemorySize()
	}
	return nil
}

func (a *groupValue) getResult(group int, _ int64) (types.Datum, error) {
	return a.values.Get(int(a.references[group] - 1)), nil
}

func (a *groupValue) getMemorySize() int64 { return a.valuesSize + 4*int64(cap(a.references)) }
