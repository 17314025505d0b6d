package regex

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"tessel/internal/sqlerror"
)

const (
	maxRepeatCount = 1000
	maxDepth       = 1000
)

// options apply until the end of the enclosing group.
type options struct {
	ignoresCase, stopsAtNewline, anchorsLines, isExpanded, isText, isLazy bool
}

// parser keeps its first error in err, and then has no more input.
type parser struct {
	options
	rest                         string
	isQuoted                     bool
	groupCount, partCount, depth int
	err                          error
}

// countPart bounds the memory of the tree.
func (p *parser) countPart() {
	if p.partCount++; p.partCount > maxStateCount {
		p.failWith(errTooComplex)
	}
}

func (p *parser) failWith(err error) {
	if p.rest = ""; p.err == nil {
		p.err = err
	}
}

func newSyntaxError(reason string) error {
	return sqlerror.New(sqlerror.InvalidRegularExpression, "invalid regular expression: %s", reason)
}

func (p *parser) fail(reason string) { p.failWith(newSyntaxError(reason)) }

func (p *parser) skip(prefix string) (isFound bool) {
	p.rest, isFound = strings.CutPrefix(p.rest, prefix)
	return isFound
}

// peek returns the next character, or textEdge.
func (p *parser) peek() rune {
	if p.rest == "" {
		return textEdge
	}
	character, _ := utf8.DecodeRuneInString(p.rest)
	return character
}

func (p *parser) take() rune {
	character := p.peek()
	_, size := utf8.DecodeRuneInString(p.rest)
	p.rest = p.rest[size:]
	return character
}

// applyFlags reports false for an unknown flag.
func (p *parser) applyFlags(flags string) bool {
	for _, flag := range flags {
		switch flag {
		case 'i', 'c':
			p.ignoresCase = flag == 'i'
		case 'm', 'n', 'p', 's', 'w':
			p.stopsAtNewline, p.anchorsLines = flag != 's' && flag != 'w', flag != 's' && flag != 'p'
		case 'x', 't':
			p.isExpanded = flag == 'x'
		case 'q':
			p.isText = true
		case 'b', 'e':
			p.failWith(sqlerror.Unsupported("the flag %c of a regular expression", flag))
		default:
			return false
		}
	}
	return true
}

func (p *parser) parsePattern() *node {
	p.isText = p.isText || p.skip("***=")
	if !p.isText {
		if p.skip("***:"); !p.applyFlags(strings.Trim(p.takeMatch(leadingFlagsPattern), "(?)")) {
			p.fail("invalid embedded option")
		}
	}
	root := p.parseAlternatives()
	if p.rest != "" {
		p.fail("unbalanced parentheses")
	}
	return root
}

// skipIgnored consumes comments, quote marks, and white space in the expanded syntax.
func (p *parser) skipIgnored() {
	for !p.isText {
		if p.isExpanded && !p.isQuoted {
			p.rest = strings.TrimLeft(p.rest, " \t\n\v\f\r")
		}
		switch {
		case p.skipQuoteMark():
		case p.isQuoted:
			return
		case p.isExpanded && p.skip("#"):
			_, p.rest, _ = strings.Cut(p.rest, "\n")
		case p.skip("(?#"):
			_, p.rest, _ = strings.Cut(p.rest, ")")
		default:
			return
		}
	}
}

func (p *parser) parseAlternatives() *node {
	alternatives := &node{operator: opAlternatives, traits: prefersLongest}
	for hasMore := true; hasMore; hasMore = p.skip("|") {
		p.countPart()
		branch := p.parseBranch()
		alternatives.children, alternatives.traits = append(alternatives.children, branch), alternatives.traits.combine(branch.traits)
	}
	if len(alternatives.children) == 1 {
		return alternatives.children[0]
	}
	return alternatives
}

// parseBranch joins adjacent atoms that have no group and one preference, because they choose their text together.
func (p *parser) parseBranch() *node {
	var parts []*node
	run := newSequence()
	for p.skipIgnored(); !p.endsBranch(); p.skipIgnored() {
		p.countPart()
		atom := p.parseQuantified()
		if combined := run.traits.combine(atom.traits); combined&(isMixed|hasGroup) == 0 {
			run.children, run.traits = append(run.children, atom), combined
			continue
		}
		if len(run.children) > 0 {
			parts, run = append(parts, run), newSequence()
		}
		parts = append(parts, atom)
	}
	if len(run.children) > 0 {
		parts = append(parts, run)
	}
	return newSequence(parts...)
}

func (p *parser) endsBranch() bool {
	return p.rest == "" || (!p.isText && !p.isQuoted && (p.peek() == '|' || p.peek() == ')'))
}

// startsBound reports whether the input continues with { and a digit.
func (p *parser) startsBound() bool {
	ahead := *p
	if !ahead.skip("{") {
		return false
	}
	if p.isExpanded {
		ahead.skipIgnored()
	}
	return isDigit(ahead.peek())
}

func (p *parser) parseQuantified() *node {
	if p.isText {
		return p.newLiteral(p.take())
	}
	atom := p.parseAtom()
	if p.skipIgnored(); p.isQuoted {
		return atom
	}
	minCount, maxCount, preference := 0, unbounded, prefersLongest
	switch {
	case p.skip("*"):
	case p.skip("+"):
		minCount = 1
	case p.skip("?"):
		maxCount = 1
	case p.startsBound():
		p.take()
		if minCount = p.parseCount(0); p.skip(",") {
			maxCount = p.parseCount(unbounded)
		} else {
			maxCount, preference = minCount, 0
		}
		if !p.skip("}") || minCount > maxCount {
			p.fail("invalid repetition count")
		}
	default:
		return atom
	}
	if p.skip("?") != p.isLazy && preference != 0 {
		preference = prefersShortest
	}
	// PostgreSQL ignores the preference of {1,1} on a group of fixed length at the end of a branch.
	if p.skipIgnored(); minCount == 1 && maxCount == 1 && atom.traits == hasGroup && p.endsBranch() {
		return atom
	}
	return newRepeat(atom, minCount, maxCount, preference)
}

func (p *parser) parseCount(absent int) int {
	p.skipIgnored()
	count, length := p.takeDigits(10, len(p.rest))
	if p.skipIgnored(); count > maxRepeatCount {
		p.fail("repetition count above 1000")
	}
	if length == 0 {
		return absent
	}
	return count
}

// takeDigits consumes up to maxLength digits. The value saturates.
func (p *parser) takeDigits(base, maxLength int) (value, length int) {
	for ; length < maxLength && p.rest != ""; length++ {
		digit, err := strconv.ParseUint(p.rest[:1], base, 8)
		if err != nil {
			break
		}
		value, p.rest = min(value*base+int(digit), maxCharacter+1), p.rest[1:]
	}
	return value, length
}

func (p *parser) newLiteral(character rune) *node {
	literal := &node{operator: opClass, class: &class{}}
	literal.class.addRange(character, character, p.ignoresCase)
	return literal
}

func (p *parser) newAnchor(lineLetter, textLetter rune) *node {
	if p.anchorsLines {
		return newEdgeAssertion(lineLetter)
	}
	return newEdgeAssertion(textLetter)
}

func (p *parser) parseAtom() *node {
	switch {
	case p.isQuoted:
		return p.newLiteral(p.take())
	case p.skip("[[:<:]]"):
		return newEdgeAssertion('m')
	case p.skip("[[:>:]]"):
		return newEdgeAssertion('M')
	case p.startsBound() || strings.ContainsRune("*+?", p.peek()):
		p.fail("quantifier without an operand")
	}
	switch character := p.take(); character {
	case '(':
		return p.parseParentheses()
	case '[':
		return &node{operator: opClass, class: p.parseBracket()}
	case '.':
		return &node{operator: opClass, class: p.negate(&class{})}
	case '^':
		return p.newAnchor('^', 'A')
	case '$':
		return p.newAnchor('$', 'Z')
	case '\\':
		if set := (&class{}); p.parseClassEscape(set) {
			return &node{operator: opClass, class: set}
		}
		if p.skip("z") {
			return newEdgeAssertion('Z')
		}
		if strings.ContainsRune("AZmMyY", p.peek()) {
			return newEdgeAssertion(p.take())
		}
		return p.newLiteral(p.parseCharacterEscape())
	default:
		return p.newLiteral(character)
	}
}

func (p *parser) parseParentheses() *node {
	outer, flags := p.options, p.takeMatch(groupFlagsPattern)
	if p.applyGroupFlags(flags); strings.HasSuffix(flags, ")") {
		return newSequence()
	}
	defer func() { p.options = outer }()
	if p.depth++; p.depth > maxDepth {
		p.failWith(errTooComplex)
	}
	var result *node
	switch {
	case p.skip("?=") || p.skip("?<=") || p.skip("?!") || p.skip("?<!"):
		p.failWith(sqlerror.Unsupported("a lookahead or lookbehind constraint in a regular expression"))
		result = newSequence()
	case flags != "":
		result = p.parseAlternatives()
	default:
		p.takeMatch(groupNamePattern)
		p.groupCount++
		result = &node{operator: opGroup, groupIndex: p.groupCount}
		body := p.parseAlternatives()
		result.children, result.traits = []*node{body}, body.traits|hasGroup
	}
	if p.depth--; !p.skip(")") {
		p.fail("unbalanced parentheses")
	}
	return result
}
