package expr

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

func newLiteral(text string) *Expr { return NewConstant(types.NewString(text), types.Unknown) }

func TestLiteralIsFoldedUnlessItDependsOnTheEnvironment(t *testing.T) {
	zone, err := types.LoadTimeZone("Asia/Tokyo")
	require.NoError(t, err)
	environment := &Environment{
		TransactionTime: types.TimestampFromTime(time.Date(2024, time.May, 1, 20, 0, 0, 0, time.UTC)),
		TimeZone:        TimeZone{Location: zone},
	}
	for _, test := range []struct {
		text         string
		target       types.Type
		expectedKind Kind
		expected     string
	}{
		{"2024-01-02 03:00Z", types.TimestampTZ, KindConstant, "2024-01-02 12:00:00+09"},
		{"2024-01-02 03:00", types.Timestamp, KindConstant, "2024-01-02 03:00:00"},
		{"2024-01-02 03:00", types.TimestampTZ, KindCast, "2024-01-02 03:00:00+09"},
		{"{2024-01-02}", types.TimestampTZ.Array(), KindCast, `{"2024-01-02 00:00:00+09"}`},
		{"now", types.Timestamp, KindCast, "2024-05-02 05:00:00"},
		{"now", types.Time, KindCast, "05:00:00"},
		{"yesterday", types.Date, KindCast, "2024-05-01"},
	} {
		e, err := new(Resolver).Coerce(newLiteral(test.text), test.target, Implicit)
		require.NoError(t, err)
		require.Equal(t, test.expectedKind, e.Kind, test.text)
		value, err := e.Evaluate(environment, nil)
		require.NoError(t, err)
		require.Equal(t, test.expected, types.FormatText(test.target, value, zone))
	}
	_, err = new(Resolver).Coerce(newLiteral("x"), types.Int4, Implicit)
	require.Equal(t, sqlerror.InvalidTextRepresentation, sqlerror.GetCode(err))
}

func TestAssignmentChecksLengthAndType(t *testing.T) {
	shortText, err := types.Varchar.WithModifiers(3)
	require.NoError(t, err)
	var resolver Resolver
	e, err := resolver.CoerceToColumn(resolver.Parameter(0), "currency", shortText)
	require.NoError(t, err)
	require.Equal(t, []types.Type{types.Varchar}, resolver.ParameterTypes)

	value, err := e.Evaluate(&Environment{Parameters: []types.Datum{types.NewString("EUR  ")}}, nil)
	require.NoError(t, err)
	require.Equal(t, "EUR", value.Text())
	_, err = e.Evaluate(&Environment{Parameters: []types.Datum{types.NewString("EURO")}}, nil)
	require.Equal(t, sqlerror.StringDataRightTruncation, sqlerror.GetCode(err))

	_, err = resolver.CoerceToColumn(NewColumn(0, types.Text), "amount", types.Int8)
	require.Equal(t, sqlerror.DatatypeMismatch, sqlerror.GetCode(err))
}

func TestComparisonKeepsColumnsRecognizableAsKeys(t *testing.T) {
	for column, other := range map[types.Type]types.Type{types.Int2: types.Int8, types.Varchar: types.Text, types.TimestampTZ: types.Date} {
		e, err := new(Resolver).Operator(">=", NewColumn(0, column), NewParameter(0, other))
		require.NoError(t, err)
		require.Equal(t, KindColumn, e.Arguments[0].Kind)
		require.True(t, e.Arguments[1].IsRowIndependent())
	}
}

func TestCommuteAndNegateAgreeWithHolds(t *testing.T) {
	for comparison := Less; comparison <= GreaterOrEqual; comparison++ {
		for order := -1; order <= 1; order++ {
			require.Equal(t, comparison.Holds(order), comparison.Commute().Holds(-order))
			require.NotEqual(t, comparison.Holds(order), comparison.Negate().Holds(order))
		}
	}
}

func TestMapColumnsCopiesOnlyChangedNodes(t *testing.T) {
	columns := newColumns(types.Int8, types.Int8, types.Bool)
	constant := NewIsNull(NewParameter(0, types.Int8))
	original := NewAnd(NewCompare(Less, columns[0], columns[1]), nil, NewAnd(constant, NewNot(columns[2])))
	mapped := original.MapColumns(func(index int) int { return 7 - index })
	require.Equal(t, "((@0 < @1) AND ($1 IS NULL) AND (NOT @2))", original.String())
	require.Equal(t, "((@7 < @6) AND ($1 IS NULL) AND (NOT @5))", mapped.String())
	require.Equal(t, []int{5, 6, 7}, mapped.Columns())
	require.Same(t, constant, mapped.Conjuncts()[1])
}

func TestPropagatesNullImpliesNull(t *testing.T) {
	generator := treeGenerator{t: t, sampler: newSampler(t)}
	propagatingCount := 0
	for range 50 * *caseCount {
		e, row := generator.drawTree(types.Bool, 3), generator.drawRows(1)[0]
		row[generator.IntN(len(row))] = types.Null
		if value, err := e.Evaluate(&Environment{}, row); err == nil && e.PropagatesNull(func(column int) bool { return row[column].IsNull() }) {
			require.True(t, value.IsNull(), e)
			propagatingCount++
		}
	}
	require.Positive(t, propagatingCount)
}

func TestScalarEvaluationChecksResultSize(t *testing.T) {
	for _, name := range []string{"repeat", "lpad"} {
		e, err := new(Resolver).Call(name, newLiteral("ab"), newLiteral("2000000000"))
		require.NoError(t, err)
		_, err = e.Evaluate(&Environment{}, nil)
		require.Equal(t, sqlerror.ProgramLimitExceeded, sqlerror.GetCode(err))
	}
}

// Arguments from the samples of their types are mostly invalid, which the
// differential test avoids. They must give an SQL error, never a panic.
func TestFunctionsRejectArbitraryArguments(t *testing.T) {
	s := newSampler(t)
	const textSets = "text unit zone like regexp template date_template number_template"
	for _, key := range listFunctionKeys() {
		function := builtins.byKey[key]
		rowTypes := drawArgumentTypes(s, function)
		e, err := new(Resolver).Call(function.Name, newColumns(rowTypes...)...)
		require.NoError(t, err)
		for range *caseCount {
			row := make([]types.Datum, len(rowTypes))
			for i, columnType := range rowTypes {
				row[i] = s.draw(t, columnType, map[types.Type]string{types.Text: textSets}[columnType])
			}
			_, err := e.Evaluate(&Environment{}, row)
			require.NotEqual(t, sqlerror.InternalError, sqlerror.GetCode(err), "%s on %v", e, row)
		}
	}
}

func TestArrayConcatenationChecksResultSize(t *testing.T) {
	element := types.NewString(strings.Repeat("x", maxStringLength/2))
	array := NewConstant(types.NewArray([]types.Datum{element}), types.Text.Array())
	concatenation, err := new(Resolver).Operator("||", array, array)
	require.NoError(t, err)
	_, err = concatenation.Evaluate(&Environment{}, nil)
	require.ErrorContains(t, err, "exceeds the limit")
}

type monitorFunc func(growth int64) error

func (f monitorFunc) Report(growth int64) error { return f(growth) }

func TestMonitorEndsABatchEarly(t *testing.T) {
	digest, err := new(Resolver).Call("md5", NewColumn(0, types.Text))
	require.NoError(t, err)
	batch := vector.NewBatch([]types.Type{types.Text})
	for ; batch.RowCount < 2*rowsPerReport; batch.RowCount++ {
		batch.Columns[0].AppendDatum(types.NewString("x"))
	}
	environment := &Environment{Monitor: monitorFunc(func(int64) error { return context.Canceled })}
	_, err = Compile(digest, environment).Evaluate(batch)
	require.ErrorIs(t, err, context.Canceled)
}

func TestLongNumbersAreNotFolded(t *testing.T) {
	for digitCount, expectedErr := range map[int]error{30: nil, 1000: errNotFoldable} {
		value, err := types.ParseText(types.NumericType, strings.Repeat("7", digitCount), nil)
		require.NoError(t, err)
		root, err := new(Resolver).Call("sqrt", NewConstant(value, types.NumericType))
		require.NoError(t, err)
		_, err = root.Evaluate(NewFoldingEnvironment(), nil)
		require.ErrorIs(t, err, expectedErr, "%d digits", digitCount)
	}
}
