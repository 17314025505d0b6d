package scan

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/segment"
	"tessel/internal/types"
)

// A cached result has at most one group for each minRowsPerGroup rows.
const minRowsPerGroup = 16

// ResultRecorder is the part of a scanner's consumer that exchanges partial results, as exec.Worker does.
type ResultRecorder interface {
	BeginResult(maxGroupCount int)
	EndResult() (result []byte, isRecorded bool, err error)
	AddResult(result []byte) error
}

// resultIdentity is what the cached results of a scan depend on, apart from their layers.
//
// A comparison that all rows of a layer satisfy is not a part of that layer's key, so a moving bound finds the results of
// earlier ones. Recording costs time and memory, so it is done for the first scan of a shape, and then for values that recur.
type resultIdentity struct {
	once       sync.Once
	isReusable bool
	// key covers everything but the operands of comparisons.
	key      segment.ResultKey
	mayRecur bool
	// operands has an element for each predicate. It is the zero value unless that is a comparison.
	operands []comparisonOperand
	// isTooLarge is set once a result has had too many groups.
	isTooLarge atomic.Bool
}

type comparisonOperand struct {
	key      segment.ResultKey
	mayRecur bool
}

// hashParts is unambiguous about the bounds of parts.
func hashParts(parts ...[]byte) (key segment.ResultKey) {
	hash := sha256.New()
	for _, part := range parts {
		hash.Write(binary.AppendUvarint(nil, uint64(len(part))))
		hash.Write(part)
	}
	hash.Sum(key[:0])
	return key
}

// initialize takes the predicates of any scanner of s.
func (r *resultIdentity) initialize(s *Scan, predicates []*predicate) {
	shape, bindings, isReusable := s.options.IdentifyResult()
	if !isReusable {
		return
	}
	filterShape, allBindings := []any{s.ordinals}, [][]byte{nil, bindings}
	for _, p := range predicates {
		if p.form == formCompare {
			filterShape = append(filterShape, [2]int{p.columns[0], int(p.comparison)})
			continue
		}
		if bindings, isReusable = s.options.Environment.EncodeBindings(p.expression); !isReusable {
			return
		}
		filterShape, allBindings = append(filterShape, p.expression), append(allBindings, bindings)
	}
	encodedFilter, err := cbor.Marshal(filterShape)
	if err != nil {
		return
	}
	shapeKey, segments := hashParts(shape, encodedFilter), s.options.Segments
	isNewShape := !segments.MarkQuerySeen(shapeKey)
	allBindings[0] = shapeKey[:]
	r.isReusable, r.key, r.operands = true, hashParts(allBindings...), make([]comparisonOperand, len(predicates))
	r.mayRecur = segments.MarkQuerySeen(r.key) || isNewShape
	for i, p := range predicates {
		if p.form == formCompare {
			key := hashParts(shapeKey[:], []byte{byte(i)}, types.AppendDatum(nil, p.operand))
			r.operands[i] = comparisonOperand{key, segments.MarkQuerySeen(key) || isNewShape}
		}
	}
}

// makeKey returns the key of the result of the reader's current layer. isComplete is that of Reader.AppendVisibleRows.
func (r *resultIdentity) makeKey(b *blockScanner) (key segment.ResultKey, mayRecur, isComplete bool) {
	b.keyBuffer, isComplete = b.reader.AppendVisibleRows(append(b.keyBuffer[:0], r.key[:]...))
	mayRecur = r.mayRecur
	for i, p := range b.predicates {
		if p.form == formCompare && !b.reader.HoldsForLayer(p.columns[0], p.comparison, p.operand) {
			b.keyBuffer, mayRecur = append(b.keyBuffer, r.operands[i].key[:]...), mayRecur && r.operands[i].mayRecur
		}
	}
	return sha256.Sum256(b.keyBuffer), mayRecur, isComplete
}

// runLayerWithCache is runLayer, except that it passes a cached result to Scanner.Recorder instead of the rows, if there is one.
func (s *Scanner) runLayerWithCache(morsel *Morsel, consume Consumer) error {
	identity, reader := s.scan.identity, s.blocks.reader
	if identity == nil || !reader.IsLayerLarge() {
		return s.runLayer(morsel, consume)
	}
	identity.once.Do(func() { identity.initialize(s.scan, s.blocks.predicates) })
	if !identity.isReusable {
		return s.runLayer(morsel, consume)
	}
	key, mayRecur, isComplete := identity.makeKey(s.blocks)
	if result, isFound := reader.FindResult(key); isFound {
		s.hasFoundResult = true
		return s.Recorder.AddResult(result)
	}
	// The bound of a key range may move too, and more rows may be overridden by the next scan.
	if !mayRecur || identity.isTooLarge.Load() || !isComplete && !reader.MarkLayerSeen(key) || !reader.CanStoreResults() {
		return s.runLayer(morsel, consume)
	}
	s.Recorder.BeginResult(1 + reader.CountLayerRows()/minRowsPerGroup)
	if err := s.runLayer(morsel, consume); err != nil {
		return err
	}
	result, isRecorded, err := s.Recorder.EndResult()
	if err == nil && isRecorded {
		reader.StoreResult(key, result)
	} else if !reader.IsInDelta() {
		identity.isTooLarge.Store(true)
	}
	return err
}
