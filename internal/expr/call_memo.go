package expr

import (
	"slices"

	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	memoSlotBitCount = 11
	memoSlotCount    = 1 << memoSlotBitCount
	// memoWindowSize covers the dates of 11 years on either side of the first one.
	memoWindowSize = 8192
	// minMemoizedRowCount is the batch size that justifies allocating a memo.
	minMemoizedRowCount = 256
	// maxDeduplicatedCount is the number of results up to which equal ones share a code, as the months of many dates do.
	maxDeduplicatedCount = 32
)

// callMemo remembers the results of a call without a kernel whose only varying
// argument is of ClassInt. Dates and small integers repeat often.
type callMemo struct {
	// slots is direct-mapped by a hash of the argument, as truncated timestamps share their low bits. A code is an index into results, or 0 if unused.
	slots [memoSlotCount]struct {
		argument int64
		code     uint32
	}
	// windowCodes replaces slots for the arguments from windowStart on, for a SIMD look-up. The last element stays 0.
	windowStart int64
	windowCodes [memoWindowSize + 1]uint32
	// results starts with NULL.
	results vector.Vector
	// firstResults has up to maxDeduplicatedCount of the results after that NULL.
	firstResults []types.Datum
	// rowCount is the number of rows that have used the memo, and missCount that of the evaluations.
	rowCount, missCount int
	// dictionary is nil, or an immutable copy of results.
	dictionary *vector.Vector
	codes      []uint32
	output     vector.Vector
}

// isIneffective reports whether the memo is full although most rows have missed it.
func (m *callMemo) isIneffective() bool {
	return m.missCount > 2*memoSlotCount && 8*m.missCount > 7*m.rowCount
}

// findMemoizedArgument returns the index of the argument that a callMemo of e needs, or -1.
func findMemoizedArgument(e *Expr) int {
	isVarying := func(argument *Expr) bool { return !argument.IsRowIndependent() }
	index := slices.IndexFunc(e.Arguments, isVarying)
	if index < 0 || e.Arguments[index].Type.Class() != types.ClassInt || slices.ContainsFunc(e.Arguments[index+1:], isVarying) ||
		!e.isStrict() || e.IsVolatile() || !e.IsSerializable() {
		return -1
	}
	return index
}

// evaluateMemoized computes the call from n.values, once per distinct argument.
func (n *callNode) evaluateMemoized(index int) (*vector.Vector, error) {
	if n.memo == nil || n.memo.results.Length > 2*memoSlotCount {
		n.memo, n.meter.size = &callMemo{results: vector.Vector{Type: n.call.Expr.Type}}, 0
		n.memo.results.AppendDatum(types.Null)
	}
	m, arguments := n.memo, n.values[index].Flatten(&n.flattened[index])
	oldResultCount := m.results.Length
	m.rowCount += arguments.Length
	if oldResultCount == 1 {
		m.windowStart = arguments.Ints[0] - memoWindowSize/2
	}
	if m.codes = vector.ResizeSlice(m.codes, arguments.Length); !m.findWindowCodes(arguments) {
		if err := n.computeCodes(arguments); err != nil {
			return nil, err
		}
	}
	if m.results.Length > oldResultCount {
		m.dictionary = nil
		n.result.AppendRows(&m.results, m.codes)
		return &n.result, nil
	}
	// The results have stopped changing, so consumers can reuse their work on them too.
	if m.dictionary == nil {
		m.dictionary = m.results.Clone()
	}
	m.output = vector.Vector{Type: m.results.Type, Length: len(m.codes), Codes: m.codes, Dictionary: m.dictionary}
	return &m.output, nil
}

// findWindowCodes sets codes, and reports whether the window has a result for every argument.
func (m *callMemo) findWindowCodes(arguments *vector.Vector) bool {
	if arguments.Nulls != nil {
		return false
	}
	simd.ComputeOffsets(m.codes, arguments.Ints, m.windowStart, memoWindowSize)
	simd.GatherCodes(m.codes, m.windowCodes[:], m.codes, 0)
	minCode, _ := simd.FindCodeBounds(m.codes)
	return minCode != 0
}

// locateCode returns the address of the code of argument, which is 0 if the memo has no result for it.
func (m *callMemo) locateCode(argument int64) *uint32 {
	if offset := uint64(argument - m.windowStart); offset < memoWindowSize {
		return &m.windowCodes[offset]
	}
	slot := &m.slots[hashInt(argument, memoSlotBitCount)]
	if slot.argument != argument {
		slot.argument, slot.code = argument, 0
	}
	return &slot.code
}

// addResult returns the code of value, which is never 0.
func (m *callMemo) addResult(value types.Datum) uint32 {
	if m.missCount++; len(m.firstResults) < maxDeduplicatedCount {
		if index := slices.Index(m.firstResults, value); index >= 0 {
			return uint32(index + 1)
		}
		m.firstResults = append(m.firstResults, value)
	}
	m.results.AppendDatum(value)
	return uint32(m.results.Length - 1)
}

// computeCodes sets the memo's codes, and evaluates the call for the arguments that it lacks.
func (n *callNode) computeCodes(arguments *vector.Vector) error {
	m := n.memo
	for row, argument := range arguments.Ints {
		if arguments.Nulls != nil && arguments.Nulls[row] {
			m.codes[row] = 0
			continue
		}
		code := m.locateCode(argument)
		if *code == 0 {
			value, err := n.evaluateRow(row)
			if err != nil {
				return err
			}
			*code = m.addResult(value)
		}
		m.codes[row] = *code
	}
	return nil
}
