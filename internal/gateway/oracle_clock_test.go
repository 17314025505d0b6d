package gateway_test

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/testcluster"
)

func TestReadAtWallTimeSeesExactlyEarlierCommits(t *testing.T) {
	runOperationsTest(t, testcluster.Options{ShutdownTimeout: 10 * time.Second}, func(_ *testing.T, f fixture) {
		f.first.run("CREATE TABLE events (id int PRIMARY KEY)")
		var times []string
		for id := range 6 {
			if id == 2 {
				f.Restart(f.GetMetaLeaderName())
			}
			f.first.run(fmt.Sprintf("BEGIN; SELECT count(*) FROM events; INSERT INTO events VALUES (%d); COMMIT", id))
			time.Sleep(100 * time.Microsecond)
			times = append(times, f.first.run("SELECT clock_timestamp()"))
			time.Sleep(100 * time.Microsecond)
		}
		f.Restart(f.GetMetaLeaderName())
		time.Sleep(20 * time.Second)
		for index, text := range times {
			f.second.run("SET tessel.read_timestamp = '" + text + "'")
			f.second.requireResult("SELECT count(*) FROM events", fmt.Sprint(index+1))
		}
	})
}

func TestLocksOfOldTransactionExpireAfterClockWasSetBack(t *testing.T) {
	var offset atomic.Int64
	options := testcluster.Options{AllowsCommitFaults: true, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	runOperationsTest(t, options, func(t *testing.T, f fixture) {
		offset.Store(int64(-time.Hour))
		f.first.run("SET tessel.commit_fault = abandon_before_primary")
		f.first.run("BEGIN; UPDATE accounts SET balance = 0")
		time.Sleep(45 * time.Second)
		f.first.requireError("COMMIT", "40000")
		require.NotEqual(t, "0", f.second.run("SELECT count(*) FROM tessel.locks"))
		time.Sleep(5 * time.Second)
		f.second.requireResult("SELECT count(*) FROM tessel.locks", "0")
	})
}

func TestReadAtWallTimeOmitsCommitsAfterLateReservation(t *testing.T) {
	checkReadsDuringLateReservations(t, func(fixture) {})
}

func TestNextMetaLeaderOmitsCommitsAfterLateReservation(t *testing.T) {
	if knownbug.ExpectFailure(t, "K335", "the read shows another moment") {
		return
	}
	checkReadsDuringLateReservations(t, func(f fixture) { f.Restart(f.GetMetaLeaderName()) })
}

// checkReadsDuringLateReservations stalls the disks of meta repeatedly, calls prepareReads, and reads at the times between the commits.
func checkReadsDuringLateReservations(t *testing.T, prepareReads func(fixture)) {
	// In a group of three, such a stall can end the leader's term.
	runOperationsTest(t, testcluster.Options{MetaCount: 1}, func(t *testing.T, f fixture) {
		var readTimes []time.Time
		for range 3 {
			for _, name := range f.ListNames("meta") {
				f.StallDisk(name)
				time.AfterFunc(1200*time.Millisecond, func() { f.Resume(name) })
			}
			for range 26 {
				time.Sleep(25 * time.Millisecond)
				readTimes = append(readTimes, time.Now())
				time.Sleep(25 * time.Millisecond)
				f.first.run(addToBalance)
			}
		}
		time.Sleep(3 * time.Second)
		prepareReads(f)
		for index, readTime := range readTimes {
			f.second.run("SET tessel.read_timestamp = '" + readTime.Format(time.RFC3339Nano) + "'")
			require.Equal(t, strconv.Itoa(100+index), f.second.run(readBalance), "the read shows another moment")
		}
	})
}

func TestReadAtWallTimeWhileACorrectionOfTheClockIsRecorded(t *testing.T) {
	var offset atomic.Int64
	options := testcluster.Options{MetaCount: 3, GetClockOffset: func() time.Duration { return time.Duration(offset.Load()) }}
	runOperationsTest(t, options, func(t *testing.T, f fixture) {
		time.Sleep(10 * time.Second)
		readTime := time.Now()
		time.Sleep(7 * time.Second)
		offset.Store(int64(-16 * time.Second))
		time.Sleep(time.Second)
		f.first.run(addToBalance)
		time.Sleep(time.Second)
		offset.Store(0)
		for _, name := range f.ListNames("meta") {
			f.StallDisk(name)
			time.AfterFunc(400*time.Millisecond, func() { f.Resume(name) })
		}
		for range 20 {
			time.Sleep(30 * time.Millisecond)
			f.second.run("SET tessel.read_timestamp = '" + readTime.Format(time.RFC3339Nano) + "'")
			f.second.requireResult(readBalance, "100")
		}
	})
}
