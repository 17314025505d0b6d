package expr

import (
	"errors"

	"tessel/internal/rowcodec"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

// A jsonb datum is its canonical text, which types.Compare orders wrongly: 1.0
// equals 1, and 9 is less than 10. So jsonb values are compared, sorted and
// grouped by a bytea key.

// The first byte of the key of a jsonb value, in PostgreSQL's order.
const (
	jsonRankEmptyDocument byte = iota // An empty array at the top level.
	jsonRankNull
	jsonRankString
	jsonRankNumber
	jsonRankBoolean
	jsonRankArray
	jsonRankObject
)

func (r *registry) defineComparisonKeys() {
	r.jsonKey = r.defineHidden(func() {
		r.define("comparison_key(jsonb) bytea", func(_ *Call, arguments []datum) (datum, error) { return computeJSONKey(arguments[0]) })
	})["comparison_key"][0]
	r.scaledOperand = r.defineHidden(func() {
		r.define("scaled_operand(numeric, int4) numeric", func(_ *Call, arguments []datum) (datum, error) {
			value, scale := arguments[0].Numeric(), int(arguments[1].Int())
			floor := value.Rescale(scale, types.RoundFloor)
			return types.NewNumeric(floor.Add(types.NumericFromFixed(5*toInt(floor.Compare(value) != 0), scale+1))), nil
		})
	})["scaled_operand"][0]
}

// NewScaledOperand returns a numeric with scale+1 fractional digits that compares as e does with every
// numeric of at most scale digits. Unlike a quotient, it usually fits the fixed-point kernels.
func NewScaledOperand(e *Expr, scale int) *Expr {
	arguments := []*Expr{e, NewConstant(types.NewInt(int64(scale)), types.Int4)}
	return &Expr{Kind: KindCall, Type: types.NumericType, Function: builtins.scaledOperand, Arguments: arguments}
}

// NewComparisonKey returns an expression whose datums types.Compare orders as SQL
// orders the values of e. That is e itself, unless e is jsonb or has padding.
func NewComparisonKey(e *Expr) *Expr {
	if e.Type != types.JSONB {
		return DropPadding(e)
	}
	return &Expr{Kind: KindCall, Type: types.Bytea, Function: builtins.jsonKey, Arguments: []*Expr{e}}
}

// ListComparisonKeys returns the NewComparisonKey of each column of a row with columnTypes.
func ListComparisonKeys(columnTypes []types.Type) []*Expr {
	keys := make([]*Expr, len(columnTypes))
	for i, columnType := range columnTypes {
		keys[i] = NewComparisonKey(NewColumn(i, columnType))
	}
	return keys
}

// CheckComparable returns an error unless NewComparisonKey applies to values of type t.
func CheckComparable(t types.Type) error {
	switch {
	case t.Kind == types.KindJSON:
		return sqlerror.New(sqlerror.UndefinedFunction, "could not identify an equality operator for type %s", t)
	case t == types.JSONB.Array():
		return sqlerror.Unsupported("comparison of arrays of jsonb")
	default:
		return nil
	}
}

// checkDatumComparisons rejects a call that would compare json, or the elements of arrays of jsonb.
func checkDatumComparisons(call *Expr) error {
	switch call.Function.Name {
	case "greatest", "least", "array_position", "array_positions", "array_remove", "array_replace", "@>", "<@", "&&":
		return CheckComparable(call.Arguments[0].Type)
	case "width_bucket":
		return CheckComparable(call.Arguments[1].Type)
	default:
		return nil
	}
}

// compareAs is types.Compare on the comparison keys of two values of type t.
func compareAs(t types.Type, a, b datum) (int, error) {
	if t != types.JSONB {
		return types.CompareWithoutPadding(t, a, b), nil
	}
	aKey, aErr := computeJSONKey(a)
	bKey, bErr := computeJSONKey(b)
	return types.Compare(aKey, bKey), errors.Join(aErr, bErr)
}

func computeJSONKey(document datum) (datum, error) {
	if document.IsNull() {
		return types.Null, nil
	}
	if document.Text() == "[]" {
		return types.NewString(string(jsonRankEmptyDocument)), nil
	}
	value, err := types.DecodeJSON(document.Text(), nil)
	return types.NewString(string(appendJSONKey(nil, value))), err
}

// appendJSONKey orders arrays and objects by their length, and then member by member.
func appendJSONKey(key []byte, value any) []byte {
	switch value := value.(type) {
	case string:
		return rowcodec.AppendKeyDatum(append(key, jsonRankString), types.Text, types.NewString(value))
	case types.Numeric:
		return rowcodec.AppendKeyDatum(append(key, jsonRankNumber), types.NumericType, types.NewNumeric(value))
	case bool:
		return rowcodec.AppendKeyDatum(append(key, jsonRankBoolean), types.Bool, types.NewBool(value))
	case []any:
		key = rowcodec.AppendKeyDatum(append(key, jsonRankArray), types.Int8, types.NewInt(int64(len(value))))
		for _, element := range value {
			key = appendJSONKey(key, element)
		}
		return key
	case map[string]any:
		key = rowcodec.AppendKeyDatum(append(key, jsonRankObject), types.Int8, types.NewInt(int64(len(value))))
		for _, name := range types.SortJSONKeys(value) {
			key = appendJSONKey(appendJSONKey(key, name), value[name])
		}
		return key
	default:
		return append(key, jsonRankNull)
	}
}
