package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tessel/internal/testcluster"
)

// clockPeriod is a range of wall times that one meta leader has shown without a step.
type clockPeriod struct{ start, end time.Time }

// wallSample is the balance at a wall time of the period with periodIndex.
type wallSample struct {
	wallTime             time.Time
	periodIndex, balance int
}

func TestReadAtWallTimeMatchesModel(t *testing.T) {
	for seed := range uint64(12) {
		for _, outage := range []time.Duration{0, 3 * time.Second} {
			t.Run(fmt.Sprintf("seed=%d,outage=%s", seed, outage), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { testRandomClockSteps(t, rand.New(rand.NewPCG(seed, 0)), outage) })
			})
		}
	}
}

// testRandomClockSteps adds an outage of the meta group, unless that is 0, to each period that ends without a step.
func testRandomClockSteps(t *testing.T, random *rand.Rand, outage time.Duration) {
	// The leader measures its clock at this interval, so the moment of a step is no more precise.
	const measurementInterval = 260 * time.Millisecond
	var offset atomic.Int64
	getOffset := func() time.Duration { return time.Duration(offset.Load()) }
	readWallClock := func() time.Time { return time.Now().Add(getOffset()).Round(0) }
	f := startFixture(t, testcluster.Options{MetaCount: 3, Retention: 10 * time.Minute, ShutdownTimeout: 10 * time.Second, GetClockOffset: getOffset})
	periods, balance := []clockPeriod{{}}, 100
	f.first.run(accountsSchema)
	var samples []wallSample
	for periodIndex := range 8 {
		addSample := func() { samples = append(samples, wallSample{readWallClock(), periodIndex, balance}) }
		commitAndAddSample := func() {
			f.first.run(addToBalance)
			balance++
			time.Sleep(5 * time.Millisecond)
			addSample()
		}
		time.Sleep(measurementInterval)
		for range 1 + random.IntN(6) {
			commitAndAddSample()
			time.Sleep(time.Duration(5+random.IntN(1000)) * time.Millisecond)
		}
		time.Sleep(measurementInterval)
		// Only a later period changes the meaning of a time.
		for _, sample := range samples {
			periods[periodIndex].end = readWallClock()
			isShownAgain := false
			for _, later := range periods[sample.periodIndex+1:] {
				isShownAgain = isShownAgain || (sample.wallTime.After(later.start) && sample.wallTime.Before(later.end.Add(time.Second)))
			}
			if !isShownAgain {
				f.second.requireResult(fmt.Sprintf("SET tessel.read_timestamp = '%s'; %s; RESET tessel.read_timestamp",
					sample.wallTime.Format(time.RFC3339Nano), readBalance), fmt.Sprint(sample.balance))
			}
		}
		// No measurement follows this sample in its period.
		commitAndAddSample()
		hasStep := random.IntN(4) > 0
		if !hasStep && outage > 0 {
			leaderName := f.GetMetaLeaderName()
			f.Crash(leaderName)
			for _, name := range f.ListNames("meta") {
				f.Isolate(name)
			}
			for range 4 {
				time.Sleep(outage / 4)
				addSample()
			}
			f.Network.Heal()
			commitAndAddSample()
			f.Restart(leaderName)
			time.Sleep(measurementInterval)
		}
		periods[periodIndex].end = readWallClock()
		if hasStep {
			scale := []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond, time.Second}[random.IntN(4)]
			offset.Store(int64(time.Duration(random.IntN(30_000)-15_000) * scale))
		}
		periods = append(periods, clockPeriod{start: readWallClock()})
		switch leaderName := f.GetMetaLeaderName(); random.IntN(4) {
		case 0:
			f.Crash(leaderName)
			fallthrough
		case 1:
			f.Restart(leaderName)
			f.first.run(readBalance)
		}
	}
}
