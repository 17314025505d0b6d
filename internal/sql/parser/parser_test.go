package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

func TestParseSplitsStatements(t *testing.T) {
	statements, err := Parse("SELECT 1; ; SELECT 'é;' ")
	require.NoError(t, err)
	require.Len(t, statements, 2)
	require.Equal(t, "SELECT 1", statements[0].Text)
	require.Equal(t, "SELECT 'é;'", statements[1].Text)

	statements, err = Parse("-- ping")
	require.NoError(t, err)
	require.Empty(t, statements)
}

func parseInvalid(t *testing.T, sql string) *sqlerror.Error {
	t.Helper()
	_, err := Parse(sql)
	var parseError *sqlerror.Error
	require.ErrorAs(t, err, &parseError)
	return parseError
}

func TestSyntaxErrorHasCharacterPosition(t *testing.T) {
	parseError := parseInvalid(t, "SELECT 'é' FROM FROM")
	require.Equal(t, sqlerror.SyntaxError, parseError.Code)
	require.Equal(t, 17, parseError.Position)
}

func TestInvalidEncodingIsRejected(t *testing.T) {
	for _, sql := range []string{"SELECT 1\x00 + 1", "SELECT '\xff'"} {
		require.Equal(t, sqlerror.CharacterNotInRepertoire, parseInvalid(t, sql).Code)
	}
}

func TestDeepStatementsAreRejected(t *testing.T) {
	const termCount = 30_000
	for _, term := range []string{
		"+1", "::int", " IS NULL", " UNION SELECT 1, 1", " + t.and", " + t./**/or", " + (1, 1)", " AT TIME ZONE 'UTC'",
		" + CASE WHEN a OR b THEN t.end END", " BETWEEN 1 AND 2 IS NULL", ` COLLATE "C"`,
	} {
		require.Equal(t, sqlerror.StatementTooComplex, parseInvalid(t, "SELECT 1"+strings.Repeat(term, termCount)).Code, term)
	}
	for _, sql := range []string{
		"SELECT 1 FROM t" + strings.Repeat(" JOIN t ON a AND b", termCount),
		"SELECT " + strings.Repeat("(", termCount),
		"SELECT " + strings.Repeat("NOT ", termCount) + "true",
		"SELECT " + strings.Repeat("(", 100) + "1" + strings.Repeat(strings.Repeat("+1", 300)+")", 100),
	} {
		require.Equal(t, sqlerror.StatementTooComplex, parseInvalid(t, sql).Code)
	}
}

func TestLongFlatStatementsAreAccepted(t *testing.T) {
	const termCount = 5_000
	for _, sql := range []string{
		"SELECT 1 IN (0" + strings.Repeat(", -1", termCount) + ")",
		"INSERT INTO t VALUES (1)" + strings.Repeat(", (1 + 1, 'a'::text)", termCount),
		"SELECT a = 1" + strings.Repeat(" OR a BETWEEN 1 AND 2", termCount),
		"SELECT CASE" + strings.Repeat(" WHEN a = 1 THEN 2", termCount) + " END",
		strings.Repeat("SELECT 1 UNION SELECT 2;", termCount),
		"SELECT 1" + strings.Repeat("+1", MaxDepth-10),
	} {
		_, err := Parse(sql)
		require.NoError(t, err)
	}
}

func TestParseExpressionRejectsList(t *testing.T) {
	_, err := ParseExpression("1), (2")
	require.Error(t, err)
}

func FuzzParse(f *testing.F) {
	f.Add("SELECT a, count(*) FROM t WHERE b IN (1, 2) GROUP BY 1; END")
	f.Add(strings.Repeat("CASE ([", 200))
	f.Fuzz(func(t *testing.T, sql string) {
		statements, _ := Parse(sql)
		for _, statement := range statements {
			require.Contains(t, sql, statement.Text)
		}
	})
}
