package regex

import (
	"slices"
	"unicode/utf8"
)

// findLastIteration divides span into iterations that are not empty. ok is false if there is none.
func (p *Pattern) findLastIteration(tree *node, span Span) (last Span, ok bool) {
	child := tree.children[0]
	if span.Start == span.End {
		return span, child.traits&prefersShortest == 0 && p.matchesExactly(child, span)
	}
	if tree.maxCount == unbounded {
		span.Start = p.findLastStart(child, span)
		return span, p.err == nil
	}
	for i := 0; p.err == nil; i++ {
		startsRest := p.markRestStarts(tree, tree.rests[i], span)
		end := p.chooseEnd(child, span, func(end int) bool { return end > span.Start && startsRest(end) })
		if end == span.End {
			return span, true
		}
		span.Start = end
	}
	return span, false
}

// iterationPath is a backward path through one iteration.
type iterationPath struct {
	state state
	// lastStart is the start of the last iteration if this one is chosen, or 0 if this is the last.
	lastStart int
}

// findLastStart returns the start of the last of any number of iterations of child that cover span, in one backward
// scan. Paths are ordered by the preference for their ends, and the first to reach a state displaces the others.
func (p *Pattern) findLastStart(child *node, span Span) (lastStart int) {
	var paths, next []iterationPath
	for offset, isEnd := span.End, true; offset > span.Start && p.err == nil; p.checkMonitor() {
		if added := (iterationPath{child.exit, lastStart}); isEnd && child.traits&prefersShortest != 0 {
			paths = slices.Insert(paths, 0, added)
		} else if isEnd {
			paths = append(paths, added)
		}
		character, size := utf8.DecodeLastRuneInString(p.text[:offset])
		p.generation++
		for _, path := range paths {
			p.expandPath(path, child, offset)
			p.consume(character)
			for _, target := range p.pending {
				next = append(next, iterationPath{target, path.lastStart})
			}
		}
		paths, next, offset = next, paths[:0], offset-size
		p.generation++
		index := slices.IndexFunc(paths, func(path iterationPath) bool { return p.expandPath(path, child, offset) })
		if isEnd = index >= 0; isEnd {
			lastStart = max(paths[index].lastStart, offset)
		}
	}
	return lastStart
}

// expandPath adds the state of path to the closure, and reports whether that contains the entry of child.
func (p *Pattern) expandPath(path iterationPath, child *node, offset int) bool {
	p.pending = append(p.pending[:0], path.state)
	return p.extendClosure(backward, child.entry, getPosition(p.text, offset))
}
