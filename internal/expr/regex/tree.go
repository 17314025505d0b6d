// Package regex implements PostgreSQL's advanced regular expressions in the locale C, without back references and lookaround.
//
// Package regexp cannot give their results. In PostgreSQL each part of a pattern prefers the longest or the
// shortest text as a whole, and earlier parts choose first: `(a*?)(a*)` matches the empty string, because
// its first quantifier makes the whole pattern lazy, and `(a|ab)(c|bcd)?` gives the first group "ab" in "abc".
//
// A pattern compiles to an NFA in which each node of its tree has an entry and an exit state. A search finds
// the bounds of the match, and then divides them among the nodes from the top down. Each step simulates a part of
// the NFA in one direction, so nothing backtracks. A test for a match takes linear time, mostly in a cached DFA.
package regex

import (
	"math"
	"slices"
	"unicode/utf8"
)

type operator uint8

const (
	opSequence operator = iota
	opAlternatives
	opRepeat
	opGroup
	opClass
	opAssertion
)

// traits describes how a node takes part in the choice among matches.
type traits uint8

const (
	prefersLongest traits = 1 << iota
	prefersShortest
	// isMixed is set if the node contains both preferences.
	isMixed
	hasGroup
	preferences = prefersLongest | prefersShortest
)

// combine returns the traits of a node that consists of t and then next. The first preference wins.
func (t traits) combine(next traits) traits {
	combined := t | next
	if combined&preferences == preferences {
		return combined&^preferences | t&preferences | isMixed
	}
	return combined
}

const unbounded = math.MaxInt

type node struct {
	operator operator
	traits   traits
	children []*node
	// minCount and maxCount bound an opRepeat. groupIndex is the number of an opGroup.
	minCount, maxCount, groupIndex int
	class                          *class
	assertion                      assertion
	// entry and exit delimit the last copy of the node in the NFA. rests[i] is the state from which the
	// remainder of an opSequence or opRepeat starts after i+1 children or iterations.
	entry, exit state
	rests       []state
}

func newSequence(children ...*node) *node {
	sequence := &node{children: children}
	for _, child := range children {
		sequence.traits = sequence.traits.combine(child.traits)
	}
	return sequence
}

// newRepeat applies a quantifier. A group captures in the last iteration, which a required one splits off.
func newRepeat(atom *node, minCount, maxCount int, preference traits) *node {
	repeat := &node{operator: opRepeat, traits: preference.combine(atom.traits), children: []*node{atom}, minCount: minCount, maxCount: maxCount}
	switch {
	case maxCount == 0:
		return newSequence()
	case minCount == 0 || atom.traits&hasGroup == 0:
		return repeat
	}
	sequence := &node{traits: repeat.traits, children: []*node{repeat, atom}}
	if repeat.traits, repeat.minCount = repeat.traits&preferences, minCount-1; maxCount != unbounded {
		repeat.maxCount--
	}
	return sequence
}

// class is a set of characters.
type class struct {
	ascii [utf8.RuneSelf]bool
	// ranges holds the inclusive bounds of the other characters.
	ranges    [][2]rune
	isNegated bool
}

func (c *class) addRange(first, last rune, ignoresCase bool) {
	for character := first; character <= last && character < utf8.RuneSelf; character++ {
		if c.ascii[character] = true; ignoresCase && isLetter(character) {
			c.ascii[character^('a'-'A')] = true
		}
	}
	if last >= utf8.RuneSelf {
		c.ranges = append(c.ranges, [2]rune{first, last})
	}
}

func (c *class) contains(character rune) bool {
	if character < utf8.RuneSelf {
		return c.ascii[character] != c.isNegated
	}
	return slices.ContainsFunc(c.ranges, func(bounds [2]rune) bool { return character >= bounds[0] && character <= bounds[1] }) != c.isNegated
}

func isLetter(character rune) bool { return character|0x20 >= 'a' && character|0x20 <= 'z' }

func isDigit(character rune) bool { return character >= '0' && character <= '9' }

func isWord(character byte) bool {
	return isLetter(rune(character)) || isDigit(rune(character)) || character == '_'
}

// textEdge stands for the character before the start or after the end. No text contains a zero byte.
const textEdge = 0

// assertion is a condition on the bytes that are adjacent to a position.
type assertion func(before, after byte) bool

// edgeConditions is indexed by the letter of the escape. ^ and $ are the anchors of lines.
var edgeConditions = map[rune]assertion{
	'A': func(before, _ byte) bool { return before == textEdge },
	'Z': func(_, after byte) bool { return after == textEdge },
	'^': func(before, _ byte) bool { return before == textEdge || before == '\n' },
	'$': func(_, after byte) bool { return after == textEdge || after == '\n' },
	'm': func(before, after byte) bool { return !isWord(before) && isWord(after) },
	'M': func(before, after byte) bool { return isWord(before) && !isWord(after) },
	'y': func(before, after byte) bool { return isWord(before) != isWord(after) },
	'Y': func(before, after byte) bool { return isWord(before) == isWord(after) },
}

func newEdgeAssertion(letter rune) *node {
	return &node{operator: opAssertion, assertion: edgeConditions[letter]}
}
