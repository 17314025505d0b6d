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
