package parser

import (
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
)

// parseLast returns the last statement of sql, which follows another one so that its locations are shifted.
func parseLast(t *testing.T, sql string) Statement {
	t.Helper()
	statements, err := Parse("SELECT 'é'; /* header */ " + sql)
	require.NoError(t, err)
	return statements[len(statements)-1]
}

func TestExtractExpression(t *testing.T) {
	for _, text := range []string{
		"0", "- 5", "- (5)", "NULL", "'a'\n'b'", `U&'d!0061' UESCAPE '!'`, `U&"\0061"`, "$x$ ) $x$", "(a OR b) IS NULL", "((a + b) * c) - d",
		"a /* ) */ + -- (\n b", "(a)[1]", "(a).b", "(a, b) = (c, d)", "CASE WHEN a THEN 1 END", "a::timestamp(3) with time zone", "a::int[]",
		"interval '1' day", "current_timestamp", "1 + (SELECT 1)", "(a COLLATE \"C\")::text", "ARRAY[[1], [2]]", "f()", "a IS NOT DISTINCT FROM (b)",
	} {
		for _, sql := range []string{
			"ALTER TABLE t ALTER c SET DEFAULT " + text, "ALTER TABLE t ALTER c SET DEFAULT ((" + text + ")) -- end\n, DROP d;",
		} {
			statement := parseLast(t, sql)
			actual, err := NewExcerpter(statement).ExtractExpression(statement.Node.GetAlterTableStmt().Cmds[0].GetAlterTableCmd().Def)
			require.NoError(t, err, sql)
			require.Equal(t, text, actual)
		}
	}
}

func TestExtractViewQuery(t *testing.T) {
	for sql, expected := range map[string]string{
		"CREATE VIEW v AS SELECT 1 AS a -- end":                  "SELECT 1 AS a",
		"CREATE VIEW public.as (a) AS (TABLE t) UNION (TABLE u)": "(TABLE t) UNION (TABLE u)",
		"CREATE VIEW v AS (VALUES (1)) ;":                        "(VALUES (1))",
		"CREATE RECURSIVE VIEW v (n) AS SELECT 1":                `WITH RECURSIVE "v" ("n") AS (SELECT 1) SELECT "n" FROM "v"`,
	} {
		statement := parseLast(t, sql)
		actual, err := NewExcerpter(statement).ExtractViewQuery(statement.Node.GetViewStmt())
		require.NoError(t, err, sql)
		require.Equal(t, expected, actual)
	}
}

func TestEditText(t *testing.T) {
	actual, err := EditText(ParseExpression, `f(E'\'', 'kept', U&'!0061' UESCAPE '!', $$b$$)`, func(node *pg.Node) Edits {
		arguments := node.GetFuncCall().Args
		return Edits{Literals: map[*pg.A_Const]string{arguments[0].GetAConst(): "it's", arguments[2].GetAConst(): "", arguments[3].GetAConst(): "c", {}: "ignored"}}
	})
	require.NoError(t, err)
	require.Equal(t, `f('it''s', 'kept', '', 'c')`, actual)

	actual, err = EditText(ParseQuery, `SELECT FROM a, pg_temp . "B"`, func(node *pg.Node) Edits {
		items := node.GetSelectStmt().FromClause
		return Edits{Relations: map[*pg.RangeVar]string{items[0].GetRangeVar(): "Books", items[1].GetRangeVar(): "pg_temp_1"}}
	})
	require.NoError(t, err)
	require.Equal(t, `SELECT FROM "Books".a, pg_temp_1. "B"`, actual)
}
