package expr

import (
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// drawBatch returns rows with each column in a random layout.
func drawBatch(s sampler, rowTypes []types.Type, rows [][]types.Datum) *vector.Batch {
	batch := vector.NewBatch(rowTypes)
	for _, row := range rows {
		batch.AppendRow(row)
	}
	for i, column := range batch.Columns {
		isUniform := !slices.ContainsFunc(rows, func(row []types.Datum) bool { return row[i] != rows[0][i] })
		if isUniform && s.IntN(2) == 0 {
			column.SetConstant(rows[0][i], len(rows))
		} else if s.IntN(3) == 0 {
			encoded := &vector.Vector{Type: column.Type, Length: len(rows), Dictionary: vector.New(column.Type)}
			var entries []types.Datum
			for _, row := range rows {
				if !slices.Contains(entries, row[i]) {
					entries = append(entries, row[i])
					encoded.Dictionary.AppendDatum(row[i])
				}
				encoded.Codes = append(encoded.Codes, uint32(slices.Index(entries, row[i])))
			}
			batch.Columns[i] = encoded
		}
	}
	return batch
}

func checkVectorized(t *testing.T, s sampler, environment *Environment, e *Expr, rowTypes []types.Type, rows [][]types.Datum) {
	checkEvaluator(t, s, Compile(e, environment), rowTypes, rows)
}

// checkEvaluator requires that evaluator fails if the scalar path fails on some
// row, and that both give identical datums on the other rows.
func checkEvaluator(t *testing.T, s sampler, evaluator *Evaluator, rowTypes []types.Type, rows [][]types.Datum) {
	e := evaluator.expr
	var validRows [][]types.Datum
	var expected []types.Datum
	for _, row := range rows {
		if value, err := e.Evaluate(evaluator.compiler.environment, row); err == nil {
			validRows, expected = append(validRows, row), append(expected, value)
		}
	}
	if len(validRows) < len(rows) {
		_, err := evaluator.Evaluate(drawBatch(s, rowTypes, rows))
		require.Error(t, err, "%s on %v", e, rows)
	}
	if len(validRows) == 0 {
		return
	}
	batch := drawBatch(s, rowTypes, validRows)
	values, err := evaluator.Evaluate(batch)
	require.NoError(t, err, "%s on %v", e, validRows)
	require.Equal(t, len(validRows), values.Length)
	var candidates []uint32
	expectedRows := []uint32{}
	selectsAll := s.IntN(2) == 0
	for i, value := range expected {
		require.Equal(t, value, values.Get(i), "%s on %v", e, validRows[i])
		if selectsAll || i == 0 || s.IntN(2) == 0 {
			if !selectsAll {
				candidates = append(candidates, uint32(i))
			}
			if value.Bool() {
				expectedRows = append(expectedRows, uint32(i))
			}
		}
	}
	if e.Type == types.Bool {
		selected, err := evaluator.Select(batch, candidates)
		require.NoError(t, err)
		require.Equal(t, expectedRows, selected, "%s on %v", e, validRows)
	}
}

// treeTypes are the types of the columns and nodes of random trees.
var treeTypes = []types.Type{
	types.Bool, types.Bool, types.Int4, types.Int8, types.Int8, types.NumericType, types.NumericType,
	types.Float8, types.Text, types.Text, types.TimestampTZ,
}

type treeGenerator struct {
	t *testing.T
	sampler
	resolver Resolver
}

// drawRows gives the numerics of a column one scale in most batches, as a table does.
func (g *treeGenerator) drawRows(count int) [][]types.Datum {
	rows := make([][]types.Datum, count)
	isTabular, scale := g.IntN(3) > 0, g.IntN(3)
	for i := range rows {
		for column, columnType := range treeTypes {
			value := g.draw(g.t, columnType, "")
			if isTabular && !value.IsNull() {
				switch small := g.Int64N(41) - 20; columnType {
				case types.Int4, types.Int8:
					value = types.NewInt(small)
				case types.NumericType:
					value = types.NewNumeric(types.NumericFromFixed(small, scale*(column%2)))
				case types.Float8:
					value = types.NewFloat(float64(small) / 4)
				case types.TimestampTZ:
					value = types.NewInt(int64(scale)*100*types.MicrosecondsPerDay + small*12345*types.MicrosecondsPerSecond)
				}
			}
			rows[i] = append(rows[i], value)
		}
	}
	return rows
}

func (g *treeGenerator) must(e *Expr, err error) *Expr {
	require.NoError(g.t, err)
	return e
}

// drawConstant returns a cast of a literal, which keeps its type when printed.
func (g *treeGenerator) drawConstant(t types.Type, sampleSets string) *Expr {
	literal := g.draw(g.t, t, sampleSets)
	if !literal.IsNull() {
		literal = types.NewString(types.FormatText(t, literal, nil))
	}
	return &Expr{Kind: KindCast, Type: t, Arguments: []*Expr{NewConstant(literal, types.Unknown)}}
}

func (g *treeGenerator) drawTree(t types.Type, depth int) *Expr {
	if depth == 0 || g.IntN(8) == 0 {
		if g.IntN(4) == 0 {
			return g.drawConstant(t, "")
		}
		return pick(g.sampler, slices.DeleteFunc(newColumns(treeTypes...), func(column *Expr) bool { return column.Type != t })...)
	}
	draw := func(t types.Type) *Expr { return g.drawTree(t, depth-1) }
	r := &g.resolver
	switch choice := g.IntN(10); {
	case choice == 0:
		return g.must(r.Case([]*Expr{draw(types.Bool), draw(types.Bool)}, []*Expr{draw(t), draw(t)}, draw(t)))
	case choice == 6:
		results := []*Expr{g.drawConstant(t, ""), g.drawConstant(t, "")}
		return g.must(r.Case([]*Expr{draw(types.Bool), draw(types.Bool)}, results, g.drawConstant(t, "")))
	case choice == 1:
		return g.must(r.Coalesce(g.must(r.NullIf(draw(t), draw(t))), draw(t), draw(t)))
	case t == types.Bool:
		return g.drawPredicate(draw)
	case t == types.Text:
		return g.must(r.Operator("||", g.must(r.Call("upper", draw(t))), draw(t)))
	case t == types.TimestampTZ && choice < 5:
		return g.must(r.Call("date_bin", g.drawConstant(types.IntervalType, ""), draw(t), NewConstant(types.NewInt(-1e15), t)))
	case t == types.TimestampTZ:
		return g.must(r.Call("date_trunc", g.drawConstant(types.Text, "unit"), draw(t)))
	case t == types.NumericType && choice == 2:
		return g.must(r.Call("extract", g.drawConstant(types.Text, "unit field"), draw(types.TimestampTZ)))
	case t == types.NumericType && choice == 5:
		quotient := g.must(r.Operator("/", draw(t), draw(t)))
		if g.IntN(2) == 0 {
			return g.must(r.Call(pick(g.sampler, "round", "trunc"), quotient, NewConstant(types.NewInt(g.Int64N(5)), types.Int4)))
		}
		return g.must(r.Call(pick(g.sampler, "floor", "ceil", "round"), quotient))
	case choice == 3:
		return g.must(r.Coerce(draw(pick(g.sampler, types.Int4, types.Int8, types.NumericType)), t, Explicit))
	case choice == 4:
		return g.must(r.Coerce(g.must(r.Call(pick(g.sampler, "-", "abs", "floor", "round"), draw(t))), t, Explicit))
	default:
		return g.must(r.Operator(pick(g.sampler, "+", "-", "*", "/"), draw(t), draw(pick(g.sampler, t, types.Int4))))
	}
}

func (g *treeGenerator) drawPredicate(draw func(types.Type) *Expr) *Expr {
	r, t := &g.resolver, pick(g.sampler, treeTypes...)
	operator := pick(g.sampler, "=", "<>", "<", "<=", ">", ">=")
	switch g.IntN(10) {
	case 0:
		return NewAnd(draw(types.Bool), draw(types.Bool), draw(types.Bool))
	case 1:
		return NewOr(draw(types.Bool), draw(types.Bool), draw(types.Bool))
	case 2:
		return NewNot(draw(types.Bool))
	case 3:
		return NewIsNull(draw(t))
	case 4:
		return g.must(r.NotDistinct(draw(t), draw(t)))
	case 5:
		list := []*Expr{pick(g.sampler, draw(t), g.drawConstant(t, ""))}
		for range g.IntN(12) {
			list = append(list, g.drawConstant(t, ""))
		}
		return g.must(r.In(draw(t), list...))
	case 6:
		return g.must(r.Quantified(operator, g.IntN(2) == 0, draw(types.Int8), g.drawConstant(types.Int4.Array(), "")))
	case 7:
		return g.must(r.Quantified("~~", g.IntN(2) == 0, draw(types.Text), g.drawConstant(types.Text.Array(), "")))
	default:
		return g.must(r.Operator(operator, draw(t), draw(t)))
	}
}

func TestDecodedTreesEvaluateLikeRows(t *testing.T) {
	generator := treeGenerator{t: t, sampler: newSampler(t)}
	for range 100 * *caseCount {
		zone, err := types.LoadTimeZone(pick(generator.sampler, "UTC", "America/New_York", "Asia/Kolkata"))
		require.NoError(t, err)
		var sent, received struct {
			Expr        *Expr
			Environment Environment
		}
		sent.Expr, sent.Environment.TimeZone.Location = generator.drawTree(pick(generator.sampler, treeTypes...), 1+generator.IntN(4)), zone
		encoded, err := cbor.Marshal(sent)
		require.NoError(t, err)
		require.NoError(t, cbor.Unmarshal(encoded, &received))
		require.True(t, sent.Expr.Equal(received.Expr), "%s became %s", sent.Expr, received.Expr)
		require.Equal(t, sent.Environment, received.Environment)

		evaluator := Compile(received.Expr, &received.Environment)
		for range 3 {
			checkEvaluator(t, generator.sampler, evaluator, treeTypes, generator.drawRows(1+generator.IntN(20)))
		}
		// A long batch fills the memos of calls, and its repetition finds every result there.
		if generator.IntN(8) == 0 {
			rows := slices.Repeat(generator.drawRows(8), minMemoizedRowCount/4)
			checkEvaluator(t, generator.sampler, evaluator, treeTypes, rows)
			checkEvaluator(t, generator.sampler, evaluator, treeTypes, rows)
		}
	}
}

func newDictionaryBatch(codes []uint32, entries ...int64) *vector.Batch {
	dictionary := &vector.Vector{Type: types.Int8, Length: len(entries), Ints: entries}
	return &vector.Batch{RowCount: len(codes), Columns: []*vector.Vector{{Type: types.Int8, Length: len(codes), Codes: codes, Dictionary: dictionary}}}
}

func TestFunctionRunsOncePerDictionaryEntryAndConstant(t *testing.T) {
	callCount := 0
	resolver := Resolver{Functions: map[string][]*Function{"count_call": {{
		Name: "count_call", Signature: Signature{Arguments: []types.Type{types.Int8}, Result: types.Int8},
		Evaluate: func(_ *Call, arguments []types.Datum) (types.Datum, error) {
			callCount++
			return arguments[0], nil
		},
	}}}}
	batch := newDictionaryBatch([]uint32{0, 1, 1, 0, 1}, 10, 20)
	for operand, expectedCount := range map[*Expr]int{NewColumn(0, types.Int8): 2, NewParameter(0, types.Int8): 1} {
		e, err := resolver.Call("count_call", operand)
		require.NoError(t, err)
		require.False(t, e.IsSerializable())
		evaluator := Compile(e, &Environment{Parameters: []types.Datum{types.NewInt(20)}})
		callCount = 0
		for range 3 {
			values, err := evaluator.Evaluate(batch)
			require.NoError(t, err)
			require.Equal(t, types.NewInt(20), values.Get(4))
		}
		require.Equal(t, expectedCount, callCount)
	}
}

func TestUnusedDictionaryEntryRaisesNoError(t *testing.T) {
	e, err := new(Resolver).Operator("/", NewConstant(types.NewInt(100), types.Int8), NewColumn(0, types.Int8))
	require.NoError(t, err)
	evaluator := Compile(e, &Environment{})
	values, err := evaluator.Evaluate(newDictionaryBatch([]uint32{1, 1, 1}, 0, 20))
	require.NoError(t, err)
	require.Equal(t, types.NewInt(5), values.Get(2))
	_, err = evaluator.Evaluate(newDictionaryBatch([]uint32{1, 0, 1}, 0, 20))
	require.Equal(t, sqlerror.DivisionByZero, sqlerror.GetCode(err))
}

func TestRoundedQuotientsAgreeWithTwoRoundings(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scale, rounding := rapid.IntRange(0, 6).Draw(t, "scale"), types.Rounding(rapid.IntRange(0, 3).Draw(t, "rounding"))
		divisor := rapid.Int64Range(1, 1e16).Draw(t, "divisor")
		// The quotient is next to a multiple of half its last digit.
		halfCount := rapid.Int64Range(-2e16/divisor, 2e16/divisor).Draw(t, "halfCount")
		dividend := halfCount*divisor/2/types.PowerOfTen(scale) + rapid.Int64Range(-1, 1).Draw(t, "offset")
		row := []types.Datum{types.NewNumeric(types.NumericFromInt(dividend)), types.NewNumeric(types.NumericFromInt(divisor))}
		batch := vector.NewBatch([]types.Type{types.NumericType, types.NumericType})
		batch.AppendRow(row)
		batch.AppendRow(row)
		e := newRoundedQuotient(&Expr{Arguments: newColumns(types.NumericType, types.NumericType)}, scale, rounding)
		expected, err := e.Evaluate(&Environment{}, row)
		require.NoError(t, err)
		actual, err := Compile(e, &Environment{}).Evaluate(batch)
		require.NoError(t, err)
		require.Equal(t, expected, actual.Get(1))
	})
}

func TestQuotientKernelAcceptsEpochBuckets(t *testing.T) {
	epoch, width := types.NumericFromFixed(4_000_000_299_999_999, 6), types.NumericFromInt(300)
	arguments := []*vector.Vector{vector.NewConstant(types.NumericType, types.NewNumeric(epoch), 1), vector.NewConstant(types.NumericType, types.NewNumeric(width), 1)}
	result := vector.New(types.NumericType)
	result.Resize(1)
	require.True(t, newQuotientKernel(0, types.RoundFloor)(&Call{}, arguments, result))
	require.Equal(t, []int64{13_333_334}, result.Ints)
}
