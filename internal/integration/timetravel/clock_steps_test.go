package timetravel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

const sampleInterval = 50 * time.Millisecond

func TestReadAtReportedTimeOmitsCommitsAfterLateReservation(t *testing.T) {
	checkReadsAtReportedTimes(t, 1, sampleInterval, func(f clockFixture) { delayMetaSyncs(f.Fixture, 1200*time.Millisecond, 3) })
}

func TestNextMetaLeaderOmitsCommitsAfterLateReservation(t *testing.T) {
	checkReadsAtReportedTimes(t, 1, sampleInterval, func(f clockFixture) {
		delayMetaSyncs(f.Fixture, 1200*time.Millisecond, 3)
		time.Sleep(3 * time.Second)
		f.Restart(f.GetMetaLeaderName())
	})
}

func TestReadAtRepeatedTimeInOutageAfterSlowSyncs(t *testing.T) {
	checkReadsInOutageAfterSlowSyncs(t, 700*time.Millisecond, false)
}

func TestReadAtRepeatedTimeInOutageAfterStepDuringSlowSyncs(t *testing.T) {
	checkReadsInOutageAfterSlowSyncs(t, 500*time.Millisecond, true)
}

func TestReadAtRepeatedTimeInOutageAfterStepDuringStalls(t *testing.T) {
	checkReadsInOutageAfterSlowSyncs(t, 1500*time.Millisecond, true)
}

func checkReadsInOutageAfterSlowSyncs(t *testing.T, syncInterval time.Duration, isSlowAtStep bool) {
	checkReadsAtReportedTimes(t, 3, 10*sampleInterval, func(f clockFixture) {
		time.Sleep(time.Minute)
		time.AfterFunc(time.Second, func() { f.setClockOffset(-time.Minute) })
		if !isSlowAtStep {
			time.Sleep(2 * time.Second)
		}
		leaderName := f.GetMetaLeaderName()
		delayMetaSyncs(f.Fixture, syncInterval, 12)
		stopMetaGroup(f.Fixture, leaderName, 4*time.Second)
	})
}

func TestReadAtTimeInStallBeforeStepBack(t *testing.T) {
	checkReadsInStallBeforeStepBack(t, 1, 1800*time.Millisecond, func(clockFixture) {})
}

func TestReadAtTimeInStallBeforeStepBackAndFailover(t *testing.T) {
	checkReadsInStallBeforeStepBack(t, 3, 4*time.Second, func(f clockFixture) { f.Restart(f.GetMetaLeaderName()) })
}

func checkReadsInStallBeforeStepBack(t *testing.T, metaCount int, stall time.Duration, endStall func(clockFixture)) {
	checkReadsAtReportedTimes(t, metaCount, sampleInterval, func(f clockFixture) {
		time.AfterFunc(stall-100*time.Millisecond, func() { f.setClockOffset(-time.Minute) })
		delayMetaSyncs(f.Fixture, stall, 1)
		endStall(f)
	})
}

func TestReadAtReportedTimeAfterCorrectionOfClockInStall(t *testing.T) {
	checkReadsAtReportedTimes(t, 3, 4*sampleInterval, func(f clockFixture) {
		time.Sleep(17 * time.Second)
		f.setClockOffset(-16 * time.Second)
		time.Sleep(2 * time.Second)
		f.setClockOffset(0)
		delayMetaSyncs(f.Fixture, 400*time.Millisecond, 1)
	})
}

func TestReadAtReportedTimeSurvivesClockSteps(t *testing.T) {
	for _, steps := range [][]time.Duration{{-10 * time.Second}, {-time.Hour}, {time.Hour}, {10 * time.Second}, {-5 * time.Second, -3500 * time.Millisecond}} {
		t.Run(fmt.Sprint(steps), func(t *testing.T) {
			checkReadsAtReportedTimes(t, 1, 4*sampleInterval, func(f clockFixture) {
				for _, offset := range append(steps, 0) {
					f.setClockOffset(offset)
					time.Sleep(time.Second)
				}
				f.Crash("meta-1")
				time.Sleep(4 * time.Second)
				f.Restart("meta-1")
				time.Sleep(10 * time.Second)
				f.Restart("meta-1")
			})
		})
	}
}

// Some of the steps fall between a gateway's last response and its next estimate of the time.
func TestStoredTimeIsExactAtStepsForward(t *testing.T) {
	checkReadsAtReportedTimes(t, 1, time.Millisecond, func(f clockFixture) {
		for step := range 16 {
			f.setClockOffset(time.Duration(step+1) * 5 * time.Millisecond)
			time.Sleep(600 * time.Millisecond)
		}
	})
}

func TestReadAtReportedTimeAfterRandomClockFaults(t *testing.T) {
	for seed := range uint64(12) {
		for _, outage := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprintf("seed=%d,outage=%s", seed, outage), func(t *testing.T) {
				checkReadsAtReportedTimes(t, 3, 4*sampleInterval, func(f clockFixture) {
					random := rand.New(rand.NewPCG(seed, 0))
					for range 8 {
						f.injectRandomClockFault(random, outage)
					}
				})
			})
		}
	}
}

// injectRandomClockFault steps the clock, or else stops the meta group for outage. It may also slow the disks and replace the leader.
func (f clockFixture) injectRandomClockFault(random *rand.Rand, outage time.Duration) {
	time.Sleep(time.Duration(500+random.IntN(3000)) * time.Millisecond)
	delayMetaSyncs(f.Fixture, time.Duration(300+random.IntN(1200))*time.Millisecond, max(random.IntN(6)-3, 0))
	if random.IntN(4) > 0 {
		scale := []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond, time.Second}[random.IntN(4)]
		f.setClockOffset(time.Duration(random.IntN(30_000)-15_000) * scale)
	} else if outage > 0 {
		leaderName := f.GetMetaLeaderName()
		stopMetaGroup(f.Fixture, leaderName, outage)
		f.Restart(leaderName)
	}
	switch leaderName := f.GetMetaLeaderName(); random.IntN(4) {
	case 0:
		f.Crash(leaderName)
		fallthrough
	case 1:
		f.Restart(leaderName)
	}
}
