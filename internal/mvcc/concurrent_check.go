package mvcc

import (
	"errors"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// minRunKeyCount is the number of keys whose seeks, about half a millisecond, are worth a goroutine and an iterator.
const minRunKeyCount = 32

// checkConcurrently is check for the leader, on up to half of the processors. All members of a batch wait for it,
// and their keys are scattered, so that each needs a seek of its own.
func (c *versionChecker) checkConcurrently(reader pebble.Reader, mutations MutationList) (result Result, err error) {
	type checkRun struct {
		versionChecker
		result Result
		err    error
	}
	runCount := min(mutations.Len()/minRunKeyCount, runtime.GOMAXPROCS(0)/2)
	if runCount < 2 {
		return c.check(reader, mutations)
	}
	runs := make([]checkRun, runCount)
	var checks sync.WaitGroup
	for i := range runs {
		run, offsets := &runs[i], mutations.offsets[i*mutations.Len()/runCount:(i+1)*mutations.Len()/runCount]
		run.versionChecker = *c
		checks.Go(func() {
			run.result, run.err = run.check(reader, MutationList{encoded: mutations.encoded, offsets: offsets})
		})
	}
	checks.Wait()
	for _, run := range runs {
		c.checkedVersions, c.failures = append(c.checkedVersions, run.checkedVersions...), append(c.failures, run.failures...)
		c.seekCounts.fruitlessCount += run.seekCounts.fruitlessCount
		c.seekCounts.rangeSeekCount += run.seekCounts.rangeSeekCount
		c.seekCounts.skippedKeyCount += run.seekCounts.skippedKeyCount
		if result.Status == StatusOK {
			result = run.result
		}
		err = errors.Join(err, run.err)
	}
	return result, err
}
