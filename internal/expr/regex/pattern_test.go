package regex

import (
	"context"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/sqlerror"
)

// fixedMonitor returns err from every report.
type fixedMonitor struct{ err error }

func (m fixedMonitor) Report(int64) error { return m.err }

func TestMatchesBeyondDFAStateLimit(t *testing.T) {
	const source = "a[ab]{12}$"
	random, reference := rand.New(rand.NewPCG(1, 0)), regexp.MustCompile(source)
	pattern, err := Compile(source, "")
	require.NoError(t, err)
	for range 200 {
		text := make([]byte, 40)
		for i := range text {
			text[i] = "ab"[random.IntN(2)]
		}
		isMatch, err := pattern.Matches(string(text), fixedMonitor{})
		require.NoError(t, err)
		require.Equal(t, reference.Match(text), isMatch)
	}
	require.True(t, pattern.dfa.isFull)
	require.Len(t, pattern.dfa.states, maxDFAStateCount)
}

func TestCachedDFAAgreesWithPackageRegexp(t *testing.T) {
	random, decidedCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	drawText := func(maxCount int, parts ...string) (text string) {
		for range random.IntN(maxCount + 1) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	translation := strings.NewReplacer(`\b`, `\y`, `\B`, `\Y`, "(?m)", "(?w)")
	for range 3000 {
		source := drawText(1, "(?i)", "(?m)", "(?s)") +
			drawText(7, "a", "b", "k", ".", "*", "+", "?", "|", "(", ")", "^", "$", `\b`, `\B`, `\z`, `\n`, "[^a]", "{2,3}", "é", "(a|b1)")
		reference, err := regexp.Compile("(?s)" + source)
		if err != nil {
			continue
		}
		pattern, err := Compile(translation.Replace(source), "")
		require.NoError(t, err, source)
		for range 30 {
			text := drawText(6, "a", "a", "b", "K", "1", " ", "\n", "é")
			isMatch, isDecided := pattern.runDFA(text)
			require.True(t, isDecided || strings.Contains(text, "é"))
			if isDecided {
				require.Equal(t, reference.MatchString(text), isMatch, "%s on %q", source, text)
				decidedCounts[isMatch]++
			}
		}
	}
	require.Greater(t, min(decidedCounts[false], decidedCounts[true]), 1000)
}

func TestMonitorEndsEachPhaseOfSearch(t *testing.T) {
	for _, source := range []string{`(é|x)*(é+)`, `((é?){0,3})*$`, `é(é*?)$`} {
		pattern, err := Compile(source, "")
		require.NoError(t, err)
		canceledCount := 0
		for length := 1000; length < 40_000; length += 1000 {
			pattern.work = 0
			if err := pattern.VisitMatches(strings.Repeat("é", length), fixedMonitor{context.Canceled}, func([]Span) bool { return true }); err != nil {
				require.ErrorIs(t, err, context.Canceled)
				canceledCount++
			}
		}
		require.Positive(t, canceledCount, source)
	}
}

func TestComplexPatternsAreRefused(t *testing.T) {
	for _, source := range []string{"((a{255}){255}){255}", strings.Repeat("(", 5000), strings.Repeat("(", 40) + strings.Repeat(")+", 40), strings.Repeat("(ab)", 1<<20)} {
		_, err := Compile(source, "")
		require.Equal(t, sqlerror.InvalidRegularExpression, sqlerror.GetCode(err))
	}
}

func BenchmarkGroups(b *testing.B) {
	const source, text = `ref ([A-Z]+)-(\d+)`, "card payment, ref INV-2024001 at a coffee shop"
	pattern, err := Compile(source, "")
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, pattern.VisitMatches(text, fixedMonitor{}, func([]Span) bool { return false }))
	}
}

// countingMonitor counts its reports, each of which stands for workPerCheck steps.
type countingMonitor struct{ reportCount int }

func (m *countingMonitor) Report(int64) error {
	m.reportCount++
	return nil
}

func TestRepeatedGroupTakesLinearTime(t *testing.T) {
	pattern, err := Compile(`^(.*\n|.)*$`, "")
	require.NoError(t, err)
	text, monitor := strings.Repeat("word ", 1000), &countingMonitor{}
	var group Span
	require.NoError(t, pattern.VisitMatches(text, monitor, func(spans []Span) bool {
		group = spans[1]
		return false
	}))
	require.Equal(t, Span{len(text) - 1, len(text)}, group)
	require.Less(t, monitor.reportCount*workPerCheck, 500*len(text))
}

func TestEmptyEdgesAndRangesCountAsWork(t *testing.T) {
	for _, source := range []string{"(?:(?:(?:){255}){255})x", "[" + strings.Repeat("ä", 50_000) + "]"} {
		pattern, err := Compile(source, "")
		require.NoError(t, err)
		_, err = pattern.Matches(strings.Repeat("é", 10), fixedMonitor{context.Canceled})
		require.ErrorIs(t, err, context.Canceled)
	}
}

func TestParserStopsAtItsLimitOfParts(t *testing.T) {
	for _, source := range []string{strings.Repeat("a|", 1<<18), strings.Repeat("|", 1<<18), strings.Repeat(`\pL`, 1<<12)} {
		parser := parser{rest: source}
		parser.parsePattern()
		require.ErrorIs(t, parser.err, errTooComplex)
	}
}

func TestPerlSyntaxMatchesAsInPackageRegexp(t *testing.T) {
	texts := []string{"", "a-b.c", "A_9", "é", "Ab", "aB", "ab", "a.*", "a\nb", "Ω", strings.Repeat("x", 300)}
	for _, source := range []string{
		`^[a-z0-9-.]+$`, `^[\w-.]+$`, `^[a-c--/]+$`, `^.{1,500}$`, `^\p{L}+$`, `^\pL\z`, `\P{Greek}`, `^[\p{Lu}\d_]+$`, `\p{^L}`, `^(?i:a)b`, `^a(?i)b`, `(?i)a(?-i:b)`,
		`(?-s)a.b`, `((?i)a)b`, `(?m:^b)`, `^(?P<first>a)(?<second>b)`, `\x{41}`, `^\Qa.*\E$`, `^\Qa.\E*`, `\Q.*`, `[[:^alpha:]]`, `^*a`, `(?U)a+`,
	} {
		pattern, err := Compile(source, "")
		require.NoError(t, err, source)
		for _, text := range texts {
			isMatch, err := pattern.Matches(text, fixedMonitor{})
			require.NoError(t, err)
			require.Equal(t, regexp.MustCompile("(?s)"+source).MatchString(text), isMatch, "%q ~ %q", text, source)
		}
	}
}
