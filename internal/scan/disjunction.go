package scan

import (
	"tessel/internal/expr"
	"tessel/internal/kernel"
	"tessel/internal/segment"
)

// maxAlternativeCount is the length of an IN list from which decoding the column is cheaper than comparing it that often.
const maxAlternativeCount = 16

// disjunction evaluates an OR of conjunctions on encoded data.
type disjunction struct {
	alternatives [][]*predicate
	// initial is the reader's selection at the start, and rejected its rows that no alternative has accepted.
	initial, rejected kernel.Selection
}

// newDisjunction returns nil unless e is an OR or a short IN list.
func newDisjunction(e *expr.Expr, environment *expr.Environment) *disjunction {
	operands := e.Arguments
	switch {
	case e.Kind == expr.KindIn && e.Arguments[0].Kind == expr.KindColumn && len(e.Arguments) <= 1+maxAlternativeCount:
		operands = nil
		for _, element := range e.Arguments[1:] {
			operands = append(operands, expr.NewCompare(expr.Equal, e.Arguments[0], element))
		}
	case e.Kind != expr.KindOr:
		return nil
	}
	d := &disjunction{}
	for _, operand := range operands {
		d.alternatives = append(d.alternatives, newPredicates(operand, environment))
	}
	return d
}

// filterEncoded changes nothing unless every predicate is applicable to the reader's block.
func (d *disjunction) filterEncoded(reader *segment.Reader) (isApplied bool) {
	d.initial = append(d.initial[:0], reader.GetSelection()...)
	d.rejected = append(d.rejected[:0], d.initial...)
	for _, conjuncts := range d.alternatives {
		reader.SetSelection(d.rejected)
		for _, p := range conjuncts {
			if reader.HasSelected() && !p.filterEncoded(reader) {
				reader.SetSelection(d.initial)
				return false
			}
		}
		d.rejected[:len(reader.GetSelection())].Subtract(reader.GetSelection())
	}
	d.initial.Subtract(d.rejected)
	reader.SetSelection(d.initial)
	return true
}
