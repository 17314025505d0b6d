package expr

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func joinRandomParts(random *rand.Rand, maxCount int, parts ...string) string {
	var text strings.Builder
	for range random.IntN(maxCount + 1) {
		text.WriteString(parts[random.IntN(len(parts))])
	}
	return text.String()
}

func TestWordwiseStringFunctionsAgreeWithCharacterLoops(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		text := joinRandomParts(random, 30, "@", "A", "Z", "[", "`", "a", "z", "{", "Á", "ú", "ᚁ", "😀")
		require.Equal(t, utf8.RuneCountInString(text), countCharacters(text), text)
		converted := []byte(text)
		convertCase(converted, 'A')
		require.Equal(t, toLower(text), string(converted))
		convertCase(converted, 'a')
		require.Equal(t, strings.Map(upperCharacter, text), string(converted))
	}
}

func TestAutomatonAgreesWithPackageRegexp(t *testing.T) {
	random, decidedCounts := rand.New(rand.NewPCG(1, 0)), map[bool]int{}
	for range 3000 {
		pattern, err := regexp.Compile(joinRandomParts(random, 1, "(?i)", "(?m)", "(?s)") +
			joinRandomParts(random, 7, "a", "b", "k", ".", "*", "+", "?", "|", "(", ")", "^", "$", `\b`, `\B`, `\z`, `\n`, "[^a]", "{2,3}", "é", "(a|b1)"))
		if err != nil {
			continue
		}
		a, err := newAutomaton(pattern)
		require.NoError(t, err)
		for range 30 {
			text := joinRandomParts(random, 6, "a", "a", "b", "K", "1", " ", "\n", "é")
			isMatch, isDecided := a.match(text)
			require.True(t, isDecided || strings.Contains(text, "é"))
			if isDecided {
				require.Equal(t, pattern.MatchString(text), isMatch, "%s on %q", pattern, text)
				decidedCounts[isMatch]++
			}
		}
	}
	require.Greater(t, min(decidedCounts[false], decidedCounts[true]), 1000)
}

func TestAutomatonDeclinesBeyondItsStateLimit(t *testing.T) {
	random, pattern := rand.New(rand.NewPCG(1, 0)), regexp.MustCompile("a[ab]{12}$")
	a, err := newAutomaton(pattern)
	require.NoError(t, err)
	for range 1000 {
		text := joinRandomParts(random, 40, "a", "b")
		if isMatch, isDecided := a.match(text); isDecided {
			require.Equal(t, pattern.MatchString(text), isMatch, text)
		}
	}
	require.True(t, a.isFull)
	require.Len(t, a.states, maxStateCount)
}
