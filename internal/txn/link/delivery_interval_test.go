package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySmallRequestsToASlowMachineWaitLongerThanATick(t *testing.T) {
	const tick = 20 * time.Millisecond
	require.Equal(t, tick, getRequestInterval(tick, 2*time.Millisecond, 1))
	require.Equal(t, 45*time.Millisecond, getRequestInterval(tick, 15*time.Millisecond, 1))
	require.Equal(t, maxPacedTickCount*tick, getRequestInterval(tick, time.Second, 1))
	require.Equal(t, tick, getRequestInterval(tick, time.Second, fullRequestBytes))
	require.Zero(t, getRequestInterval(0, time.Second, 1))
}
