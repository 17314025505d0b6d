package expr

import (
	"slices"

	"tessel/internal/vector"
)

const (
	// The vectors of all nodes of a plan hold between these numbers of values on each goroutine. The upper one
	// bounds the work between two checks for a cancellation.
	minVectorValueCount, maxVectorValueCount = 1 << 17, 1 << 21
	minRowLimit                              = 4
	// The bytes of a compiled node, and of each of its values.
	memoryPerNode, memoryPerValue = 512, 24
	// maxUnchargedNodeCount is the size of plans whose vectors fit in the memory that each worker has.
	maxUnchargedNodeCount = 64
)

// CountVectorNodes returns the number of nodes of e, which may be nil, that hold a vector when it is compiled.
func (e *Expr) CountVectorNodes() int {
	if e == nil {
		return 0
	}
	operands, count := e.Arguments, 1
	if e.Kind == KindIn && !slices.ContainsFunc(operands[1:], func(operand *Expr) bool { return !operand.IsRowIndependent() }) {
		operands = operands[:1] // The list becomes a set.
	}
	for _, operand := range operands {
		count += operand.CountVectorNodes()
	}
	return count
}

// LimitRows sets MaxRowCount so that the vectors of a plan of nodeCount vector nodes take about targetBytes.
// It returns the bytes of the plan's evaluators on one goroutine, or 0 for a small plan.
func (e *Environment) LimitRows(nodeCount int, targetBytes int64) (sizeBytes int64) {
	if nodeCount <= maxUnchargedNodeCount {
		return 0
	}
	valueCount := int(min(max(targetBytes/memoryPerValue, minVectorValueCount), maxVectorValueCount))
	rowCount := max(valueCount/nodeCount, minRowLimit)
	if rowCount < vector.BatchSize {
		e.MaxRowCount = rowCount
	}
	return int64(nodeCount) * int64(memoryPerNode+memoryPerValue*min(rowCount, vector.BatchSize))
}

// partResults joins the results of the parts of a batch that exceeds MaxRowCount.
type partResults struct {
	rows, selected []uint32
	values         vector.Vector
	meter          resultMeter
}

// prepareParts reports whether in exceeds MaxRowCount.
func (e *Evaluator) prepareParts(in input) bool {
	if limit := e.compiler.environment.MaxRowCount; limit == 0 || in.length() <= limit {
		return false
	}
	if e.parts == nil {
		e.parts = &partResults{selected: []uint32{}}
	}
	return true
}

// visitParts passes the rows of in to visit, MaxRowCount at a time.
func (e *Evaluator) visitParts(in input, visit func(part input) error) error {
	environment := e.compiler.environment
	if in.rows == nil {
		e.parts.rows = vector.ListRows(e.parts.rows, in.batch.RowCount)
	} else {
		e.parts.rows = append(e.parts.rows[:0], in.rows...)
	}
	e.parts.selected = e.parts.selected[:0]
	for rows := range slices.Chunk(e.parts.rows, environment.MaxRowCount) {
		if err := environment.report(0); err != nil {
			return err
		}
		if err := visit(input{batch: in.batch, rows: rows}); err != nil {
			return err
		}
	}
	return nil
}

func (e *Evaluator) evaluateInParts(in input) (*vector.Vector, error) {
	e.parts.values.Reset(e.expr.Type)
	e.parts.meter.size = 0
	return &e.parts.values, e.visitParts(in, func(part input) error {
		values, err := e.root.evaluate(part)
		if err != nil {
			return err
		}
		e.parts.values.Append(values)
		return e.parts.meter.addBytes(e.compiler.environment, values.MemorySize())
	})
}

func (e *Evaluator) selectInParts(in input) ([]uint32, error) {
	err := e.visitParts(in, func(part input) error {
		rows, err := e.filter.selectRows(part)
		e.parts.selected = append(e.parts.selected, rows...)
		return err
	})
	return e.parts.selected, err
}
