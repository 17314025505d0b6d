package expr

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// BenchmarkEvaluation reports the time per row of vectorized and scalar evaluation.
func BenchmarkEvaluation(b *testing.B) {
	rowTypes := []types.Type{types.Int8, types.NumericType, types.TimestampTZ, types.Text, types.Float8, types.Text}
	batch := vector.NewBatch(rowTypes)
	statuses := []string{"settled", "pending", "disputed"}
	codes := make([]uint32, vector.BatchSize)
	for i := range codes {
		codes[i] = rand.Uint32N(uint32(len(statuses)))
		batch.AppendRow([]types.Datum{
			types.NewInt(rand.Int64N(1000)), types.NewNumeric(types.NumericFromFixed(rand.Int64N(1e6), 4)),
			types.NewInt(8e14 + int64(i)*1e7), types.NewString(statuses[codes[i]]), types.NewFloat(rand.Float64()), types.Null,
		})
	}
	batch.Columns[5] = &vector.Vector{
		Type: types.Text, Length: len(codes), Codes: codes,
		Dictionary: &vector.Vector{Type: types.Text, Length: len(statuses), Strings: statuses},
	}
	columns := newColumns(rowTypes...)
	amount, fee, createdAt, reference, score, status := columns[0], columns[1], columns[2], columns[3], columns[4], columns[5]
	must := func(e *Expr, err error) *Expr {
		require.NoError(b, err)
		return e
	}
	var r Resolver
	call := func(name string, arguments ...*Expr) *Expr { return must(r.Operator(name, arguments...)) }
	for name, e := range map[string]*Expr{
		"int_subtract":      call("-", amount, amount),
		"int_compare":       call(">=", amount, newLiteral("500")),
		"numeric_multiply":  call("*", fee, newLiteral("1.5")),
		"numeric_add_int":   call("+", fee, amount),
		"numeric_divide":    call("/", fee, newLiteral("3")),
		"numeric_round":     call("round", fee, newLiteral("2")),
		"float_multiply":    call("*", score, score),
		"date_trunc_hour":   call("date_trunc", newLiteral("hour"), createdAt),
		"date_trunc_month":  call("date_trunc", newLiteral("month"), createdAt),
		"local_date":        must(r.Coerce(call("timezone", newLiteral("America/New_York"), createdAt), types.Date, Explicit)),
		"date_bin":          call("date_bin", newLiteral("5 min"), createdAt, newLiteral("2020-01-01")),
		"extract_hour":      call("extract", newLiteral("hour"), createdAt),
		"epoch_bucket":      call("*", call("floor", call("/", call("extract", newLiteral("epoch"), createdAt), newLiteral("300"))), newLiteral("300")),
		"like":              call("~~", reference, newLiteral("%put%")),
		"dictionary_equals": call("=", status, newLiteral("disputed")),
		"case":              must(r.Case([]*Expr{call(">=", amount, newLiteral("500"))}, []*Expr{amount}, newLiteral("0"))),
		"case_mixed_scale":  must(r.Case([]*Expr{call(">=", amount, newLiteral("500"))}, []*Expr{fee}, newLiteral("0"))),
		"or":                NewOr(call(">=", amount, newLiteral("500")), call("<", score, newLiteral("0.5"))),
	} {
		environment := &Environment{}
		evaluator := Compile(e, environment)
		b.Run(name+"/vector", func(b *testing.B) {
			for b.Loop() {
				var err error
				if e.Type == types.Bool {
					_, err = evaluator.Select(batch, nil)
				} else {
					_, err = evaluator.Evaluate(batch)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch.RowCount), "ns/row")
		})
		b.Run(name+"/scalar", func(b *testing.B) {
			for row := batch.GetRow(0, nil); b.Loop(); {
				if _, err := e.Evaluate(environment, row); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
