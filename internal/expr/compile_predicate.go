package expr

import (
	"slices"

	simd "tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// predicate returns the batch indexes of the input rows for which it is true.
// The result is never nil, and may overwrite in.rows if that is its own previous result.
type predicate interface {
	selectRows(in input) ([]uint32, error)
}

func (c compiler) compilePredicate(e *Expr) predicate {
	if e.Kind == KindCompare && e.Arguments[0].Kind == KindColumn && e.Arguments[1].IsRowIndependent() {
		if class := e.Arguments[0].Type.Class(); class == e.Arguments[1].Type.Class() && (class == types.ClassInt || class == types.ClassNumeric) {
			return &comparePredicate{
				valuePredicate: valuePredicate{values: c.compile(e)},
				column:         columnNode{index: e.Arguments[0].Index}, comparison: e.Comparison, constant: c.compile(e.Arguments[1]),
			}
		}
	}
	if e.Kind != KindAnd {
		return &valuePredicate{values: c.compile(e)}
	}
	conjuncts := make(conjunction, len(e.Arguments))
	for i, argument := range e.Arguments {
		conjuncts[i] = c.compilePredicate(argument)
	}
	return conjuncts
}

// conjunction passes the rows that each conjunct selects to the next one.
type conjunction []predicate

func (c conjunction) selectRows(in input) (_ []uint32, err error) {
	for _, conjunct := range c {
		if in.rows, err = conjunct.selectRows(in); err != nil || len(in.rows) == 0 {
			break
		}
	}
	return in.rows, err
}

// valuePredicate selects the rows for which a boolean node is true.
type valuePredicate struct {
	values    node
	flattened vector.Vector
	positions []uint32
	selected  []uint32
	// entryResults and rowResults are 1 for each true dictionary entry and row.
	entryResults, rowResults []uint32
}

func (p *valuePredicate) selectRows(in input) ([]uint32, error) {
	values, err := p.values.evaluate(in)
	if err != nil {
		return nil, err
	}
	if values.Dictionary != nil && values.Dictionary.Length <= values.Length {
		p.findTrueCodes(values)
	} else {
		p.findTrueValues(values.Flatten(&p.flattened))
	}
	return p.convertPositions(in), nil
}

// convertPositions returns the batch indexes of the input rows at positions.
func (p *valuePredicate) convertPositions(in input) []uint32 {
	if in.rows == nil || len(p.positions) == 0 {
		return p.positions
	}
	p.selected = vector.ResizeSlice(p.selected, len(p.positions))
	simd.GatherCodes(p.selected, in.rows, p.positions, 0)
	return p.selected
}

func (p *valuePredicate) findTrueCodes(values *vector.Vector) {
	dictionary := values.Dictionary
	p.entryResults, p.rowResults = vector.ResizeSlice(p.entryResults, dictionary.Length), vector.ResizeSlice(p.rowResults, values.Length)
	for i, value := range dictionary.Ints {
		p.entryResults[i] = uint32(value & toInt(dictionary.Nulls == nil || !dictionary.Nulls[i]))
	}
	simd.GatherCodes(p.rowResults, p.entryResults, values.Codes, 0)
	p.positions = simd.SelectNotEqual(vector.ResizeSlice(p.positions, values.Length), p.rowResults, 0)
}

func (p *valuePredicate) findTrueValues(values *vector.Vector) {
	positions := vector.ResizeSlice(p.positions, values.Length)
	if values.Nulls == nil {
		p.positions = simd.SelectInRange(positions, values.Ints, 1, 1)
		return
	}
	// Every index is stored and only the count depends on the value, so no branch is mispredicted.
	count := 0
	for i, value := range values.Ints {
		positions[count] = uint32(i)
		count += int(value & toInt(!values.Nulls[i]))
	}
	p.positions = positions[:count]
}

// valueSet is the row-independent right side of IN, = ANY or <> ALL.
type valueSet struct {
	// Only the set for the class of the operand is filled.
	ints    hashSet[int64]
	strings hashSet[string]
	datums  hashSet[types.Datum]
	// intFilter is a Bloom filter of ints, with one hash function.
	intFilter [1 << intFilterBitCount / 64]uint64
	hasNull   bool
	// isNegated is true for <> ALL.
	isNegated bool
}

const intFilterBitCount = 15

// hashInt returns a hash of bitCount bits.
func hashInt(value int64, bitCount uint) uint64 {
	return uint64(value) * 0x9E3779B97F4A7C15 >> (64 - bitCount)
}

func locateFilterBit(value int64) (index, bit uint64) {
	position := hashInt(value, intFilterBitCount)
	return position / 64, 1 << (position % 64)
}

// hashSet searches linearly while it is small.
type hashSet[T comparable] struct {
	prefix  []T
	members map[T]struct{}
}

const maxLinearSearchLength = 8

func (s *hashSet[T]) add(value T) {
	if s.members == nil {
		s.members = map[T]struct{}{}
	}
	if s.members[value] = struct{}{}; len(s.prefix) <= maxLinearSearchLength {
		s.prefix = append(s.prefix, value)
	}
}

func (s *hashSet[T]) contains(value T) bool {
	if len(s.prefix) <= maxLinearSearchLength {
		return slices.Contains(s.prefix, value)
	}
	_, isMember := s.members[value]
	return isMember
}

// buildValueSet returns false if e is no membership test, or if the general path
// must define the result: for an error, a NULL array or an empty array.
func buildValueSet(e *Expr, environment *Environment) (*valueSet, bool) {
	isNegated := e.Kind == KindAll && e.Comparison == NotEqual
	if isAny := e.Kind == KindAny && e.Comparison == Equal; e.Kind != KindIn && !isAny && !isNegated {
		return nil, false
	}
	set := &valueSet{isNegated: isNegated}
	var elements []types.Datum
	for _, argument := range e.Arguments[1:] {
		if !argument.IsRowIndependent() {
			return nil, false
		}
		value, err := argument.Evaluate(environment, nil)
		if err != nil {
			return nil, false
		}
		if elements = append(elements, value); e.Kind != KindIn {
			elements = value.Elements()
		}
	}
	for _, element := range elements {
		switch class := e.Arguments[0].Type.Class(); {
		case element.IsNull():
			set.hasNull = true
		case class == types.ClassInt:
			set.ints.add(element.Int())
			index, bit := locateFilterBit(element.Int())
			set.intFilter[index] |= bit
		case class == types.ClassString:
			set.strings.add(element.Text())
		default:
			set.datums.add(element.Normalize())
		}
	}
	return set, len(elements) > 0
}

type membershipNode struct {
	operand     node
	set         *valueSet
	environment *Environment
	flattened   vector.Vector
	result      vector.Vector
}

func (n *membershipNode) evaluate(in input) (*vector.Vector, error) {
	values, err := n.operand.evaluate(in)
	if err != nil {
		return nil, err
	}
	values = values.Flatten(&n.flattened)
	n.result.Reset(types.Bool)
	n.result.Resize(values.Length)
	results := n.result.Ints
	switch values.Type.Class() {
	case types.ClassInt:
		for i, value := range values.Ints {
			index, bit := locateFilterBit(value)
			results[i] = toInt((n.set.intFilter[index]&bit != 0 && n.set.ints.contains(value)) != n.set.isNegated)
		}
	case types.ClassString:
		for i, value := range values.Strings {
			results[i] = toInt(n.set.strings.contains(value) != n.set.isNegated)
		}
	default:
		meter := types.WorkMeter{Monitor: n.environment.Monitor}
		for i := range results {
			value := values.Get(i)
			if err := meter.AddValue(value); err != nil {
				return nil, err
			}
			results[i] = toInt(n.set.datums.contains(value.Normalize()) != n.set.isNegated)
		}
	}
	if n.set.hasNull {
		nulls := n.result.EnsureNulls()
		for i, result := range results {
			nulls[i] = result == toInt(n.set.isNegated)
		}
	}
	if values.Nulls != nil {
		mergeNulls(&n.result, values.Nulls)
	}
	return &n.result, nil
}
