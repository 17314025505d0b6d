package scan

import (
	"tessel/internal/expr"
	"tessel/internal/segment"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// predicateForm is a shape of predicate that segments evaluate without decoding.
type predicateForm uint8

const (
	formGeneral predicateForm = iota
	formCompare
	formIsNull
	formIsNotNull
)

// predicate is one conjunct of a scan's filter. It belongs to one scanner.
type predicate struct {
	expression  *expr.Expr
	environment *expr.Environment
	columns     []int
	// evaluator is nil until it is needed.
	evaluator *expr.Evaluator

	form predicateForm
	// With formCompare, the predicate is "columns[0] comparison operand".
	comparison expr.Comparison
	operand    types.Datum

	// disjunction is nil unless the predicate is an OR or an IN list.
	disjunction *disjunction

	// isFunctionOfColumn is set if the result depends only on the value of columns[0].
	isFunctionOfColumn bool
	// acceptedCodes is the result for each entry of dictionary. It is nil if an entry
	// raised an error, and until pendingRowCount more rows have paid for evaluating it.
	dictionary      *vector.Vector
	acceptedCodes   *segment.CodeSet
	pendingRowCount int
}

// newPredicates returns the conjuncts of e, which may be nil.
func newPredicates(e *expr.Expr, environment *expr.Environment) (conjuncts []*predicate) {
	// Each predicate has buffers for a whole block, so the rest of a long list shares one.
	const maxPredicateCount = 64
	all := e.Conjuncts()
	if len(all) > maxPredicateCount+1 {
		all = append(all[:maxPredicateCount:maxPredicateCount], &expr.Expr{Kind: expr.KindAnd, Type: types.Bool, Arguments: all[maxPredicateCount:]})
	}
	for _, conjunct := range all {
		conjuncts = append(conjuncts, newPredicate(conjunct, environment))
	}
	return conjuncts
}

func newPredicate(e *expr.Expr, environment *expr.Environment) *predicate {
	p := &predicate{expression: e, environment: environment, columns: e.Columns(), disjunction: newDisjunction(e, environment)}
	if p.isFunctionOfColumn = len(p.columns) == 1 && !e.IsVolatile(); !p.isFunctionOfColumn {
		return p
	}
	isNegated := e.Kind == expr.KindNot
	if isNegated {
		e = e.Arguments[0]
	}
	switch {
	case e.Kind == expr.KindColumn:
		p.form, p.comparison, p.operand = formCompare, expr.Equal, types.NewBool(!isNegated)
	case e.Kind == expr.KindIsNull && e.Arguments[0].Kind == expr.KindColumn:
		if p.form = formIsNull; isNegated {
			p.form = formIsNotNull
		}
	case e.Kind == expr.KindCompare && !isNegated:
		p.matchComparison(e.Arguments[0], e.Comparison, e.Arguments[1])
		p.matchComparison(e.Arguments[1], e.Comparison.Commute(), e.Arguments[0])
	}
	return p
}

// matchComparison leaves an operand that raises an error to the evaluator, which
// raises it only if a row gets that far.
func (p *predicate) matchComparison(column *expr.Expr, comparison expr.Comparison, operand *expr.Expr) {
	isWidened := column.IsIntegerAsNumeric()
	if isWidened {
		column = column.Arguments[0]
	}
	if column.Kind != expr.KindColumn || !operand.IsRowIndependent() {
		return
	}
	value, err := operand.Evaluate(p.environment, nil)
	isComparable := err == nil
	if isWidened && isComparable && !value.IsNull() {
		var integer int64
		integer, isComparable = expr.RoundOperand(comparison, value.Numeric(), 0)
		value = types.NewInt(integer)
	}
	if isComparable {
		p.form, p.comparison, p.operand = formCompare, comparison, value
	}
}

// getCondition requires formCompare.
func (p *predicate) getCondition() segment.Condition {
	return segment.Condition{Column: p.columns[0], Comparison: p.comparison, Operand: p.operand}
}

func (p *predicate) getEvaluator() *expr.Evaluator {
	if p.evaluator == nil {
		p.evaluator = expr.Compile(p.expression, p.environment)
	}
	return p.evaluator
}

// filterEncoded applies the predicate to the reader's block, if that needs no decoding.
func (p *predicate) filterEncoded(reader *segment.Reader) (isApplied bool) {
	if p.disjunction != nil && (!p.isFunctionOfColumn || reader.GetDictionary(p.columns[0]) == nil) {
		return p.disjunction.filterEncoded(reader)
	}
	if !p.isFunctionOfColumn {
		return false
	}
	column := p.columns[0]
	if dictionary := reader.GetDictionary(column); dictionary != nil {
		if dictionary != p.dictionary {
			p.dictionary, p.acceptedCodes, p.pendingRowCount = dictionary, nil, dictionary.Length
		}
		if p.pendingRowCount > 0 {
			if p.pendingRowCount -= reader.CountSelected(); p.pendingRowCount <= 0 {
				p.evaluateDictionary(dictionary)
			}
		}
		if isApplied = p.acceptedCodes != nil; isApplied {
			reader.FilterCodes(column, p.acceptedCodes)
		}
		return isApplied
	}
	switch p.form {
	case formCompare:
		return reader.FilterCompare(column, p.comparison, p.operand)
	case formIsNull, formIsNotNull:
		return reader.FilterNull(column, p.form == formIsNull)
	}
	return false
}

// evaluateDictionary ignores errors, because no selected row may have the entry that raised one.
func (p *predicate) evaluateDictionary(dictionary *vector.Vector) {
	entries := vector.Batch{Columns: make([]*vector.Vector, p.columns[0]+1), RowCount: dictionary.Length}
	entries.Columns[p.columns[0]] = dictionary
	if codes, err := p.getEvaluator().Select(&entries, nil); err == nil {
		p.acceptedCodes = segment.NewCodeSet(dictionary.Length, codes)
	}
}
