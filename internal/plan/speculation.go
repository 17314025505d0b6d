package plan

// MaxAttemptCount bounds the runs of the input of a Retry.
const MaxAttemptCount = 3

// Speculation holds the parameters of the operators in this file.
type Speculation struct {
	// MaxLookupCount belongs to NewSpeculation.
	MaxLookupCount int64
	// IsStreamed is set by NewFallback.
	IsStreamed bool
	// RowFactor and SurplusRowCount belong to NewRetry.
	RowFactor, SurplusRowCount float64
}

// NewSpeculation returns the rows of speculative, a plan that is fast only if its estimates hold. It withholds them until that has
// ended. If it raises a value error, needs much memory, or its lookup joins read more than maxLookupCount keys and rows,
// the result is that of fallback instead. Both inputs have the same result, and no side effect.
func NewSpeculation(speculative, fallback *Node, maxLookupCount int64) *Node {
	return &Node{
		Kind: KindSpeculation, Types: unifyTypes(speculative, fallback), Inputs: []*Node{speculative, fallback},
		Speculation: &Speculation{MaxLookupCount: maxLookupCount},
	}
}

// NewFallback returns the rows of eager as they arrive, or those of fallback if eager raises a value error before its first row.
// Both inputs have the same result, and no side effect, but eager may also fail for rows that the result does not need.
func NewFallback(eager, fallback *Node) *Node {
	node := NewSpeculation(eager, fallback, 0)
	node.Speculation.IsStreamed = true
	return node
}

// NewRetry runs input, which ends with limit, until it returns limit.Count rows or the LeadingRows node with parameterIndex in it
// has had all its rows. That parameter starts at (Count + Offset) * rowFactor + surplusRowCount, and grows with each run.
// The node must be in the first input of a Speculation, which it abandons if the runs cost too much.
func NewRetry(input *Node, limit Limit, parameterIndex int, rowFactor, surplusRowCount float64) *Node {
	return &Node{
		Kind: KindRetry, Types: input.Types, Inputs: []*Node{input}, Limit: &limit, Index: parameterIndex,
		Speculation: &Speculation{RowFactor: rowFactor, SurplusRowCount: surplusRowCount},
	}
}

// NewLeadingRows returns the rows of input, which is sorted and limited by the parameter of the enclosing Retry with parameterIndex.
// If it reaches that limit, the last row and its peers in peerKeys are left out, because further peers may follow. peerKeys may be nil.
func NewLeadingRows(input *Node, parameterIndex int, peerKeys []SortKey) *Node {
	return &Node{Kind: KindLeadingRows, Types: input.Types, Inputs: []*Node{input}, Index: parameterIndex, SortKeys: peerKeys}
}

// NewCandidateKeys returns the distinct rows of input, which a lookup join then reads. It must be in the first input of a
// Speculation, which it abandons before the first of those reads if they are too many.
// Unless parameterIndex is negative, it sets that parameter to the lowest such number, at which each of its scans may stop.
func NewCandidateKeys(input *Node, parameterIndex int) *Node {
	return &Node{Kind: KindCandidateKeys, Types: input.Types, Inputs: []*Node{input}, Index: parameterIndex}
}
