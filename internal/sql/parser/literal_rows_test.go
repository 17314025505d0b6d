package parser

import (
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestLiteralRowsHaveTheTreeOfTheFullParser(t *testing.T) {
	plainItems := []string{
		"0", "007", "-0", "-5", "2147483647", "2147483648", "-2147483648", "1.50", "-0.5", "3.", "''", "'it''s'", `'a\'`, "'é),(;'", "NULL", "true", "FALSE",
		"default", "$1", "$12::int8", "'2027-01-08'::date", "NULL::timestamp", "5::numeric", " 1 ",
	}
	otherItems := []string{
		"1e3", ".5", "0x1F", "1_000", "1..2", "- 5", "--5\n1", "-5::int", "1+2", "'a'\n'b'", `E'\''`, "$$'$$", "$1a", "now()", "'a'::char", "'1'::int[]", "'",
		"1::double precision", "1::", "default::int", "/*(*/1", "(1)", "", "nulls", "falſe", "$99999999999", "1::int::text",
	}
	heads := []string{"INSERT INTO t VALUES", `insert into "a""b".t (x, "values") values `, "INSERT INTO values VALUES", "BEGIN; INSERT INTO t VALUES", "INSERT INTO t SELECT 1 UNION VALUES", "VALUES"}
	tails := []string{"", ";", " ON CONFLICT (x) DO NOTHING RETURNING x;", " UNION VALUES (1), (2)", " ORDER BY 1 LIMIT 1;", ",", ")"}
	scannedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		sql := strings.Repeat(" ", minLiteralRowsBytes)
		for range rapid.IntRange(1, 2).Draw(t, "statement count") {
			item := rapid.OneOf(rapid.SampledFrom(plainItems), rapid.SampledFrom(plainItems), rapid.SampledFrom(plainItems), rapid.SampledFrom(otherItems))
			row := rapid.Map(rapid.SliceOfN(item, 1, 3), func(items []string) string { return "(" + strings.Join(items, ",") + ")" })
			sql += rapid.SampledFrom(heads).Draw(t, "head") + strings.Join(rapid.SliceOfN(row, 2, 5).Draw(t, "rows"), ",\n") + rapid.SampledFrom(tails).Draw(t, "tail") + ";"
		}
		if actual := parseWithLiteralRows(sql, pg.Parse); actual != nil {
			scannedCount++
			expected, err := pg.Parse(sql)
			require.NoError(t, err)
			require.True(t, proto.Equal(expected, actual), "%s\n%v\n%v", sql, expected, actual)
		}
	})
	every := "INSERT INTO t VALUES (1), (" + strings.Join(plainItems, ",") + ")"
	expected, err := pg.Parse(every)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, parseWithLiteralRows(every, pg.Parse)))
	t.Log(scannedCount, "texts had literal rows")
}

func BenchmarkParseMultiRowInsert(b *testing.B) {
	sql := "INSERT INTO t VALUES " + strings.Repeat("(123456, 'some text', 19.99, '2027-01-08'::date, NULL),", 999) + "(1, '', 0, NULL, NULL)"
	for b.Loop() {
		_, err := Parse(sql)
		require.NoError(b, err)
	}
}
