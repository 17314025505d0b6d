package types_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/pgtest"
	"tessel/internal/types"
)

func drawDateTimeText(random *rand.Rand) string {
	pick := func(choices string) string {
		options := strings.Split(choices, "|")
		return options[random.IntN(len(options))]
	}
	const dateField = "1|2|02|03|12|13|31|69|99|001|041|2024|1999|Jan|feb|March|Sept|Septe"
	separator := pick("-|-|/|.| | |, ")
	fields := []string{pick(dateField) + separator + pick(dateField) + pick(separator+"|"+separator+"| ") + pick(dateField)}
	if random.IntN(4) == 0 {
		fields[0] = pick("20240102|240102|2024-01-02|2024-01-02|1999.008|J2451187|")
	}
	for range random.IntN(4) {
		fields = append(fields, pick("03:04|3:04:05.5|12:00|00:30|24:00|04:05.6|0304|030405|T03:04|am|PM|BC|AD|+02|-0830|+5:30|+123|-1|Z|PST|MSK|"+
			"UTC+3|AAA5BBB|Europe/Paris|Japan|Tue|Tues|Satur|at|dst|1|030405-08|T030405.5|- 2|(UTC)|UTC|z|Etc/GMT+3|,|23:59:60|Feb|1999"))
	}
	if random.IntN(4) == 0 {
		random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	}
	return strings.Join(fields, pick(" | | | |"))
}

func drawIntervalText(random *rand.Rand) (text string) {
	parts := strings.Split("1|-2|+3|1.5|-0.25|10|1-2|-1-2|1:02|-1:02:03.5|1:02.5|day|days|h|mons|years|min|s|ms|week|ago|@|-|P|T|1D|2M|1.5S|3H|.5|1.|,|m|us|1-13", "|")
	for range 1 + random.IntN(5) {
		text += parts[random.IntN(len(parts))] + "  "[:min(random.IntN(4), 1)]
	}
	return text
}

// Each of Tessel and PostgreSQL accepts some irregular input that the other refuses. What both accept has one value.
func TestAcceptedDateTimeInputMatchesPostgreSQL(t *testing.T) {
	connection, random := pgtest.Start(t).Connect(t).PgConn(), rand.New(rand.NewPCG(1, 0))
	orderNames := []string{types.MonthFirst: "MDY", types.DayFirst: "DMY", types.YearFirst: "YMD"}
	for comparedCount := 0; comparedCount < 12000; {
		valueType := []types.Type{types.Date, types.TimestampTZ, types.TimestampTZ, types.Time, types.IntervalType}[random.IntN(5)]
		text := drawDateTimeText(random)
		if valueType == types.IntervalType {
			text = drawIntervalText(random)
		}
		order := random.IntN(len(orderNames))
		value, err := types.InputSettings{DateOrder: types.DateOrder(order)}.ParseText(valueType, text)
		if err != nil {
			continue
		}
		require.NoError(t, connection.Exec(t.Context(), "SET DateStyle = "+orderNames[order]).Close())
		result := connection.ExecParams(t.Context(), "SELECT $1", [][]byte{[]byte(text)}, []uint32{valueType.OID()}, nil, nil).Read()
		if result.Err == nil {
			comparedCount++
			assert.Equal(t, string(result.Rows[0][0]), types.FormatText(valueType, value, nil), "%s %s %q", orderNames[order], valueType.CatalogName(), text)
		}
	}
}

func TestIrregularInputIsReadWholeOrRefused(t *testing.T) {
	for _, example := range []struct {
		valueType      types.Type
		text, expected string
	}{
		{types.Timestamp, "2024-03-05-14:30:00", ""},
		{types.TimestampTZ, "05-Mar-2024-14:30:00", ""},
		{types.Timestamp, "2024-03-05 2:30 am pm", ""},
		{types.Date, "Jan-2024 feb", ""},
		{types.Timestamp, "14:30 Tue 2024-03-05", "2024-03-05 14:30:00"},
		{types.Date, "Jan-08 1999", "1999-01-08"},
		{types.Time, "2024-01-02 030405.5 Europe/Paris", "03:04:05.5"},
		{types.Timestamp, "20240102 Weds03:04", "2024-01-02 03:04:00"},
		{types.Date, "03:04 Jan 02 120304", "120304-01-02"},
		{types.IntervalType, "P1.2M", "1 mon 5 days 24:00:00"},
		{types.Date, "2-Jan-2024Z", "2024-01-02"},
		{types.Date, "2024-Jan02", "2024-01-02"},
		{types.Date, "2024-Jan12", ""},
		{types.Date, "1/2/2024 3:04PM-05:00", "2024-01-02"},
		{types.Timestamp, "1/2/2024 3:04AM-05:00", "2024-01-02 03:04:00"},
		{types.Timestamp, "1/2/2024 3:04PM-05:00", ""},
		{types.TimestampTZ, "2024-01-02Z03:04", "2024-01-02 03:04:00+00"},
		{types.Time, "2024-01-02T03:04 Europe/Paris", "03:04:00"},
		{types.IntervalType, "1:02 1.5 years", "1 year 6 mons 01:02:00"},
		{types.IntervalType, "1:02 1.5 days", ""},
		{types.IntervalType, "5 1 hour", "5 days 01:00:00"},
		{types.IntervalType, "1-2.5", "1 year 2 mons 00:00:00.5"},
		{types.IntervalType, "1--2", ""},
		{types.IntervalType, "1-1.", "1 year 1 mon"},
		{types.IntervalType, "-.", ""},
		{types.Time, "2024.002 0304 Europe/Paris", "03:04:00"},
		{types.Time, "2024.366 BC 03:04 Europe/Paris", "03:04:00"},
		{types.Time, "2024.367 03:04 Europe/Paris", ""},
		{types.Time, "2024.002 Europe/Paris", ""},
		{types.IntervalType, " P1D ", "1 day"},
		{types.JSONB, `{"\ud800": 1, "\ud801": 2}`, ""},
		{types.JSONB, `"\ud83d\ude00"`, "\"\U0001f600\""},
		{types.Text.Array(), `{a\}`, ""},
		{types.Bytea, `\x6 16`, ""},
	} {
		value, err := types.ParseText(example.valueType, example.text, nil)
		if example.expected == "" {
			assert.Error(t, err, example.text)
		} else if assert.NoError(t, err, example.text) {
			assert.Equal(t, example.expected, types.FormatText(example.valueType, value, nil), example.text)
		}
	}
}
