package regex

import (
	"slices"
	"unicode/utf8"
)

// maxStateCount bounds the memory of a pattern.
const maxStateCount = 100_000

var errTooComplex = newSyntaxError("the pattern is too complex")

type state int32

// edge consumes a character of class if that is set, and otherwise requires any assertion.
type edge struct {
	target    state
	class     *class
	assertion assertion
}

type direction int

const (
	forward direction = iota
	backward
)

// nfa is an automaton in which the edges of a node never lead to its entry or from its exit.
type nfa struct {
	// edges is indexed by direction and state.
	edges [2][][]edge
	// nodeCount counts the copies of nodes.
	nodeCount int
	// marks[s] equals generation if s is in the current closure.
	marks      []uint64
	generation uint64
	// pending holds the states to expand, and steps the consuming edges of the current closure.
	pending []state
	steps   []edge
	// work counts the states and ranges that were visited since the last call of the Monitor.
	work int
}

func (n *nfa) addState() state {
	n.edges[forward], n.edges[backward], n.marks = append(n.edges[forward], nil), append(n.edges[backward], nil), append(n.marks, 0)
	return state(len(n.marks) - 1)
}

func (n *nfa) connect(source, target state, label edge) {
	label.target = target
	n.edges[forward][source] = append(n.edges[forward][source], label)
	label.target = source
	n.edges[backward][target] = append(n.edges[backward][target], label)
}

func (n *nfa) isTooLarge() bool { return n.nodeCount > maxStateCount }

// addIsolated adds a copy of tree between states of its own, so that a scan of it reaches no sibling.
func (n *nfa) addIsolated(tree *node, entry, exit state) {
	n.add(tree, n.addState(), n.addState())
	n.connect(entry, tree.entry, edge{})
	n.connect(tree.exit, exit, edge{})
}

func (n *nfa) add(tree *node, entry, exit state) {
	if n.nodeCount++; n.isTooLarge() {
		return
	}
	tree.entry, tree.exit, tree.rests = entry, exit, tree.rests[:0]
	switch tree.operator {
	case opClass, opAssertion:
		n.connect(entry, exit, edge{class: tree.class, assertion: tree.assertion})
	case opAlternatives:
		for _, child := range tree.children {
			n.addIsolated(child, entry, exit)
		}
	case opRepeat:
		n.addRepeat(tree, entry, exit)
	default:
		if len(tree.children) == 0 {
			n.connect(entry, exit, edge{})
		}
		for i, child := range tree.children {
			next := exit
			if i < len(tree.children)-1 {
				next = n.addState()
			}
			n.add(child, entry, next)
			entry, tree.rests = next, append(tree.rests, next)
		}
	}
}

func (n *nfa) addRepeat(tree *node, entry, exit state) {
	copyCount := tree.maxCount
	if copyCount == unbounded {
		copyCount = max(tree.minCount, 1)
	}
	for i := 0; i < copyCount && !n.isTooLarge(); i++ {
		next, child := n.addState(), tree.children[0]
		if i >= tree.minCount && tree.traits&hasGroup != 0 {
			// Every path passes each of rests, so that a backward scan ends there.
			n.connect(entry, next, edge{})
		} else if i >= tree.minCount {
			n.connect(entry, exit, edge{})
		}
		if n.addIsolated(child, entry, next); tree.maxCount == unbounded && i == copyCount-1 {
			n.connect(next, child.entry, edge{})
		}
		entry, tree.rests = next, append(tree.rests, next)
	}
	n.connect(entry, exit, edge{})
}

// findNonFinalBytes returns the ASCII characters with which no match of tree ends, or nil if a match may be empty.
func (n *nfa) findNonFinalBytes(tree *node) *[256]bool {
	if n.pending = append(n.pending[:0], tree.exit); n.expand(backward, tree.entry, position{offset: anyOffset}) {
		return nil
	}
	var isNonFinal [256]bool
	for character := range rune(utf8.RuneSelf) {
		isNonFinal[character] = !slices.ContainsFunc(n.steps, func(step edge) bool { return step.class.contains(character) })
	}
	return &isNonFinal
}

// anyOffset is the offset of a position at which every assertion is true.
const anyOffset = -1

// position is an offset in a text, with the adjacent bytes.
type position struct {
	offset        int
	before, after byte
}

func getPosition(text string, offset int) position {
	at := position{offset: offset}
	if offset > 0 {
		at.before = text[offset-1]
	}
	if offset < len(text) {
		at.after = text[offset]
	}
	return at
}

func (a assertion) isTrueAt(at position) bool {
	return at.offset == anyOffset || a(at.before, at.after)
}

// expand replaces pending by the steps of its closure, and reports whether that contains goal, where it stops.
func (n *nfa) expand(way direction, goal state, at position) bool {
	n.generation++
	return n.extendClosure(way, goal, at)
}

// extendClosure is expand without the states that the current closure has.
func (n *nfa) extendClosure(way direction, goal state, at position) bool {
	for n.steps = n.steps[:0]; len(n.pending) > 0; n.work++ {
		last := len(n.pending) - 1
		current := n.pending[last]
		if n.pending = n.pending[:last]; n.marks[current] == n.generation {
			continue
		}
		if n.marks[current] = n.generation; current == goal {
			continue
		}
		for _, next := range n.edges[way][current] {
			if next.class != nil {
				n.steps = append(n.steps, next)
			} else if next.assertion == nil || next.assertion.isTrueAt(at) {
				n.pending = append(n.pending, next.target)
			}
		}
	}
	return n.marks[goal] == n.generation
}

// consume adds the targets of the steps that accept character to pending.
func (n *nfa) consume(character rune) {
	for _, step := range n.steps {
		if n.work += 1 + len(step.class.ranges); step.class.contains(character) {
			n.pending = append(n.pending, step.target)
		}
	}
}

// scan is a simulation of the paths from entry to exit on text[start:end].
type scan struct {
	way         direction
	entry, exit state
	start, end  int
	// isUnanchored lets a path begin at every offset, not only at start (or at end, if backward).
	isUnanchored bool
	// skipped, for an unanchored backward scan, may hold the bytes with which no path ends.
	skipped *[256]bool
}

// workPerCheck bounds the edges that are followed after a cancellation.
const workPerCheck = 1 << 16

func (p *Pattern) checkMonitor() {
	if p.work > workPerCheck {
		p.work, p.err = 0, p.monitor.Report(0)
	}
}

// run calls visit, until that returns false, with each offset at which a path is complete.
func (p *Pattern) run(s scan, visit func(offset int) bool) {
	origin, goal, offset, limit := s.entry, s.exit, s.start, s.end
	if s.way == backward {
		origin, goal, offset, limit = goal, origin, limit, offset
	}
	for p.pending = append(p.pending[:0], origin); len(p.pending) > 0 && p.err == nil; {
		p.checkMonitor()
		for s.skipped != nil && len(p.pending) == 1 && offset > limit && s.skipped[p.text[offset-1]] {
			offset--
		}
		if p.expand(s.way, goal, getPosition(p.text, offset)) && !visit(offset) || offset == limit {
			return
		}
		character, size := utf8.DecodeRuneInString(p.text[offset:])
		if s.way == backward {
			character, size = utf8.DecodeLastRuneInString(p.text[:offset])
			size = -size
		}
		offset += size
		if p.consume(character); s.isUnanchored {
			p.pending = append(p.pending, origin)
		}
	}
}

// markOffsets returns whether a path is complete at each offset from s.start to s.end. It reuses buffer.
func (p *Pattern) markOffsets(s scan, buffer []bool) []bool {
	marks := append(buffer[:0], make([]bool, s.end-s.start+1)...)
	p.run(s, func(offset int) bool {
		marks[offset-s.start] = true
		return true
	})
	return marks
}
