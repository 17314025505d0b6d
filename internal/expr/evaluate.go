package expr

import (
	"fmt"
	"slices"
	"sync"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// callPool keeps Evaluate free of allocations: a Call escapes through Function.Evaluate.
var callPool = sync.Pool{New: func() any { return new(Call) }}

// Evaluate computes e for one row, which may be nil if e has no columns.
func (e *Expr) Evaluate(environment *Environment, row []types.Datum) (types.Datum, error) {
	switch e.Kind {
	case KindConstant:
		return e.Value, nil
	case KindColumn:
		return row[e.Index], nil
	case KindParameter:
		if e.Index >= len(environment.Parameters) {
			return types.Null, sqlerror.New(sqlerror.UndefinedParameter, "there is no parameter $%d", e.Index+1)
		}
		if err := environment.ParameterErrors[e.Index]; err != nil {
			return types.Null, new(*err)
		}
		return environment.Parameters[e.Index], nil
	case KindAnd, KindOr:
		return e.evaluateConnective(environment, row)
	case KindCase:
		return e.evaluateCase(environment, row)
	case KindTry:
		return e.evaluateTry(environment, row)
	case KindCoalesce:
		for _, argument := range e.Arguments {
			if value, err := argument.Evaluate(environment, row); err != nil || !value.IsNull() {
				return value, err
			}
		}
		return types.Null, nil
	}
	call := callPool.Get().(*Call)
	defer callPool.Put(call)
	*call = Call{Environment: environment, Expr: e, arguments: call.arguments[:0]}
	for _, argument := range e.Arguments {
		value, err := argument.Evaluate(environment, row)
		if size := int64(value.MemorySize()); err == nil && len(e.Arguments) > maxUnchargedNodeCount && len(argument.Arguments) > 0 && size < minMeteredBytes {
			// Many computed arguments are large together. apply releases them.
			call.reservedBytes += size
			err = environment.report(size)
		}
		if err != nil {
			return types.Null, err
		}
		call.arguments = append(call.arguments, value)
	}
	value, err := call.apply(call.arguments)
	if size := int64(value.MemorySize()); err == nil && size >= minMeteredBytes {
		err = environment.report(size)
	}
	return value, err
}

// quantifier folds booleans with the three-valued OR (if decisive is true) or AND.
type quantifier struct {
	decisive bool
	result   types.Datum
}

func newQuantifier(decisive bool) quantifier {
	return quantifier{decisive: decisive, result: types.NewBool(!decisive)}
}

// add folds in value and reports whether the result is final.
func (q *quantifier) add(value types.Datum) bool {
	isFinal := value == types.NewBool(q.decisive)
	if isFinal || value.IsNull() {
		q.result = value
	}
	return isFinal
}

func (e *Expr) evaluateConnective(environment *Environment, row []types.Datum) (types.Datum, error) {
	fold := newQuantifier(e.Kind == KindOr)
	for _, argument := range e.Arguments {
		if value, err := argument.Evaluate(environment, row); err != nil || fold.add(value) {
			return value, err
		}
	}
	return fold.result, nil
}

func (e *Expr) evaluateCase(environment *Environment, row []types.Datum) (types.Datum, error) {
	branches := e.Arguments
	for ; len(branches) > 1; branches = branches[2:] {
		isTrue, err := branches[0].isTrue(environment, row)
		if err != nil {
			return types.Null, err
		}
		if isTrue {
			return branches[1].Evaluate(environment, row)
		}
	}
	return branches[0].Evaluate(environment, row)
}

// isTrue evaluates a condition as Evaluator.Select does: a NULL conjunct also
// guards the conjuncts after it.
func (e *Expr) isTrue(environment *Environment, row []types.Datum) (bool, error) {
	if e.Kind != KindAnd {
		value, err := e.Evaluate(environment, row)
		return value.Bool(), err
	}
	for _, conjunct := range e.Arguments {
		if isTrue, err := conjunct.isTrue(environment, row); err != nil || !isTrue {
			return false, err
		}
	}
	return true, nil
}

// isStrict reports whether the node e is NULL whenever one of its arguments is.
func (e *Expr) isStrict() bool {
	return e.Kind == KindCast || e.Kind == KindCompare || e.Kind == KindNot || (e.Kind == KindCall && !e.Function.AcceptsNull)
}

// compute is the one definition, for both rows and vectors, of the kinds that need all of their arguments.
func (c *Call) compute(arguments []types.Datum) (types.Datum, error) {
	e := c.Expr
	if e.isStrict() && slices.ContainsFunc(arguments, types.Datum.IsNull) {
		return types.Null, nil
	}
	switch e.Kind {
	case KindCall:
		return e.Function.Evaluate(c, arguments)
	case KindCast:
		return castValue(c.Environment, e, arguments[0])
	case KindCompare:
		return compareValues(e.Comparison, arguments[0], arguments[1]), nil
	case KindNotDistinct:
		return types.NewBool(types.Compare(arguments[0], arguments[1]) == 0), nil
	case KindNot:
		return types.NewBool(!arguments[0].Bool()), nil
	case KindIsNull:
		return types.NewBool(arguments[0].IsNull()), nil
	case KindIn:
		return c.quantify(Equal, arguments[0], arguments[1:])
	case KindAny, KindAll:
		if arguments[1].IsNull() {
			return types.Null, nil
		}
		return c.quantify(e.Comparison, arguments[0], arguments[1].Elements())
	default:
		return types.Null, fmt.Errorf("unknown expression kind %d", e.Kind)
	}
}

func compareValues(comparison Comparison, left, right types.Datum) types.Datum {
	if left.IsNull() || right.IsNull() {
		return types.Null
	}
	return types.NewBool(comparison.Holds(types.Compare(left, right)))
}

// quantify tests operand against any or all of elements.
func (c *Call) quantify(comparison Comparison, operand types.Datum, elements []types.Datum) (types.Datum, error) {
	fold := newQuantifier(c.Expr.Kind != KindAll)
	for _, element := range elements {
		var value types.Datum
		if c.Expr.Function == nil {
			value = compareValues(comparison, operand, element)
		} else if !operand.IsNull() && !element.IsNull() {
			var err error
			if value, err = c.Expr.Function.Evaluate(c, []types.Datum{operand, element}); err != nil {
				return types.Null, err
			}
		}
		if fold.add(value) {
			break
		}
	}
	return fold.result, nil
}
