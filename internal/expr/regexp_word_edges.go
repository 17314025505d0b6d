package expr

import (
	"regexp/syntax"
	"slices"

	"tessel/internal/sqlerror"
)

// checkWordEdges refuses a pattern whose \m or \M could differ from \b, which matches at both ends of a
// word. They are equal if a word character must follow the \m, or precede the \M.
func checkWordEdges(pattern string) error {
	edgeCount := 0
	marked := translatePattern(pattern, func(escape string) string {
		edgeCount++
		return "(?P<" + escape + ">)"
	})
	if edgeCount == 0 {
		return nil
	}
	if tree, err := syntax.Parse(marked, syntax.Perl); err != nil || countExactWordEdges(tree) != edgeCount {
		return sqlerror.Unsupported(`\m that is not followed, or \M that is not preceded, by a required word character in a regular expression`)
	}
	return nil
}

func countExactWordEdges(tree *syntax.Regexp) (count int) {
	for i, part := range tree.Sub {
		isExactStart := part.Name == "m" && i+1 < len(tree.Sub) && requiresWordCharacter(tree.Sub[i+1], false)
		isExactEnd := part.Name == "M" && i > 0 && requiresWordCharacter(tree.Sub[i-1], true)
		if count += countExactWordEdges(part); tree.Op == syntax.OpConcat && (isExactStart || isExactEnd) {
			count++
		}
	}
	return count
}

// requiresWordCharacter reports whether every match of tree certainly starts, or with isAtEnd ends, with a word character.
func requiresWordCharacter(tree *syntax.Regexp, isAtEnd bool) bool {
	getEdgeIndex := func(length int) int {
		if isAtEnd {
			return length - 1
		}
		return 0
	}
	switch tree.Op {
	case syntax.OpLiteral:
		return syntax.IsWordChar(tree.Rune[getEdgeIndex(len(tree.Rune))])
	case syntax.OpCharClass:
		for bounds := range slices.Chunk(tree.Rune, 2) {
			for character := bounds[0]; character <= bounds[1]; character++ {
				if !syntax.IsWordChar(character) {
					return false
				}
			}
		}
		return true
	case syntax.OpCapture, syntax.OpConcat, syntax.OpPlus, syntax.OpRepeat:
		return (tree.Op != syntax.OpRepeat || tree.Min > 0) && requiresWordCharacter(tree.Sub[getEdgeIndex(len(tree.Sub))], isAtEnd)
	case syntax.OpAlternate:
		return !slices.ContainsFunc(tree.Sub, func(part *syntax.Regexp) bool { return !requiresWordCharacter(part, isAtEnd) })
	default:
		return false
	}
}
