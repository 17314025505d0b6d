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
	segment.ResultMerger
}

// foundResults collects the cached results of bases that the scanners of a scan have found. The last one to finish passes them on.
type foundResults struct {
	mutex        sync.Mutex
	results      []segment.FoundResult
	sizeBytes    int
	scannerCount int
}

func (f *foundResults) addScanner() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.scannerCount++
}

func (f *foundResults) tryAddResult(result segment.FoundResult, maxBytes int) (isAdded bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isAdded = f.sizeBytes+len(result.Data) <= maxBytes; isAdded {
		f.results, f.sizeBytes = append(f.results, result), f.sizeBytes+len(result.Data)
	}
	return isAdded
}

// removeScanner returns the results so far if no scanner remains.
func (f *foundResults) removeScanner() (results []segment.FoundResult) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.scannerCount--; f.scannerCount == 0 {
		results, f.results = f.results, nil
	}
	return results
}

// Finish may pass cached results to Recorder, also those of other scanners. With Options.IdentifyResult,
// the rows of the covered spans are complete only when each scanner has called it, after its last morsel.
func (s *Scanner) Finish() error {
	if s.found == nil {
		return nil
	}
	return s.scan.options.Segments.AddResults(s.found.removeScanner(), s.Recorder)
}

// resultIdentity is what the cached results of a scan depend on, apart from their layers.
//
// A comparison that all rows of a layer satisfy is not a part of that layer's key, so a moving bound finds the results of
// earlier ones. A bound that cuts the layer is rounded inward: the rows within the rounded bound have a result that nearby bounds
// share, and only the few others are computed.
//
// Recording costs time and memory, so it is done for the first scan of a shape, and then for values that recur.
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

// layerKeys identifies the results of the two parts of a layer.
type layerKeys struct {
	inner, outer segment.ResultKey
	// innerMayRecur and outerMayRecur tell whether the values that each key covers have occurred before, other than rounded ones.
	innerMayRecur, outerMayRecur bool
	// isComplete is that of Reader.AppendVisibleRows.
	isComplete bool
}

// The tags of the parts of a key.
const (
	exactOperandTag byte = iota
	roundedOperandTag
	outerPartTag
)

// makeKeys sets b.rounded for the reader's current layer. It returns false if the bounds show that no row passes the filter.
func (r *resultIdentity) makeKeys(b *blockScanner) (keys layerKeys, hasRows bool) {
	keys.innerMayRecur, keys.outerMayRecur = r.mayRecur, r.mayRecur
	b.keyBuffer, keys.isComplete = b.reader.AppendVisibleRows(append(b.keyBuffer[:0], r.key[:]...))
	b.rounded, b.outerKeyBuffer = b.rounded[:0], append(b.outerKeyBuffer[:0], outerPartTag)
	for i, p := range b.predicates {
		if p.form != formCompare {
			continue
		}
		condition, operand, isRounded := p.getCondition(), &r.operands[i], false
		switch b.reader.CheckLayer(condition) {
		case segment.HoldsForNone:
			return keys, false
		case segment.HoldsForAll:
			continue
		case segment.Undecided:
			condition, isRounded = b.reader.RoundCondition(condition)
		}
		if keys.outerMayRecur = keys.outerMayRecur && operand.mayRecur; isRounded {
			b.keyBuffer = binary.AppendVarint(append(b.keyBuffer, roundedOperandTag, byte(i)), condition.Operand.Int())
			b.rounded, b.outerKeyBuffer = append(b.rounded, condition), append(b.outerKeyBuffer, operand.key[:]...)
		} else {
			b.keyBuffer, keys.innerMayRecur = append(append(b.keyBuffer, exactOperandTag), operand.key[:]...), keys.innerMayRecur && operand.mayRecur
		}
	}
	if keys.inner = sha256.Sum256(b.keyBuffer); len(b.rounded) > 0 {
		b.keyBuffer = append(b.keyBuffer, b.outerKeyBuffer...)
		keys.outer = sha256.Sum256(b.keyBuffer)
	}
	return keys, true
}

// layerPart selects rows of a layer by blockScanner.rounded.
type layerPart uint8

const (
	wholeLayer layerPart = iota
	// innerPart has the rows that satisfy all those conditions, and outerPart the others.
	innerPart
	outerPart
)

// selectPart deselects the rows of the reader's block that are not in part.
func (b *blockScanner) selectPart(part layerPart) {
	if part == wholeLayer {
		return
	}
	if part == outerPart {
		b.outerRows = append(b.outerRows[:0], b.reader.GetSelection()...)
	}
	for _, condition := range b.rounded {
		b.reader.FilterCompare(condition.Column, condition.Comparison, condition.Operand)
	}
	if inner := b.reader.GetSelection(); part == outerPart {
		b.outerRows[:len(inner)].Subtract(inner)
		b.reader.SetSelection(b.outerRows)
	}
}

// runLayerWithCache is runLayer, except that it passes cached results to Scanner.Recorder instead of the rows, if there are any.
func (s *Scanner) runLayerWithCache(morsel *Morsel, consume Consumer) error {
	identity, b := s.scan.identity, s.blocks
	if identity == nil || !b.reader.IsLayerLarge() {
		return s.runLayer(morsel, wholeLayer, consume)
	}
	identity.once.Do(func() { identity.initialize(s.scan, b.predicates) })
	if !identity.isReusable {
		return s.runLayer(morsel, wholeLayer, consume)
	}
	keys, hasRows := identity.makeKeys(b)
	if !hasRows {
		return nil
	}
	// The bound of a key range may move too, more rows may be overridden by the next scan, and the next operand may be far away.
	isDone, err := s.runCachedPart(morsel, innerPart, keys.inner, consume, func() bool {
		return keys.innerMayRecur && (keys.isComplete && keys.outerMayRecur || b.reader.MarkLayerSeen(keys.inner))
	})
	if err == nil && !isDone {
		return s.runLayer(morsel, wholeLayer, consume)
	} else if err != nil || len(b.rounded) == 0 {
		return err
	}
	if isDone, err = s.runCachedPart(morsel, outerPart, keys.outer, consume, func() bool { return keys.outerMayRecur }); err != nil || isDone {
		return err
	}
	return s.runLayer(morsel, outerPart, consume)
}

// runCachedPart passes on the cached result of part, or else runs part and caches its result if mayRecur. It returns false if it has done neither.
func (s *Scanner) runCachedPart(morsel *Morsel, part layerPart, key segment.ResultKey, consume Consumer, mayRecur func() bool) (isDone bool, err error) {
	identity, reader := s.scan.identity, s.blocks.reader
	if result, isFound := reader.FindResult(key); isFound {
		// A delta is soon replaced, which would change its group.
		if s.hasFoundResult = true; reader.IsInDelta() || !s.found.tryAddResult(result, s.scan.options.Segments.GetMaxGroupedBytes()) {
			return true, s.Recorder.AddResult(result.Data)
		}
		return true, nil
	}
	if identity.isTooLarge.Load() || !mayRecur() || !s.scan.options.Segments.CanStoreResults() {
		return false, nil
	}
	s.Recorder.BeginResult(1 + reader.CountLayerRows()/minRowsPerGroup)
	if err := s.runLayer(morsel, part, consume); err != nil {
		return true, err
	}
	result, isRecorded, err := s.Recorder.EndResult()
	if err == nil && isRecorded {
		reader.StoreResult(key, result)
	} else if !reader.IsInDelta() {
		identity.isTooLarge.Store(true)
	}
	return true, err
}
