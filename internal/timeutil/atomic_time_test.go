package timeutil

import (
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestAtomicTimeIgnoresAStepOfTheWallClock(t *testing.T) {
	const secondsShift = 30 // The first word of a time.Time has the seconds of the wall clock above its nanoseconds.
	before := time.Now()
	after := before.Add(time.Second)
	*(*uint64)(unsafe.Pointer(&after)) -= 3600 << secondsShift
	require.Equal(t, before.Unix()-3599, after.Unix())

	var stored AtomicTime
	require.True(t, stored.Load().IsZero())
	stored.Store(before)
	require.Equal(t, time.Second, after.Sub(stored.Load()))
	stored.Store(after)
	require.Equal(t, time.Second, stored.Load().Sub(before))
}

func TestAtomicTimeFollowsVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored AtomicTime
		stored.Store(time.Now())
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute, time.Since(stored.Load()))
	})
}
