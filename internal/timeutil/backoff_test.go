package timeutil

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesFromMinToMax(t *testing.T) {
	backoff := Backoff{Min: 3 * time.Millisecond, Max: 25 * time.Millisecond}
	var delay time.Duration
	for doublingCount, expected := range []int64{3, 6, 12, 24, 25, 25} {
		delay = backoff.GetNextDelay(delay)
		require.Equal(t, expected, delay.Milliseconds())
		require.Equal(t, delay, backoff.GetDelay(doublingCount))
	}
}

func TestBackoffDoesNotOverflow(t *testing.T) {
	backoff := Backoff{Min: time.Second, Max: time.Minute}
	for doublingCount := 6; doublingCount < 200; doublingCount++ {
		require.Equal(t, backoff.Max, backoff.GetDelay(doublingCount))
	}
}

func TestJitterCoversTheUpperHalfOfTheDelay(t *testing.T) {
	seen := map[time.Duration]bool{}
	for range 1000 {
		seen[ApplyJitter(8)] = true
	}
	require.Equal(t, map[time.Duration]bool{4: true, 5: true, 6: true, 7: true}, seen)
}
