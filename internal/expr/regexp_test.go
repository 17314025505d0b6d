package expr

import (
	"regexp"
	"testing"

	"tessel/internal/types"
)

// removePerlSyntax replaces the generated syntax that only Tessel accepts: empty flags or flags after the start,
// a quantified anchor, a hyphen after a range or class, and a count of 1000.
func removePerlSyntax(pattern string) string {
	for _, rule := range [][2]string{
		{`(.)\(\?i\)|\(\?\)`, "${1}(?:)"},
		{`(?:[$^]|\\[AZmMyY])((?: |\(\?#[^)]*\))*(?:[*+?]|\{\d))`, "a$1"},
		{`(\[.*(?:-.+|\\d|:\]))-`, "${1}z"},
		{`(\{(?:\d*,)?)1000`, "${1}255"},
	} {
		for syntax := regexp.MustCompile(rule[0]); syntax.MatchString(pattern); {
			pattern = syntax.ReplaceAllString(pattern, rule[1])
		}
	}
	return pattern
}

// drawRegexp returns a pattern that is usually valid.
func drawRegexp(s sampler, depth int) (pattern string) {
	for range 1 + s.IntN(3) {
		switch choice := s.IntN(12); {
		case choice == 0:
			pattern += pick(s, "^", "$", `\m`, `\M`, `\y`, `\Y`, `\A`, `\Z`, "|", "|", "|")
			continue
		case choice < 6 && depth > 0:
			pattern += pick(s, "(", "(", "(", "(?:") + drawRegexp(s, depth-1) + pick(s, "", "", "|"+drawRegexp(s, depth-1)) + ")"
		default:
			pattern += pick(s, "a", "a", "b", "ab", "A", ".", ".", "é", "É", " ", "[ab]", "[^a]", `\w`, `\W`, `\s`, `[\D]`, "[[:upper:]]", "[]a-]", `\x61`, `\n`)
		}
		pattern += pick(s, "", "", "", "", "*", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?", "{1,1}?", "{2,}", "{0}")
	}
	return pattern
}

func checkRegexps(t *testing.T, r reference) {
	s := newSampler(t)
	checkTextCall(t, r, "similar_to_escape", "a#", "#")
	checkTextCall(t, r, "similar_to_escape", `a\`)
	for range 100 * *caseCount {
		text := drawText(s, 9, "a", "a", "a", "b", "b", "ab", "A", " ", "\n", pick(s, "é", "-"))
		pattern, flags := drawRegexp(s, 2), pick(s, "", "", "", "", "i", "n", "p", "w", "x")
		if s.IntN(5) == 0 {
			pattern = drawText(s, 6, "a", "b", "-", "[", "]", "[^", "(", ")", "(?i)", "(?#", "*", "?", "{", "}", "1", ",", `\`, "d", "[:alpha:]", "[.a.]", "***=", "#", "0", "^")
		}
		checkTextCall(t, r, "regexp_like", text, pattern, flags)
		checkTextCall(t, r, "regexp_match", text, pattern, flags)
		checkTextCall(t, r, "regexp_replace", text, pattern, `<\&|\1|\2>`, flags+"g")
		checkTextCall(t, r, "regexp_split_to_array", text, pattern, flags)
		similar := drawText(s, 6, "%", "%", "_", "a", "b", `#"`, `#"`, "(a|b)", "*", "[^]%]", "[[:alpha:]_]", ".", "#%", "|")
		checkTextCall(t, r, "substring", text, checkCall(t, r, "similar_to_escape", []types.Type{types.Text, types.Text}, types.NewString(similar), types.NewString("#")))
	}
}
