package parser

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tessel/internal/sqlerror"
)

// MaxDepth limits the nesting of a statement. libpg_query overflows a 1 MB stack
// at about 5,000 levels. Lists (IN, VALUES, AND, OR) are flat and do not count.
const MaxDepth = 1000

// bracket accumulates an upper bound on the depth of the syntax tree between an
// opening token (a parenthesis, a square bracket or CASE) and its closing token.
// A term is the text between two tokens that separate the items of a flat list.
type bracket struct {
	isCase bool
	// chainLength counts the tokens that nest across terms: set operations and joins.
	chainLength int
	// operatorCount and innerDepth describe the current term: its operator and
	// keyword tokens, and its deepest closed bracket.
	operatorCount, innerDepth int
	// termDepth is the depth of the deepest finished term.
	termDepth int
	// openBetweenCount counts the BETWEENs whose AND has not been seen.
	openBetweenCount int
}

func (b *bracket) finishTerm() {
	b.termDepth = max(b.termDepth, b.operatorCount+b.innerDepth)
	b.operatorCount, b.innerDepth = 0, 0
}

func (b *bracket) getDepth() int {
	return b.chainLength + max(b.termDepth, b.operatorCount+b.innerDepth)
}

// bracketStack holds the open brackets. Its first element is the statement itself.
type bracketStack []bracket

func (s *bracketStack) closeBracket() {
	if last := len(*s) - 1; last > 0 {
		outer := &(*s)[last-1]
		outer.innerDepth = max(outer.innerDepth, (*s)[last].getDepth()+1)
		*s = (*s)[:last]
	}
}

func (s *bracketStack) addToken(token pg.Token) {
	top := &(*s)[len(*s)-1]
	switch token {
	case pg.Token_IDENT, pg.Token_ICONST, pg.Token_FCONST, pg.Token_SCONST, pg.Token_PARAM, pg.Token_ASCII_46:
	case pg.Token_ASCII_40, pg.Token_ASCII_91, pg.Token_CASE:
		*s = append(*s, bracket{isCase: token == pg.Token_CASE})
	case pg.Token_ASCII_41, pg.Token_ASCII_93:
		// CASE is also a valid column label, which no END closes.
		for (*s)[len(*s)-1].isCase {
			s.closeBracket()
		}
		s.closeBracket()
	case pg.Token_END_P:
		if top.isCase {
			s.closeBracket()
		}
	case pg.Token_UNION, pg.Token_INTERSECT, pg.Token_EXCEPT, pg.Token_JOIN:
		top.chainLength++
		top.finishTerm()
	case pg.Token_BETWEEN:
		top.openBetweenCount++
		top.operatorCount++
	case pg.Token_AND:
		if top.openBetweenCount > 0 {
			top.openBetweenCount--
		} else {
			top.finishTerm()
		}
	case pg.Token_ASCII_44, pg.Token_OR, pg.Token_WHEN:
		top.finishTerm()
	case pg.Token_ASCII_59:
		top.finishTerm()
		if len(*s) == 1 {
			*top = bracket{}
		}
	default:
		top.operatorCount++
	}
}

// checkDepth rejects sql if its syntax tree could be deeper than MaxDepth.
func checkDepth(sql string) error {
	if len(sql) <= MaxDepth {
		return nil // Each level takes at least one byte.
	}
	scanned, err := pg.Scan(sql)
	if err != nil {
		return convertError(err)
	}
	stack := bracketStack{{}}
	var previous pg.Token
	for _, scannedToken := range scanned.Tokens {
		token := scannedToken.Token
		if token == pg.Token_SQL_COMMENT || token == pg.Token_C_COMMENT {
			continue
		}
		if scannedToken.KeywordKind != pg.KeywordKind_NO_KEYWORD && previous == pg.Token_ASCII_46 {
			token = pg.Token_IDENT // Any keyword is a column name after a dot.
		}
		previous = token
		stack.addToken(token)
		if len(stack)+stack[len(stack)-1].getDepth() > MaxDepth {
			tooDeep := sqlerror.New(sqlerror.StatementTooComplex, "statement is nested more than %d levels deep", MaxDepth)
			tooDeep.Position = ConvertLocation(sql, scannedToken.Start)
			return tooDeep
		}
	}
	return nil
}
