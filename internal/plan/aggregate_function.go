package plan

import (
	"tessel/internal/expr"
	"tessel/internal/types"
)

// AggregateFunction is the SQL name of an aggregate function.
type AggregateFunction string

// The aggregate functions.
const (
	// Count has no argument for count(*).
	Count    AggregateFunction = "count"
	Sum      AggregateFunction = "sum"
	Avg      AggregateFunction = "avg"
	Min      AggregateFunction = "min"
	Max      AggregateFunction = "max"
	BoolAnd  AggregateFunction = "bool_and"
	BoolOr   AggregateFunction = "bool_or"
	BitAnd   AggregateFunction = "bit_and"
	BitOr    AggregateFunction = "bit_or"
	AnyValue AggregateFunction = "any_value"
	// GroupValue is AnyValue of an argument whose values are equal within each group. Only the optimizer creates it.
	GroupValue AggregateFunction = "group_value"
	VarPop     AggregateFunction = "var_pop"
	VarSamp    AggregateFunction = "var_samp"
	StddevPop  AggregateFunction = "stddev_pop"
	StddevSamp AggregateFunction = "stddev_samp"
	StringAgg  AggregateFunction = "string_agg"
	ArrayAgg   AggregateFunction = "array_agg"

	// The ordered-set aggregates take their WITHIN GROUP expression as the last
	// argument, and also as their OrderBy.
	PercentileCont AggregateFunction = "percentile_cont"
	PercentileDisc AggregateFunction = "percentile_disc"
	Mode           AggregateFunction = "mode"

	// MergeCount sums counts, and is 0 without rows. MergeAvg divides the sum of
	// its first argument by the sum of its second. SQL cannot call them.
	MergeCount AggregateFunction = "merge_count"
	MergeAvg   AggregateFunction = "merge_avg"
	// Spread is the partial state of the variances: the sum of squares of exact
	// numbers, or the sum of squared deviations of floats. With the three arguments
	// (spread, sum, count), it and the variances merge partial states.
	Spread AggregateFunction = "spread"
	// PairMoments summarizes the pairs (y, x) without a NULL as an expr.PairMoments, from which corr and the other
	// aggregates of two variables follow. With one such summary as its argument, it merges them.
	PairMoments AggregateFunction = "pair moments"
)

func lookupAggregate(name string) AggregateFunction {
	switch name {
	case "every":
		return BoolAnd
	case "variance":
		return VarSamp
	case "stddev":
		return StddevSamp
	}
	return AggregateFunction(name)
}

// IsAggregate reports whether name is an aggregate function.
func IsAggregate(name string) bool { return lookupAggregate(name).listSignatures() != nil }

// IsOrderedSet reports whether f requires a WITHIN GROUP clause.
func (f AggregateFunction) IsOrderedSet() bool {
	return f == PercentileCont || f == PercentileDisc || f == Mode
}

// ResolveAggregate selects the overload of an aggregate function and coerces its
// arguments. The caller then sets Filter, IsDistinct and OrderBy.
func ResolveAggregate(resolver *expr.Resolver, name string, arguments []*expr.Expr) (AggregateCall, error) {
	function := lookupAggregate(name)
	if (function == Min || function == Max) && len(arguments) == 1 && arguments[0].Type.Category() == types.CategoryEnum {
		return AggregateCall{Function: function, Type: arguments[0].Type, Arguments: arguments}, nil
	}
	overload, err := resolver.SelectOverload(name, function.listSignatures(), arguments)
	return AggregateCall{Function: function, Type: overload.Result, Arguments: overload.Arguments}, err
}

// listUnary returns a signature from each argument type to result.
func listUnary(result types.Type, arguments ...types.Type) (signatures []expr.Signature) {
	for _, argument := range arguments {
		signatures = append(signatures, newSignature(result, argument))
	}
	return signatures
}

// listTypePreserving returns a signature from each type to itself.
func listTypePreserving(valueTypes ...types.Type) (signatures []expr.Signature) {
	for _, valueType := range valueTypes {
		signatures = append(signatures, newSignature(valueType, valueType))
	}
	return signatures
}

// listStatistic returns the signatures that avg and the variances share.
func listStatistic() []expr.Signature {
	return append(listUnary(types.NumericType, types.Int2, types.Int4, types.Int8, types.NumericType),
		newSignature(types.Float8, types.Float8))
}

func (f AggregateFunction) listSignatures() []expr.Signature {
	switch f {
	case Count:
		return append(listUnary(types.Int8, expr.Any), newSignature(types.Int8))
	case Sum:
		signatures := append(listUnary(types.Int8, types.Int2, types.Int4), newSignature(types.NumericType, types.Int8))
		return append(signatures, listTypePreserving(types.NumericType, types.Float4, types.Float8, types.IntervalType)...)
	case Avg:
		return append(listStatistic(), listTypePreserving(types.IntervalType)...)
	case VarPop, VarSamp, StddevPop, StddevSamp:
		return listStatistic()
	case PairMoments:
		return []expr.Signature{newSignature(types.Float8.Array(), types.Float8, types.Float8)}
	case Min, Max:
		return listTypePreserving(types.Int2, types.Int4, types.Int8, types.Float4, types.Float8, types.NumericType,
			types.Text, types.Char, types.OID, types.Date, types.Time, types.Timestamp, types.TimestampTZ,
			types.IntervalType, types.Inet, types.LSN, expr.AnyArray)
	case BoolAnd, BoolOr:
		return listTypePreserving(types.Bool)
	case BitAnd, BitOr:
		return listTypePreserving(types.Int2, types.Int4, types.Int8)
	case AnyValue, Mode:
		return listTypePreserving(expr.AnyElement)
	case StringAgg:
		return []expr.Signature{newSignature(types.Text, types.Text, types.Text), newSignature(types.Bytea, types.Bytea, types.Bytea)}
	case ArrayAgg:
		return listUnary(expr.AnyArray, expr.AnyElement)
	case PercentileCont:
		return []expr.Signature{
			newSignature(types.Float8, types.Float8, types.Float8),
			newSignature(types.IntervalType, types.Float8, types.IntervalType),
			newSignature(types.Float8.Array(), types.Float8.Array(), types.Float8),
		}
	case PercentileDisc:
		return []expr.Signature{
			newSignature(expr.AnyElement, types.Float8, expr.AnyElement),
			newSignature(expr.AnyArray, types.Float8.Array(), expr.AnyElement),
		}
	default:
		return nil
	}
}
