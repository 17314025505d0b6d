package segment

import (
	"math"
	"slices"
	"strings"

	"tessel/internal/expr"
	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// FilterCompare deselects the rows for which "column comparison operand" is not
// true. It returns false, and changes nothing, if the column's encoding cannot
// evaluate that. operand must have the column's storage class.
func (r *Reader) FilterCompare(column int, comparison expr.Comparison, operand types.Datum) (isApplied bool) {
	c, b := r.getBlock(column)
	low, high, isComplement, isComparable := c.encodeComparison(b.minimum, comparison, operand)
	if !isComparable {
		return false
	}
	r.filterRange(column, low, high, isComplement)
	return r.FilterNull(column, false)
}

// encodeComparison returns the range of the packed integers that satisfy a comparison, or with isComplement that do not. minimum is the lowest among the rows.
func (c *column) encodeComparison(minimum int64, comparison expr.Comparison, operand types.Datum) (low, high int64, isComplement, isComparable bool) {
	low, high, isComparable = c.encodeOperand(minimum, comparison, operand)
	// <, > and <> are the complements of >=, <= and =.
	if isComplement = comparison&expr.Equal == 0; isComplement {
		comparison = comparison.Negate()
	}
	if comparison&expr.Less != 0 {
		low = math.MinInt64
	}
	if comparison&expr.Greater != 0 {
		high = math.MaxInt64
	}
	return low, high, isComplement, isComparable
}

// FilterCompareBytes is FilterCompare for the strings and numerics that a column stores as bytes. It
// compares them one at a time, so it belongs after other filters.
func (r *Reader) FilterCompareBytes(column int, comparison expr.Comparison, operand types.Datum) (isApplied bool) {
	c, b := r.current.columns[column], &r.current.columns[column].blocks[r.blockIndex]
	isNumeric := c.valueType.Class() == types.ClassNumeric
	if operand.IsNull() || c.encoding != encodingString && (c.encoding != encodingDatum || !isNumeric) {
		return false
	}
	r.FilterNull(column, false)
	c, isLoaded := r.loadBlock(column)
	if !isLoaded {
		return true
	}
	d := &r.decoder
	d.locateBytes(c, b, r.selection)
	clear(r.selection)
	number, text := operand.Numeric(), operand.Text()
	if isNumeric && len(d.rows) > 0 && !number.IsNaN() {
		// Values of one scale compare fastest, and most columns have one.
		number = number.Round(max(number.Scale(), decodeDatum(d.getBytes(c, b, 0)).Numeric().Scale()))
	}
	for i, row := range d.rows {
		var order int
		if data := d.getBytes(c, b, i); isNumeric {
			order = decodeDatum(data).Numeric().Compare(number)
		} else {
			order = strings.Compare(viewString(data), text)
		}
		r.selection.AddIf(int(row), comparison.Holds(order))
	}
	return true
}

// encodeOperand returns the range of packed integers that stand for operand of comparison.
func (c *column) encodeOperand(minimum int64, comparison expr.Comparison, operand types.Datum) (low, high int64, isComparable bool) {
	switch {
	case operand.IsNull():
		return 0, 0, false
	case c.encoding == encodingFloat:
		value := operand.Float()
		if low, high = encodeFloat(value), encodeFloat(value); value == 0 {
			low, high = encodeFloat(math.Copysign(0, -1)), encodeFloat(0)
		}
		return low, high, !math.IsNaN(value) && minimum >= encodeFloat(math.Inf(-1))
	case c.encoding == encodingInteger && c.valueType.Class() == types.ClassNumeric:
		coefficient, isComparable := expr.RoundOperand(comparison, operand.Numeric(), c.scale)
		return coefficient, coefficient, isComparable
	}
	return operand.Int(), operand.Int(), c.encoding == encodingInteger
}

// filterRange reads the block's data only if its bounds do not decide for all rows.
func (r *Reader) filterRange(column int, low, high int64, isComplement bool) {
	_, b := r.getBlock(column)
	low, high = max(low, b.minimum), min(high, b.maximum)
	if isWhole := low == b.minimum && high == b.maximum; isWhole || low > high {
		if isWhole == isComplement {
			r.selection = r.selection[:0]
		}
		return
	}
	if c, isLoaded := r.loadBlock(column); isLoaded {
		c.getPacked(b).FilterRange(r.selection, kernel.Range{Low: uint64(low - b.minimum), High: uint64(high - b.minimum), IsComplement: isComplement})
	}
}

// FilterBlock deselects all rows if mayMatch is false for the bounds of the current block of an integer column.
func (r *Reader) FilterBlock(column int, mayMatch func(minimum, maximum int64) bool) {
	if c, b := r.getBlock(column); c.encoding == encodingInteger && !mayMatch(b.minimum, b.maximum) {
		r.selection = r.selection[:0]
	}
}

// FilterNull keeps the rows in which column is NULL if isNull is set, and
// otherwise the others. It returns false for a column with a dictionary.
func (r *Reader) FilterNull(column int, isNull bool) (isApplied bool) {
	switch c, b := r.getBlock(column); {
	case c.encoding == encodingDictionary:
		return false
	case b.hasNulls:
		if c, isLoaded := r.loadBlock(column); isLoaded {
			c.getNulls(b).FilterRange(r.selection, kernel.Range{IsComplement: isNull})
		}
	case isNull:
		r.selection = r.selection[:0]
	}
	return true
}

// HasNulls reports whether the current block has a NULL in column, which has no dictionary.
func (r *Reader) HasNulls(column int) bool {
	_, b := r.getBlock(column)
	return b.hasNulls
}

// GetDictionary returns the dictionary of column in the current block, or nil if it has none.
func (r *Reader) GetDictionary(column int) *vector.Vector {
	c, b := r.getBlock(column)
	if c.dictionary == nil {
		return nil
	}
	return r.dictionaries[column].getValues(c.dictionary, b.maximum)
}

// CodeSet is a set of codes of one dictionary.
type CodeSet struct {
	isMember []bool
	// If isRange is set, the set is the codes from low to high, or their complement.
	isRange, isComplement bool
	low, high             int64
	// Otherwise, if there are at most maxExcludedRunCount runs of codes that are not in the set, excludedRuns has the first and last of each.
	excludedRuns [][2]int64
}

// maxExcludedRunCount is the number of range filters that cost about as much as looking up each code.
const maxExcludedRunCount = 8

// NewCodeSet returns the set of codes, of a dictionary with entryCount entries.
func NewCodeSet(entryCount int, codes []uint32) *CodeSet {
	set := &CodeSet{isMember: make([]bool, entryCount)}
	for _, code := range codes {
		set.isMember[code] = true
	}
	// The range is the second run of equal elements, if there are at most three runs.
	var runStarts []int64
	for code := 1; code < entryCount; code++ {
		if set.isMember[code] != set.isMember[code-1] {
			runStarts = append(runStarts, int64(code))
		}
	}
	runStarts = append(runStarts, int64(entryCount), int64(entryCount))
	set.isRange, set.isComplement = len(runStarts) <= 4, set.isMember[0]
	set.low, set.high = runStarts[0], runStarts[1]-1
	if runStarts = slices.Compact(runStarts); !set.isMember[0] {
		runStarts = slices.Insert(runStarts, 0, 0)
	}
	for i := 0; i+1 < len(runStarts) && len(runStarts) <= 2*maxExcludedRunCount+1; i += 2 {
		set.excludedRuns = append(set.excludedRuns, [2]int64{runStarts[i], runStarts[i+1] - 1})
	}
	return set
}

// FilterCodes deselects the rows whose code in column is not in set, which was
// built for the result of GetDictionary.
func (r *Reader) FilterCodes(column int, set *CodeSet) {
	if set.isRange {
		r.filterRange(column, set.low, set.high, set.isComplement)
		return
	}
	if len(set.excludedRuns) > 0 {
		for _, run := range set.excludedRuns {
			r.filterRange(column, run[0], run[1], true)
		}
		return
	}
	if c, isLoaded := r.loadBlock(column); isLoaded {
		b := &c.blocks[r.blockIndex]
		c.getPacked(b).FilterSet(r.selection, set.isMember[b.minimum:])
	}
}

// GetSelection returns the selected rows of the current block, until the next filter. Trailing empty words may be missing.
func (r *Reader) GetSelection() kernel.Selection { return r.selection }

// SetSelection restores a copy of a subset of an earlier selection of the current block.
func (r *Reader) SetSelection(selection kernel.Selection) {
	r.selection = append(r.selection[:0], selection...)
}

// KeepRows narrows the selection to the given ascending indexes into the selected rows.
func (r *Reader) KeepRows(indexes []uint32) {
	r.selection.Keep(indexes)
}
