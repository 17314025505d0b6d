package types_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tessel/internal/pgtest"
	"tessel/internal/sqlerror"
	"tessel/internal/types"
)

type sample struct {
	valueType types.Type
	text      string
}

func readSamples(t testing.TB) (samples []sample) {
	content, err := os.ReadFile("testdata/input.txt")
	require.NoError(t, err)
	for line := range strings.SplitSeq(string(content), "\n") {
		names, texts, ok := strings.Cut(line, ": ")
		if !ok || strings.HasPrefix(line, "#") {
			continue
		}
		for name := range strings.FieldsSeq(names) {
			valueType, ok := types.LookupName(name)
			require.True(t, ok, name)
			for text := range strings.SplitSeq(texts, " | ") {
				samples = append(samples, sample{valueType, text})
			}
		}
	}
	return samples
}

func generateSamples() (samples []sample) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		number := fmt.Sprintf("%d.%de%d", random.Int64()>>random.IntN(64)-5, random.Int64()>>random.IntN(64), random.IntN(40)-30)
		instant := time.Unix(random.Int64N(8e9)-4e9, random.Int64N(1e9)).UTC()
		interval := fmt.Sprintf("%.2f mons %.3f days %.5f hours", random.NormFloat64()*20, random.NormFloat64()*20, random.NormFloat64()*20)
		// Large round numbers can be halfway between two floats.
		round := fmt.Sprintf("%de%d", 1+random.IntN(1000), 5+random.IntN(20))
		samples = append(samples, sample{types.Float4, round}, sample{types.Float8, round})
		samples = append(samples, sample{types.NumericType, number}, sample{types.Float8, number}, sample{types.IntervalType, interval},
			sample{types.TimestampTZ, instant.Format(time.RFC3339Nano)}, sample{types.TimestampTZ, instant.Format(time.DateTime)})
	}
	return samples
}

func TestFormatsMatchPostgreSQL(t *testing.T) {
	const zoneName = "America/New_York"
	zone, err := types.LoadTimeZone(zoneName)
	require.NoError(t, err)
	connection := pgtest.Start(t).Connect(t).PgConn()
	require.NoError(t, connection.Exec(t.Context(), "SET TIME ZONE '"+zoneName+"'").Close())
	for _, input := range append(readSamples(t), generateSamples()...) {
		t.Run(input.valueType.CatalogName()+" "+input.text, func(t *testing.T) {
			result := connection.ExecParams(t.Context(), "SELECT $1, $1", [][]byte{[]byte(input.text)},
				[]uint32{input.valueType.OID()}, nil, []int16{0, 1}).Read()
			value, err := types.ParseText(input.valueType, input.text, zone)
			if result.Err != nil {
				var expected *pgconn.PgError
				require.ErrorAs(t, result.Err, &expected)
				require.Equal(t, sqlerror.Code(expected.Code), sqlerror.GetCode(err))
				return
			}
			require.NoError(t, err)
			expectedText, expectedBinary := string(result.Rows[0][0]), result.Rows[0][1]
			require.Equal(t, expectedText, types.FormatText(input.valueType, value, zone))
			decoded, err := types.ParseBinary(input.valueType, expectedBinary)
			require.NoError(t, err)
			require.Equal(t, value.Normalize(), decoded.Normalize())
			require.Equal(t, expectedText, types.FormatText(input.valueType, decoded, zone))
			require.Equal(t, expectedBinary, types.AppendBinary([]byte{}, input.valueType, decoded))
		})
	}
}

// drawDamaged returns data with one span replaced by bytes that occur in valid input.
func drawDamaged(t *rapid.T, data []byte) []byte {
	start := rapid.IntRange(0, len(data)).Draw(t, "start")
	end := rapid.IntRange(start, min(start+3, len(data))).Draw(t, "end")
	inserted := rapid.SliceOfN(rapid.SampledFrom([]byte("0199999-+.:/ eTP{}\",\\\x00\x01\x7f\xff")), 0, 20).Draw(t, "inserted")
	return append(append(data[:start:start], inserted...), data[end:]...)
}

func TestDamagedInputIsRejectedOrRoundTrips(t *testing.T) {
	samples := readSamples(t)
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			input := samples[rapid.IntRange(0, len(samples)-1).Draw(t, "sample")]
			value, err := types.ParseText(input.valueType, string(drawDamaged(t, []byte(input.text))), nil)
			if err != nil {
				require.NotEqual(t, sqlerror.InternalError, sqlerror.GetCode(err))
				continue
			}
			reparsed, err := types.ParseText(input.valueType, types.FormatText(input.valueType, value, nil), nil)
			require.NoError(t, err)
			require.Equal(t, value, reparsed)

			encoded := types.AppendDatum(nil, value)
			var decoded types.Datum
			require.NoError(t, decoded.UnmarshalBinary(encoded))
			require.Equal(t, value, decoded)
			require.Error(t, decoded.UnmarshalBinary(encoded[:len(encoded)-1]))

			if value, err = types.ParseBinary(input.valueType, drawDamaged(t, types.AppendBinary(nil, input.valueType, value))); err == nil {
				reparsed, err = types.ParseBinary(input.valueType, types.AppendBinary(nil, input.valueType, value))
				require.NoError(t, err)
				require.Zero(t, types.Compare(value, reparsed))
			}
		}
	})
}

func listCommonSamples(t testing.TB) []sample {
	money, err := types.NumericType.WithModifiers(18, 4)
	require.NoError(t, err)
	return []sample{
		{types.Int8, "1234567890"}, {money, "1234.56"}, {types.Float8, "1234.56"}, {types.Text, "settled"}, {types.Bool, "t"},
		{types.Date, "2024-02-29"}, {types.TimestampTZ, "2024-02-29 13:14:15.678901+00"},
	}
}

func TestCommonTypesDoNotAllocate(t *testing.T) {
	buffer := make([]byte, 0, 100)
	for _, input := range listCommonSamples(t) {
		require.Zero(t, testing.AllocsPerRun(10, func() {
			value, err := types.ParseText(input.valueType, input.text, time.UTC)
			types.AppendText(buffer, input.valueType, value, time.UTC)
			if encoded := types.AppendBinary(buffer, input.valueType, value); err == nil && input.valueType != types.Text {
				_, err = types.ParseBinary(input.valueType, encoded)
			}
			if err != nil {
				t.Error(err)
			}
		}), input.valueType)
	}
}

func BenchmarkFormats(b *testing.B) {
	for _, input := range listCommonSamples(b) {
		value, err := types.ParseText(input.valueType, input.text, nil)
		require.NoError(b, err)
		encoded, buffer := types.AppendBinary(nil, input.valueType, value), make([]byte, 0, 100)
		for name, run := range map[string]func(){
			"ParseText":    func() { _, _ = types.ParseText(input.valueType, input.text, nil) },
			"ParseBinary":  func() { _, _ = types.ParseBinary(input.valueType, encoded) },
			"AppendText":   func() { types.AppendText(buffer, input.valueType, value, nil) },
			"AppendBinary": func() { types.AppendBinary(buffer, input.valueType, value) },
		} {
			b.Run(name+"/"+input.valueType.CatalogName(), func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
	}
}
