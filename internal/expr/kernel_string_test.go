package expr

import (
	"math/rand/v2"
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
