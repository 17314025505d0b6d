package parser

import (
	"strings"
	"testing"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNormalize(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT a1,\n\t\"b'2\" FROM t WHERE c = $1 AND d > -1.5 AND e = true": `SELECT a1, "b'2" FROM t WHERE c = $1 AND d > ? AND e = ?`,
		"ALTER USER ann PASSWORD 'it''s secret'":                              "ALTER USER ann PASSWORD ?",
		"INSERT INTO t VALUES (1, 'a'), (-2,'b'),(3, x'ff')":                  "INSERT INTO t VALUES (?)",
		"SELECT $tag$ a $$ b $tag$ || U&'c' || a$b$ FROM t":                   "SELECT ? || ? || a$b$ FROM t",
		"SELECT E'a\\'b' -- c\n 'd\\'e', date'f\\' /* g /* h */ i */":         "SELECT ? ?, date?",
		`UPDATE t SET n=n-5, a=(a) -.5, b="b"-1-2, c=$1-3, d=-4, j=j#-'{a}'`:  `UPDATE t SET n=n-?, a=(a) -?, b="b"-?-?, c=$1-?, d=?, j=j#-?`,
		"-- ping": "",
	} {
		require.Equal(t, expected, Normalize(text), text)
	}
	long := Normalize("SELECT " + strings.Repeat("ä", MaxNormalizedBytes))
	require.True(t, utf8.ValidString(long))
	require.LessOrEqual(t, len(long), MaxNormalizedBytes+len("…"))
}

// The marker Z must survive exactly where PostgreSQL's scanner finds it outside literals and comments.
func TestNormalizeAgreesWithTheScanner(t *testing.T) {
	pieces := []string{"Z", "Z", "'", "'", "'Z'", `"`, `\`, `\'`, "E'", "b'", "U&", "$$", "$a$", "$1", "--", "/*", "*/", "\n", " ", ",", "(", ")", "1", ".", "+"}
	rapid.Check(t, func(t *rapid.T) {
		for _, drawn := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(pieces), 1, 12), 100, 100).Draw(t, "texts") {
			text := strings.Join(drawn, "")
			normalized := Normalize(text)
			scanned, err := pg.Scan(text)
			if err != nil {
				continue
			}
			// The grammar has no two literals in a row, no dot after one, and no lone dollar sign.
			expectedCount, previous, isInvalid := 0, pg.Token_NUL, false
			for _, token := range scanned.Tokens {
				switch token.Token {
				case pg.Token_SQL_COMMENT, pg.Token_C_COMMENT:
					continue
				case pg.Token_SCONST, pg.Token_USCONST, pg.Token_BCONST, pg.Token_XCONST, pg.Token_ICONST, pg.Token_FCONST:
					isInvalid, previous = isInvalid || previous == pg.Token_SCONST, pg.Token_SCONST
				default:
					isInvalid = isInvalid || token.Token == pg.Token_DOT_DOT || token.Token == '$' || (previous == pg.Token_SCONST && token.Token == pg.Token_ASCII_46)
					expectedCount, previous = expectedCount+strings.Count(text[token.Start:token.End], "Z"), token.Token
				}
			}
			if !isInvalid {
				require.Equal(t, expectedCount, strings.Count(normalized, "Z"), "%q became %q", text, normalized)
			}
		}
	})
}

func BenchmarkNormalize(b *testing.B) {
	const text = "SELECT balance, currency FROM accounts WHERE id = 4711"
	for name, run := range map[string]func(){
		"Normalize": func() { Normalize(text) }, "Scan": func() { _, _ = pg.Scan(text) }, "Parse": func() { _, _ = Parse(text) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
