package expr

import (
	"cmp"
	"regexp"
	"strings"
	"unicode/utf8"
	"unsafe"

	"tessel/internal/sqlerror"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// matcher reports whether a string matches a compiled pattern. It does not retain text, and is not safe for concurrent use.
type matcher func(environment *Environment, text string) (bool, error)

// defineMatching registers a pattern operator, its case-insensitive variant (*)
// and their negations (!).
func (r *registry) defineMatching(operator string, compile func(pattern string, ignoresCase bool) (matcher, error)) {
	for _, name := range []string{operator, operator + "*", "!" + operator, "!" + operator + "*"} {
		isNegated := strings.HasPrefix(name, "!")
		build := func(pattern string) (matcher, error) { return compile(pattern, strings.HasSuffix(name, "*")) }
		r.define(name+"(text, text) bool", func(call *Call, arguments []datum) (datum, error) {
			matches, err := getCached(call, arguments[1].Text(), build)
			if err != nil {
				return types.Null, err
			}
			isMatch, err := matches(call.Environment, arguments[0].Text())
			return types.NewBool(isMatch != isNegated), err
		}, withKernel(func(call *Call, arguments []*vector.Vector, result *vector.Vector) bool {
			matches, err := getCached(call, arguments[1].Strings[0], build)
			if err != nil || arguments[0].IsConstant || !arguments[1].IsConstant {
				return false
			}
			for i, text := range arguments[0].Strings {
				isMatch, err := matches(call.Environment, text)
				if err != nil {
					return false
				}
				result.Ints[i] = toInt(isMatch != isNegated)
			}
			return true
		}))
	}
}

func (r *registry) defineLike() {
	r.defineMatching("~~", compileLike)
	r.define("like_escape(text, text) text", convertLikeEscape)
	r.define("similar_to_escape(text, text?) text", convertSimilarPattern)
}

func compileLike(pattern string, ignoresCase bool) (matcher, error) {
	if ignoresCase {
		matches, err := compileLike(toLower(pattern), false)
		var lowered []byte
		return func(environment *Environment, text string) (bool, error) {
			lowered = append(lowered[:0], text...)
			convertCase(lowered, 'A')
			return matches(environment, unsafe.String(unsafe.SliceData(lowered), len(lowered)))
		}, err
	}
	// Text has no zero bytes and is valid UTF-8, so these bytes can mark wildcards.
	const anySequence, anyCharacter = "\x00", "\xFF"
	var marked strings.Builder
	for i := 0; i < len(pattern); i++ {
		switch pattern[i] {
		case '%':
			marked.WriteString(anySequence)
		case '_':
			marked.WriteString(anyCharacter)
		case '\\':
			if i++; i == len(pattern) {
				return nil, sqlerror.New(sqlerror.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
			}
			fallthrough
		default:
			marked.WriteByte(pattern[i])
		}
	}
	if !strings.Contains(marked.String(), anyCharacter) {
		return newSegmentMatcher(strings.Split(marked.String(), anySequence)), nil
	}
	return compileRegexpMatcher("^"+strings.NewReplacer(anySequence, ".*", anyCharacter, ".").Replace(regexp.QuoteMeta(marked.String()))+"$", false)
}

// newSegmentMatcher matches literal segments that are separated by any text.
func newSegmentMatcher(segments []string) matcher {
	prefix, suffix := segments[0], segments[len(segments)-1]
	if len(segments) == 1 {
		return func(_ *Environment, text string) (bool, error) { return text == prefix, nil }
	}
	return func(_ *Environment, text string) (bool, error) {
		rest, isMatch := strings.CutPrefix(text, prefix)
		for i := 1; isMatch && i < len(segments)-1; i++ {
			_, rest, isMatch = strings.Cut(rest, segments[i])
		}
		return isMatch && strings.HasSuffix(rest, suffix), nil
	}
}

// rewritePattern concatenates convert(character, isEscaped) for the characters of
// pattern. A trailing escape character becomes trailingEscape.
func rewritePattern(pattern, escape, trailingEscape string, convert func(character string, isEscaped bool) string) (string, error) {
	if utf8.RuneCountInString(escape) > 1 {
		return "", sqlerror.New(sqlerror.InvalidEscapeSequence, "invalid escape string").WithHint("Use one character or an empty string.")
	}
	var result strings.Builder
	isEscaped := false
	for character := range strings.SplitSeq(pattern, "") {
		if character == escape && !isEscaped {
			isEscaped = true
			continue
		}
		result.WriteString(convert(character, isEscaped))
		isEscaped = false
	}
	if isEscaped {
		result.WriteString(trailingEscape)
	}
	return result.String(), nil
}

// convertLikeEscape rewrites a pattern so that its escape character is the backslash.
func convertLikeEscape(_ *Call, arguments []datum) (datum, error) {
	pattern, err := rewritePattern(arguments[0].Text(), arguments[1].Text(), `\`, func(character string, isEscaped bool) string {
		if isEscaped || character == `\` {
			return `\` + character
		}
		return character
	})
	return types.NewString(pattern), err
}

// similarConverter rewrites the characters of a pattern of SIMILAR TO.
type similarConverter struct {
	// bracket is the start of the open bracket expression, and bracketDepth counts its [ and ].
	bracket      string
	bracketDepth int
	// markerCount counts the escaped double quotes, which delimit the result of substring.
	markerCount int
}

var (
	similarOperators = map[string]string{"%": ".*", "_": ".", "(": "(?:", ".": `\.`, "^": `\^`, "$": `\$`}
	// similarMarkers make the part before the result as short, and the result as long, as possible.
	similarMarkers = [...]string{"){1,1}?(", "){1,1}(?:"}
)

func (c *similarConverter) convert(character string, isEscaped bool) string {
	switch {
	case isEscaped && character == `"` && c.bracketDepth == 0:
		c.markerCount++
		return similarMarkers[(c.markerCount-1)%len(similarMarkers)]
	case isEscaped || character == `\`:
		character = `\` + character
	case character == "[":
		if c.bracketDepth++; c.bracketDepth == 1 {
			c.bracket = ""
		}
	case c.bracketDepth == 0:
		return cmp.Or(similarOperators[character], character)
	case character == "]" && c.bracket != "[" && c.bracket != "[^":
		c.bracketDepth--
	}
	if len(c.bracket) <= len("[^") {
		c.bracket += character
	}
	return character
}

// convertSimilarPattern rewrites the pattern of SIMILAR TO as a regular expression.
func convertSimilarPattern(_ *Call, arguments []datum) (datum, error) {
	var converter similarConverter
	pattern, err := rewritePattern(arguments[0].Text(), getOptional(arguments, 1, types.NewString(`\`)).Text(), "", converter.convert)
	if converter.markerCount > len(similarMarkers) {
		return types.Null, sqlerror.New(sqlerror.InvalidUseOfEscapeCharacter, "a SIMILAR pattern may have at most two escaped double quotes")
	}
	return types.NewString("^(?:" + pattern + ")$"), err
}
