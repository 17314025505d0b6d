package regex

import (
	"strings"
	"unicode/utf8"

	"tessel/internal/sqlerror"
)

// maxCharacter is the largest code that an escape may have.
const maxCharacter = 0x7ffffffe

// namedClasses holds the first and the last character of each range.
var namedClasses = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "ascii": "\x00\x7f", "blank": "  \t\t", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "  \t\r", "upper": "AZ", "word": "09AZaz__", "xdigit": "09AFaf",
}

var (
	classEscapes     = map[rune]string{'d': "digit", 's': "space", 'w': "word"}
	characterEscapes = map[rune]rune{'a': '\a', 'b': '\b', 'B': '\\', 'e': 0x1b, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}
)

func (p *parser) addNamedClass(set *class, name string, isComplement bool) {
	bounds, ok := namedClasses[name]
	if !ok {
		p.fail("invalid character class")
	}
	var named class
	for ; bounds != ""; bounds = bounds[2:] {
		named.addRange(rune(bounds[0]), rune(bounds[1]), p.ignoresCase)
	}
	for character, isMember := range named.ascii {
		set.ascii[character] = set.ascii[character] || isMember != isComplement
	}
	if isComplement {
		set.addRange(utf8.RuneSelf, maxCharacter, false)
	}
}

func (p *parser) negate(set *class) *class {
	set.isNegated, set.ascii['\n'] = true, set.ascii['\n'] || p.stopsAtNewline
	return set
}

// parseClassEscape adds the class to set if the input after a backslash names one.
func (p *parser) parseClassEscape(set *class) bool {
	name, ok := classEscapes[p.peek()|0x20]
	if !ok {
		return p.parseProperty(set)
	}
	p.addNamedClass(set, name, p.take() < 'a')
	return true
}

// parseCharacterEscape consumes the input after a backslash.
func (p *parser) parseCharacterEscape() rune {
	if isDigit(p.peek()) {
		return p.parseDigitEscape()
	}
	minLength, maxLength, terminator := 1, 255, ""
	switch letter := p.take(); {
	case letter == 'u':
		minLength, maxLength = 4, 4
	case letter == 'U':
		minLength, maxLength = 8, 8
	case letter == 'x' && p.skip("{"):
		terminator = "}"
	case letter == 'x':
	case letter == 'c' && p.rest != "":
		return p.take() & 0x1f
	case characterEscapes[letter] != 0:
		return characterEscapes[letter]
	case letter != textEdge && !isLetter(letter):
		return letter
	default:
		maxLength = 0
	}
	value, length := p.takeDigits(16, maxLength)
	if length < minLength || value > maxCharacter || !p.skip(terminator) {
		p.fail("invalid escape sequence")
	}
	return rune(value)
}

// parseDigitEscape consumes an octal code, and refuses a back reference.
func (p *parser) parseDigitEscape() rune {
	start := p.rest
	if index, length := p.takeDigits(10, len(start)); start[0] != '0' && index <= p.groupCount {
		p.failWith(sqlerror.Unsupported("a back reference in a regular expression"))
		return 0
	} else if start[0] > '7' || (start[0] != '0' && length == 1) {
		p.fail("invalid back reference number")
		return 0
	}
	// A third digit belongs to the code only if that stays within one byte.
	p.rest = start
	maxLength := 3
	if start[0] > '3' {
		maxLength = 2
	}
	value, _ := p.takeDigits(8, maxLength)
	return rune(value)
}

// parseBracket consumes the input after [.
func (p *parser) parseBracket() *class {
	set, isNegated := &class{}, p.skip("^")
	for isFirst := true; p.err == nil && (isFirst || !p.skip("]")); isFirst = false {
		p.countPart()
		first, isCharacter := p.parseBracketElement(set)
		last := first
		if isCharacter && p.startsRange() {
			p.take()
			if last, isCharacter = p.parseBracketElement(set); !isCharacter || last < first {
				p.fail("invalid character range")
			}
		}
		if isCharacter {
			set.addRange(first, last, p.ignoresCase)
		}
	}
	if isNegated {
		return p.negate(set)
	}
	return set
}

func (p *parser) startsRange() bool { return p.peek() == '-' && !strings.HasPrefix(p.rest, "-]") }

// parseBracketElement returns one character, or adds a class to set.
func (p *parser) parseBracketElement(set *class) (character rune, isCharacter bool) {
	switch start := p.rest; {
	case start == "":
		p.fail("unbalanced brackets")
	case p.skip("[:") || p.skip("[.") || p.skip("[="):
		name, rest, isClosed := strings.Cut(p.rest, start[1:2]+"]")
		character, size := utf8.DecodeRuneInString(name)
		switch p.rest = rest; {
		case !isClosed || name == "":
			p.fail("unbalanced brackets")
		case start[1] == ':':
			name, isComplement := strings.CutPrefix(name, "^")
			p.addNamedClass(set, name, isComplement)
		case size != len(name):
			p.failWith(sqlerror.Unsupported("a named collating element in a regular expression"))
		case start[1] == '=':
			set.addRange(character, character, p.ignoresCase)
		default:
			return character, true
		}
	case !p.skip(`\`):
		return p.take(), true
	case !p.parseClassEscape(set):
		return p.parseCharacterEscape(), true
	}
	return 0, false
}
