package regex

import (
	"regexp"
	"regexp/syntax"
	"strings"
)

// This file has the syntax of package regexp that PostgreSQL refuses. Stored checks and views may use it.

var (
	groupNamePattern  = regexp.MustCompile(`^\?P?<\w+>`)
	groupFlagsPattern = regexp.MustCompile(`^\?[imsU]*(?:-[imsU]+)?[:)]`)
	// leadingFlagsPattern matches PostgreSQL's embedded options, which only a pattern's start may have.
	leadingFlagsPattern = regexp.MustCompile(`^\(\?[a-z]+\)`)
	propertyPattern     = regexp.MustCompile(`^[pP](?:[A-Z]|\{\^?\w+\})`)
)

// takeMatch consumes and returns the match of an anchored pattern, or the empty string.
func (p *parser) takeMatch(pattern *regexp.Regexp) string {
	match := pattern.FindString(p.rest)
	p.rest = p.rest[len(match):]
	return match
}

// applyGroupFlags applies a match of groupFlagsPattern.
func (p *parser) applyGroupFlags(flags string) {
	isSet := true
	for _, flag := range flags {
		switch flag {
		case '-':
			isSet = false
		case 'i':
			p.ignoresCase = isSet
		case 'm':
			p.anchorsLines = isSet
		case 's':
			p.stopsAtNewline = !isSet
		case 'U':
			p.isLazy = isSet
		}
	}
}

// parseProperty adds a Unicode class such as \p{Lu} to set if the input after a backslash names one.
func (p *parser) parseProperty(set *class) bool {
	escape := p.takeMatch(propertyPattern)
	if escape == "" {
		return false
	}
	// The zero byte, which no text contains, keeps the parser from reducing a class to a literal.
	parsed, err := syntax.Parse(`[\x00\`+escape+`]`, syntax.Perl)
	if err != nil {
		p.fail("invalid Unicode class")
		return true
	}
	if parsed.Op == syntax.OpAnyChar {
		set.addRange(0, maxCharacter, false)
	}
	for i := 0; i < len(parsed.Rune); i += 2 {
		p.countPart()
		set.addRange(parsed.Rune[i], parsed.Rune[i+1], p.ignoresCase)
	}
	return true
}

// skipQuoteMark consumes a \Q, which starts literal text, or the \E that ends it.
func (p *parser) skipQuoteMark() bool {
	mark := `\Q`
	if p.isQuoted {
		mark = `\E`
	}
	rest, isFound := strings.CutPrefix(p.rest, mark)
	p.rest, p.isQuoted = rest, p.isQuoted != isFound
	return isFound
}
