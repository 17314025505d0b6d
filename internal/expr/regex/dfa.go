package regex

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"
)

// The targets of a transition, besides the indexes of further states.
const (
	dfaUnknown = iota
	dfaMatched
	dfaFailed
	dfaInitial
	// maxDFAStateCount bounds the transitions of one DFA to 128 KiB, and maxStateSetSize its sets of NFA states.
	maxDFAStateCount = 512
	maxStateSetSize  = 256
	// maxDFATextLength bounds the bytes that are matched without a call of the Monitor.
	maxDFATextLength = 1 << 20
)

// dfa decides whether ASCII text contains a match, with one table look-up per byte. Its states are built on first use.
type dfa struct {
	transitions [][utf8.RuneSelf]uint16
	states      []dfaState
	indexes     map[dfaState]uint16
	// isAnchored is set if a match can only start at offset 0. isFull is set once a state has exceeded a limit.
	isAnchored, isFull bool
}

type dfaState struct {
	// members holds the sorted 32-bit NFA states that follow the consumed text.
	members string
	// before represents the last character for assertions: textEdge, a newline, a letter or a space.
	before byte
}

// runDFA reports isDecided = false if text is not ASCII, or needs a new state beyond the limits or while a call of the Monitor is due.
func (p *Pattern) runDFA(text string) (isMatch, isDecided bool) {
	d := &p.dfa
	if len(text) > maxDFATextLength {
		return false, false
	}
	if d.indexes == nil {
		*d = dfa{transitions: make([][utf8.RuneSelf]uint16, dfaInitial), states: make([]dfaState, dfaInitial), indexes: map[dfaState]uint16{}}
		d.addState(dfaState{})
		d.isAnchored = p.requiresTextStart()
	}
	current := uint16(dfaInitial)
	for i := 0; current >= dfaInitial; i++ {
		character := byte(textEdge)
		if i < len(text) {
			if character = text[i]; character >= utf8.RuneSelf {
				return false, false
			}
		}
		next := d.transitions[current][character]
		if next == dfaUnknown && !d.isFull && p.work <= workPerCheck {
			next = p.findTarget(d.states[current], character)
			d.transitions[current][character] = next
		}
		current = next
	}
	return current == dfaMatched, current != dfaUnknown
}

func (p *Pattern) requiresTextStart() bool {
	for _, before := range []byte("\na ") {
		for _, after := range []byte("\x00\na ") {
			if p.pending = append(p.pending[:0], p.root.entry); p.expand(forward, p.root.exit, position{before: before, after: after}) || len(p.steps) > 0 {
				return false
			}
		}
	}
	return true
}

// findTarget returns the state after character.
func (p *Pattern) findTarget(source dfaState, character byte) uint16 {
	// A match may start at every position.
	p.pending = append(p.pending[:0], p.root.entry)
	for encoded := range slices.Chunk([]byte(source.members), 4) {
		p.pending = append(p.pending, state(binary.BigEndian.Uint32(encoded)))
	}
	if p.expand(forward, p.root.exit, position{before: source.before, after: character}) {
		return dfaMatched
	}
	if p.consume(rune(character)); character == textEdge || (len(p.pending) == 0 && p.dfa.isAnchored) {
		return dfaFailed
	}
	slices.Sort(p.pending)
	var members []byte
	for _, member := range slices.Compact(p.pending) {
		members = binary.BigEndian.AppendUint32(members, uint32(member))
	}
	if isWord(character) {
		character = 'a'
	} else if character != '\n' {
		character = ' '
	}
	return p.dfa.addState(dfaState{members: string(members), before: character})
}

// addState returns the index of added, or dfaUnknown if it is new and exceeds a limit.
func (d *dfa) addState(added dfaState) uint16 {
	index, isKnown := d.indexes[added]
	if isKnown {
		return index
	}
	if d.isFull = len(d.states) == maxDFAStateCount || len(added.members) > 4*maxStateSetSize; d.isFull {
		return dfaUnknown
	}
	index = uint16(len(d.states))
	d.indexes[added], d.states, d.transitions = index, append(d.states, added), append(d.transitions, [utf8.RuneSelf]uint16{})
	return index
}
