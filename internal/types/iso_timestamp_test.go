package types

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestISOTimestampsAgreeWithTheGeneralParser(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	zone, err := LoadTimeZone("America/New_York")
	require.NoError(t, err)
	parsedCount := 0
	for range 50_000 {
		text := fmt.Appendf(nil, "%s-%02d-%02d%s%02d:%02d:%02d%s%s", drawText("0000", "0001", "0069", "1999", "2024", "2026", "9999"),
			random.IntN(14), random.IntN(33), drawText(" ", "T"), random.IntN(26), random.IntN(62), random.IntN(62),
			drawText("", ".", ".5", ".000001", ".999999", ".1234567"), drawText("", "Z", "+00", "-08", "+05:30", "-14:59", "+16", "+0530", " BC"))
		if random.IntN(4) == 0 {
			text[random.IntN(len(text))] = drawText("0", "9", ":", "-", " ", "/", "x")[0]
		}
		target := []Type{Timestamp, TimestampTZ}[random.IntN(2)]
		if actual, isParsed := parseISOTimestamp(target, string(text), zone); isParsed {
			expected, err := parseAnyDateTime(target, string(text), InputSettings{Zone: zone, DateOrder: DateOrder(random.IntN(3))})
			require.NoError(t, err, "%s", text)
			require.Equal(t, expected, actual, "%s", text)
			parsedCount++
		}
	}
	require.Greater(t, parsedCount, 5000)
}
