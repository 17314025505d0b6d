package regex

import (
	"slices"

	"tessel/internal/sqlerror"
)

// Monitor is called during a long search, which ends if it returns an error.
type Monitor interface {
	Report(growth int64) error
}

// Pattern is a compiled regular expression. It does not retain a text, and is not safe for concurrent use.
type Pattern struct {
	nfa
	root       *node
	groupCount int
	dfa        dfa
	// nonFinalBytes lets a search skip text.
	nonFinalBytes *[256]bool

	// The remaining fields belong to the current search. err is from monitor.
	text    string
	monitor Monitor
	err     error
	// starts and restStarts are buffers of markOffsets.
	starts, restStarts []bool
}

// Compile compiles a pattern with the flags of PostgreSQL's regexp functions, except for g.
func Compile(source, flags string) (*Pattern, error) {
	parser := parser{rest: source}
	if !parser.applyFlags(flags) {
		return nil, sqlerror.New(sqlerror.InvalidParameterValue, "invalid regular expression option in %q", flags)
	}
	root := parser.parsePattern()
	if parser.err != nil {
		return nil, parser.err
	}
	p := &Pattern{root: root, groupCount: parser.groupCount}
	p.add(root, p.addState(), p.addState())
	if p.isTooLarge() {
		return nil, errTooComplex
	}
	p.nonFinalBytes = p.findNonFinalBytes(root)
	return p, nil
}

// search runs find with text as the current text.
func (p *Pattern) search(text string, monitor Monitor, find func()) error {
	p.text, p.monitor, p.err = text, monitor, nil
	find()
	p.text, p.monitor = "", nil
	return p.err
}

func (p *Pattern) newSearch(way direction, tree *node) scan {
	return scan{way: way, entry: tree.entry, exit: tree.exit, end: len(p.text), isUnanchored: true}
}

// Matches reports whether text contains a match.
func (p *Pattern) Matches(text string, monitor Monitor) (bool, error) {
	if isMatch, isDecided := p.runDFA(text); isDecided {
		return isMatch, nil
	}
	isMatch := false
	err := p.search(text, monitor, func() {
		p.run(p.newSearch(forward, p.root), func(int) bool {
			isMatch = true
			return false
		})
	})
	return isMatch, err
}

// Span holds byte offsets. Both are -1 for a group that has not matched.
type Span struct{ Start, End int }

// VisitMatches calls visit, until that returns false, for each match. spans holds
// the whole match and then each group, and is valid during the call.
func (p *Pattern) VisitMatches(text string, monitor Monitor, visit func(spans []Span) bool) error {
	if isMatch, isDecided := p.runDFA(text); isDecided && !isMatch {
		return nil
	}
	return p.search(text, monitor, func() {
		search := p.newSearch(backward, p.root)
		search.skipped = p.nonFinalBytes
		p.starts = p.markOffsets(search, p.starts)
		spans := make([]Span, p.groupCount+1)
		for start := 0; start <= len(text); start++ {
			if !p.starts[start] {
				continue
			}
			for i := range spans {
				spans[i] = Span{-1, -1}
			}
			spans[0] = Span{start, p.chooseEnd(p.root, Span{start, len(text)}, func(int) bool { return true })}
			if p.divide(p.root, spans[0], spans); p.err != nil || !visit(spans) {
				return
			}
			// The next search starts at the end of this match, or after it if the match is empty.
			start = max(start, spans[0].End-1)
		}
	})
}

// chooseEnd returns the end that tree prefers among its allowed matches at the start of span, or -1.
func (p *Pattern) chooseEnd(tree *node, span Span, isAllowed func(end int) bool) int {
	end := -1
	p.run(scan{entry: tree.entry, exit: tree.exit, start: span.Start, end: span.End}, func(offset int) bool {
		if isAllowed(offset) {
			end = offset
		}
		return end < 0 || tree.traits&prefersShortest == 0
	})
	return end
}

func (p *Pattern) matchesExactly(tree *node, span Span) bool {
	return p.chooseEnd(tree, span, func(end int) bool { return end == span.End }) >= 0
}

// markRestStarts returns a test of whether a path from rest to the exit of tree matches from an offset to the end of span.
func (p *Pattern) markRestStarts(tree *node, rest state, span Span) func(offset int) bool {
	p.restStarts = p.markOffsets(scan{way: backward, entry: rest, exit: tree.exit, start: span.Start, end: span.End}, p.restStarts)
	return func(offset int) bool { return p.restStarts[offset-span.Start] }
}

// divide sets the spans of the groups in tree, which matches span.
func (p *Pattern) divide(tree *node, span Span, spans []Span) {
	if tree.traits&hasGroup == 0 || p.err != nil {
		return
	}
	switch tree.operator {
	case opGroup:
		spans[tree.groupIndex] = span
		p.divide(tree.children[0], span, spans)
	case opAlternatives:
		if index := slices.IndexFunc(tree.children, func(child *node) bool { return p.matchesExactly(child, span) }); index >= 0 {
			p.divide(tree.children[index], span, spans)
		}
	case opRepeat:
		if last, ok := p.findLastIteration(tree, span); ok {
			p.divide(tree.children[0], last, spans)
		}
	default:
		for i := 0; i < len(tree.children) && p.err == nil; i++ {
			end := span.End
			if i < len(tree.children)-1 {
				end = p.chooseEnd(tree.children[i], span, p.markRestStarts(tree, tree.rests[i], span))
			}
			p.divide(tree.children[i], Span{span.Start, end}, spans)
			span.Start = end
		}
	}
}
