package expr

import "tessel/internal/types"

// Kind selects the meaning of an Expr. The values are serialized: only append.
type Kind uint8

// The kinds of expression.
const (
	// KindConstant is Value.
	KindConstant Kind = iota
	// KindColumn is column Index of the input row.
	KindColumn
	// KindParameter is Environment.Parameters[Index], so $1 has Index 0.
	KindParameter
	// KindCall applies Function, which may be an operator, to Arguments.
	KindCall
	// KindCast converts Arguments[0] to Type.
	KindCast
	// KindCompare applies Comparison to two Arguments. Their types may differ
	// (smallint and bigint, varchar and text), but types.Compare orders their
	// datums correctly. The same holds for KindNotDistinct, KindIn and KindAny.
	KindCompare
	// KindNotDistinct is Arguments[0] IS NOT DISTINCT FROM Arguments[1].
	KindNotDistinct
	// KindIn is Arguments[0] IN (Arguments[1:]).
	KindIn
	// KindAny is Arguments[0] op ANY (Arguments[1]), where op is Function if that
	// is not nil, and otherwise Comparison.
	KindAny
	// KindAll is like KindAny, for ALL.
	KindAll
	// KindAnd and KindOr have two or more Arguments.
	KindAnd
	KindOr
	// KindNot negates Arguments[0].
	KindNot
	// KindIsNull is Arguments[0] IS NULL.
	KindIsNull
	// KindCase has pairs of a condition and its result, then the ELSE result.
	KindCase
	// KindCoalesce is the first of Arguments that is not NULL.
	KindCoalesce
	// KindTry is the condition Arguments[0], or TRUE where that fails.
	KindTry
)

// Expr is a node of an expression tree. It is immutable once built, so trees may
// share nodes and goroutines may share trees.
type Expr struct {
	Kind       Kind        `cbor:"1,keyasint,omitempty"`
	Comparison Comparison  `cbor:"2,keyasint,omitempty"`
	Type       types.Type  `cbor:"3,keyasint"`
	Index      int         `cbor:"4,keyasint,omitempty"`
	Value      types.Datum `cbor:"5,keyasint,omitzero"`
	Function   *Function   `cbor:"6,keyasint,omitempty"`
	Arguments  []*Expr     `cbor:"7,keyasint,omitempty"`
	// IsExplicit makes a cast truncate a string that is too long instead of failing.
	IsExplicit bool `cbor:"8,keyasint,omitempty"`
	// Saturates makes the cast of a comparison's date or timestamp operand return, instead of a range error, a value
	// between the finite timestamps and the infinity of its sign.
	Saturates bool `cbor:"9,keyasint,omitempty"`
}

// Comparison is a comparison operator, as the set of orderings that satisfy it.
type Comparison uint8

// The comparison operators.
const (
	Less           Comparison = 1
	Equal          Comparison = 2
	Greater        Comparison = 4
	LessOrEqual               = Less | Equal
	GreaterOrEqual            = Greater | Equal
	NotEqual                  = Less | Greater
)

var comparisonNames = [...]string{
	Less: "<", Equal: "=", Greater: ">", LessOrEqual: "<=", GreaterOrEqual: ">=", NotEqual: "<>",
}

// ParseComparison returns the comparison that an operator name denotes.
func ParseComparison(name string) (Comparison, bool) {
	for comparison := Less; comparison <= GreaterOrEqual; comparison++ {
		if comparisonNames[comparison] == name {
			return comparison, true
		}
	}
	return 0, false
}

func (c Comparison) String() string { return comparisonNames[c] }

// Holds reports whether order (-1, 0 or 1), a result of types.Compare, satisfies c.
func (c Comparison) Holds(order int) bool { return c&(1<<uint(order+1)) != 0 }

// Negate returns the operator of NOT (a c b).
func (c Comparison) Negate() Comparison { return c ^ (Less | Equal | Greater) }

// Commute returns the operator that gives the same result with swapped operands.
func (c Comparison) Commute() Comparison { return c&Equal | (c&Less)<<2 | (c&Greater)>>2 }

// NewColumn returns a reference to column index of the input.
func NewColumn(index int, columnType types.Type) *Expr {
	return &Expr{Kind: KindColumn, Index: index, Type: columnType}
}

// NewConstant returns a constant. A string literal or NULL has types.Unknown.
func NewConstant(value types.Datum, valueType types.Type) *Expr {
	return &Expr{Kind: KindConstant, Value: value, Type: valueType}
}

// NewBool returns the constant TRUE or FALSE.
func NewBool(value bool) *Expr { return NewConstant(types.NewBool(value), types.Bool) }

// NewBigint returns a constant of type bigint.
func NewBigint(value int64) *Expr { return NewConstant(types.NewInt(value), types.Int8) }

// NewParameter returns a reference to Environment.Parameters[index].
func NewParameter(index int, parameterType types.Type) *Expr {
	return &Expr{Kind: KindParameter, Index: index, Type: parameterType}
}

func newPredicate(kind Kind, arguments ...*Expr) *Expr {
	return &Expr{Kind: kind, Type: types.Bool, Arguments: arguments}
}

// NewCompare compares operands that need no coercion. See Resolver.Operator.
func NewCompare(comparison Comparison, left, right *Expr) *Expr {
	return &Expr{Kind: KindCompare, Comparison: comparison, Type: types.Bool, Arguments: []*Expr{left, right}}
}

// NewGuarded returns CASE WHEN guard THEN value END, or value if guard is nil.
func NewGuarded(guard, value *Expr) *Expr {
	if guard == nil {
		return value
	}
	return &Expr{Kind: KindCase, Type: value.Type, Arguments: []*Expr{guard, value, NewConstant(types.Null, value.Type)}}
}

// NewIsNull returns operand IS NULL.
func NewIsNull(operand *Expr) *Expr { return newPredicate(KindIsNull, operand) }

// NewNot returns the negation of a boolean. It removes double negation and
// negates a comparison directly.
func NewNot(operand *Expr) *Expr {
	switch operand.Kind {
	case KindNot:
		return operand.Arguments[0]
	case KindCompare:
		return NewCompare(operand.Comparison.Negate(), operand.Arguments[0], operand.Arguments[1])
	default:
		return newPredicate(KindNot, operand)
	}
}

// NewAnd returns the flattened conjunction of the booleans in operands that are
// not nil. It returns nil, which means no filter, if there are none.
func NewAnd(operands ...*Expr) *Expr { return newConnective(KindAnd, operands) }

// NewOr is like NewAnd, for a disjunction.
func NewOr(operands ...*Expr) *Expr { return newConnective(KindOr, operands) }

func newConnective(kind Kind, operands []*Expr) *Expr {
	var flattened []*Expr
	for _, operand := range operands {
		flattened = appendOperands(flattened, kind, operand)
	}
	switch len(flattened) {
	case 0:
		return nil
	case 1:
		return flattened[0]
	}
	return newPredicate(kind, flattened...)
}

// Conjuncts returns the operands of e as a conjunction, and none for a nil e.
func (e *Expr) Conjuncts() []*Expr { return appendOperands(nil, KindAnd, e) }

func appendOperands(operands []*Expr, connective Kind, e *Expr) []*Expr {
	if e == nil {
		return operands
	}
	if e.Kind != connective {
		return append(operands, e)
	}
	for _, argument := range e.Arguments {
		operands = appendOperands(operands, connective, argument)
	}
	return operands
}
