package expr

import (
	"encoding/binary"
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode/utf8"
)

// The targets of a transition, besides the indexes of further states.
const (
	stateUnknown = iota
	stateMatched
	stateFailed
	stateInitial
	// maxStateCount bounds the transitions of one automaton to 128 KiB, and maxStateSetSize its instruction sets.
	maxStateCount   = 512
	maxStateSetSize = 256
)

// endOfText is the input after the last character. No text contains a zero byte.
const endOfText = 0

// automaton decides whether ASCII text contains a match, with one table look-up per byte; package regexp
// takes about ten times as long. It is a DFA whose states are built on first use.
type automaton struct {
	program     *syntax.Prog
	transitions [][utf8.RuneSelf]uint16
	states      []automatonState
	indexes     map[automatonState]uint16
	// isFull is set once a state has exceeded a limit.
	isFull bool
}

type automatonState struct {
	// instructions holds the sorted 32-bit indexes of the instructions that follow the consumed text.
	instructions string
	// previous represents the last character for assertions: -1 for none, a newline, a letter or a space.
	previous rune
}

func newAutomaton(pattern *regexp.Regexp) (*automaton, error) {
	tree, err := syntax.Parse(pattern.String(), syntax.Perl)
	if err != nil {
		return nil, err
	}
	a := &automaton{transitions: make([][utf8.RuneSelf]uint16, stateInitial), states: make([]automatonState, stateInitial), indexes: map[automatonState]uint16{}}
	a.addState(automatonState{previous: -1})
	a.program, err = syntax.Compile(tree.Simplify())
	return a, err
}

// match reports isDecided = false if text is not ASCII, or needs a state that exceeds the limits.
func (a *automaton) match(text string) (isMatch, isDecided bool) {
	state := uint16(stateInitial)
	for i := 0; state >= stateInitial; i++ {
		character := byte(endOfText)
		if i < len(text) {
			if character = text[i]; character >= utf8.RuneSelf || character == endOfText {
				return false, false
			}
		}
		next := a.transitions[state][character]
		if next == stateUnknown && !a.isFull {
			next = a.findTarget(a.states[state], character)
			a.transitions[state][character] = next
		}
		state = next
	}
	return state == stateMatched, state != stateUnknown
}

// findTarget returns the state after character.
func (a *automaton) findTarget(state automatonState, character byte) uint16 {
	input := rune(character)
	if character == endOfText {
		input = -1
	}
	// A match may start at every position.
	pending, isVisited := []uint32{uint32(a.program.Start)}, make([]bool, len(a.program.Inst))
	for encoded := range slices.Chunk([]byte(state.instructions), 4) {
		pending = append(pending, binary.BigEndian.Uint32(encoded))
	}
	var targets []uint32
	for len(pending) > 0 {
		index := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; isVisited[index] {
			continue
		}
		isVisited[index] = true
		switch instruction := &a.program.Inst[index]; instruction.Op {
		case syntax.InstMatch:
			return stateMatched
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			pending = append(pending, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop, syntax.InstEmptyWidth:
			if instruction.Op != syntax.InstEmptyWidth || syntax.EmptyOp(instruction.Arg)&^syntax.EmptyOpContext(state.previous, input) == 0 {
				pending = append(pending, instruction.Out)
			}
		default:
			if instruction.MatchRune(input) {
				targets = append(targets, instruction.Out)
			}
		}
	}
	if character == endOfText || len(targets) == 0 && a.program.StartCond()&syntax.EmptyBeginText != 0 {
		return stateFailed
	}
	return a.addState(newAutomatonState(targets, input))
}

func newAutomatonState(instructions []uint32, previous rune) automatonState {
	slices.Sort(instructions)
	var encoded []byte
	for _, index := range slices.Compact(instructions) {
		encoded = binary.BigEndian.AppendUint32(encoded, index)
	}
	if syntax.IsWordChar(previous) {
		previous = 'a'
	} else if previous != '\n' {
		previous = ' '
	}
	return automatonState{instructions: string(encoded), previous: previous}
}

// addState returns the index of state, or stateUnknown if it is new and exceeds a limit.
func (a *automaton) addState(state automatonState) uint16 {
	index, isKnown := a.indexes[state]
	if isKnown {
		return index
	}
	if a.isFull = len(a.states) == maxStateCount || len(state.instructions) > 4*maxStateSetSize; a.isFull {
		return stateUnknown
	}
	index = uint16(len(a.states))
	a.indexes[state], a.states, a.transitions = index, append(a.states, state), append(a.transitions, [utf8.RuneSelf]uint16{})
	return index
}
