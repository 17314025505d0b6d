package meta

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tessel/internal/keys"
	"tessel/internal/meta/placement"
	"tessel/internal/meta/relay"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/syncutil"
	"tessel/internal/timeutil"
)

const (
	// maxSplitKeyCount bounds the keys of one split, and with it the size of its log entry.
	maxSplitKeyCount = 512
	// minSpreadKeyCount is the number of keys from which a SplitAt also spreads its regions.
	minSpreadKeyCount = 64
	// spreadFanOut is the number of parts into which a level of a spread divides a range.
	spreadFanOut = 8
	// resumeTime is how long a new leader waits for clients to repeat their calls before it balances.
	resumeTime = 2 * time.Second
)

// splitAndSpread makes each key the start of a region. With many keys, it first moves one region for each seed, so that
// the others split off where they belong. All progress is in the routing table: a repeated call, at this leader or
// the next, continues where the last one has ended. A move starts over with each leader, and so may never finish:
// with skipsSplitSeeds, the seeds that are split off already are left to the balancer.
func (a *regionAdmin) splitAndSpread(ctx context.Context, splitKeys []keys.Key, skipsSplitSeeds bool) error {
	if err := checkSplitKeys(splitKeys); err != nil {
		return err
	}
	slices.SortFunc(splitKeys, bytes.Compare)
	splitKeys = slices.CompactFunc(splitKeys, bytes.Equal)
	if len(splitKeys) >= minSpreadKeyCount {
		defer a.operators.pauseBalancing()()
		if err := a.holdMerges(ctx, splitKeys); err != nil {
			return err
		}
		var branches [][]placement.Seed
		a.state.inspect(func() { branches = a.state.scheduler.PlanSpread(keys.DecodeTableID(splitKeys[0]), len(splitKeys)) })
		// What has failed is left to splitAt, and then to the balancer.
		job := spreadJob{regionAdmin: a, moveSlots: syncutil.NewSemaphore(a.getBulkConcurrency()), skippedSeeds: &routing.Table{}}
		if skipsSplitSeeds {
			job.skippedSeeds = a.cloneTable()
		}
		a.logFailure("spread all new regions", job.spreadParts(ctx, splitKeys, branches))
	}
	return a.splitAt(ctx, splitKeys)
}

func checkSplitKeys(splitKeys []keys.Key) error {
	for _, key := range splitKeys {
		if len(key) < keys.TablePrefixLength || !keys.FullSpan().ContainsKey(key) {
			return fmt.Errorf("split key %s is not in a table", keys.Format(key))
		}
	}
	return nil
}

// splitLike is splitAndSpread with the placement of the template regions of request. What fails to move is left to the balancer.
func (a *regionAdmin) splitLike(ctx context.Context, request *protocol.ChangeRegionsRequest) error {
	splitKeys := request.SplitKeys
	if err := checkSplitKeys(splitKeys); err != nil {
		return err
	} else if len(splitKeys) != len(request.TemplateRegionIds) || !slices.IsSortedFunc(splitKeys, bytes.Compare) {
		return fmt.Errorf("%d template regions need as many ascending split keys, but there are %d", len(request.TemplateRegionIds), len(splitKeys))
	}
	var seeds []placement.Seed
	a.state.inspect(func() { seeds = a.state.scheduler.PlanCopy(request.TemplateRegionIds) })
	if len(seeds) > 0 {
		job := spreadJob{regionAdmin: a, moveSlots: syncutil.NewSemaphore(a.getBulkConcurrency()), skippedSeeds: &routing.Table{}}
		a.logFailure("place all new regions like their templates", job.spreadParts(ctx, splitKeys, [][]placement.Seed{seeds}))
	}
	if err := a.splitAt(ctx, splitKeys); err != nil {
		return err
	}
	end := time.Now().Add(time.Duration(request.MergeHoldSeconds) * time.Second)
	return a.extendMergeHolds(ctx, splitKeys, end, end)
}

// spreadJob moves seeds along a tree: a range moves to the stores of its first seed, and splits there into parts that
// move on. No store sends to more than a few others, and a slow one delays only its subtree.
type spreadJob struct {
	*regionAdmin
	moveSlots syncutil.Semaphore
	// skippedSeeds has a region that starts at the first key of each range that is not to move.
	skippedSeeds *routing.Table
}

// spreadParts gives each part as many of splitKeys as its seeds have regions.
func (j spreadJob) spreadParts(ctx context.Context, splitKeys []keys.Key, parts [][]placement.Seed) error {
	partKeys, startKeys := make([][]keys.Key, len(parts)), make([]keys.Key, len(parts))
	for i, seeds := range parts {
		count := 0
		for _, seed := range seeds {
			count += seed.RegionCount
		}
		startKeys[i], partKeys[i], splitKeys = splitKeys[0], splitKeys[:count], splitKeys[count:]
	}
	if err := j.splitAt(ctx, startKeys); err != nil {
		return err
	}
	errs := make([]error, len(parts))
	var goroutines sync.WaitGroup
	for i, seeds := range parts {
		goroutines.Go(func() { errs[i] = j.spreadRange(ctx, partKeys[i], seeds) })
	}
	goroutines.Wait()
	return cmp.Or(errs...)
}

// spreadRange continues from where the range is if it cannot move.
func (j spreadJob) spreadRange(ctx context.Context, splitKeys []keys.Key, seeds []placement.Seed) error {
	table := j.cloneTable()
	var moveErr error
	switch region := table.Find(splitKeys[0]); {
	case isRegionStart(j.skippedSeeds.Find(splitKeys[0]), splitKeys[0]):
	case region != nil && region.Span.ContainsKey(splitKeys[len(splitKeys)-1]):
		moveErr = j.moveToSeed(ctx, region.ID, seeds[0])
	case len(seeds) == 1:
		keysByRegion, _ := groupPendingKeys(table, splitKeys)
		for id := range keysByRegion {
			moveErr = errors.Join(moveErr, j.moveToSeed(ctx, id, seeds[0]))
		}
	}
	if len(seeds) == 1 {
		return cmp.Or(j.splitAt(ctx, splitKeys), moveErr)
	}
	return cmp.Or(j.spreadParts(ctx, splitKeys, slices.Collect(slices.Chunk(seeds, (len(seeds)+spreadFanOut-1)/spreadFanOut))), moveErr)
}

func (j spreadJob) moveToSeed(ctx context.Context, id protocol.RegionID, seed placement.Seed) error {
	if err := j.moveSlots.Acquire(ctx); err != nil {
		return err
	}
	defer j.moveSlots.Release()
	return j.forceOperator(ctx, func() (*placement.Operator, error) { return j.state.scheduler.ForceSeed(id, seed) }, j.operators.executeOptionalMove)
}

func isRegionStart(region *routing.Region, key keys.Key) bool {
	return region != nil && bytes.Equal(region.Span.Start, key)
}

// groupPendingKeys returns the keys that start no region: by the region that contains them, and all of them.
func groupPendingKeys(table *routing.Table, splitKeys []keys.Key) (keysByRegion map[protocol.RegionID][]keys.Key, pending []keys.Key) {
	keysByRegion = map[protocol.RegionID][]keys.Key{}
	for _, key := range splitKeys {
		region := table.Find(key)
		if isRegionStart(region, key) {
			continue
		}
		if pending = append(pending, key); region != nil {
			keysByRegion[region.ID] = append(keysByRegion[region.ID], key)
		}
	}
	return keysByRegion, pending
}

// splitAt splits in rounds until each of the ascending keys starts a region. A region with too many keys
// is split at evenly spaced ones first, so that the next round runs in parallel.
func (a *regionAdmin) splitAt(ctx context.Context, splitKeys []keys.Key) error {
	var roundErr error // A failed round is repeated if it has made progress.
	pending := splitKeys
	for lastProgress := time.Now(); time.Since(lastProgress) < busyTimeout; {
		keysByRegion, remaining := groupPendingKeys(a.cloneTable(), pending)
		if len(remaining) == 0 {
			return a.holdMerges(ctx, splitKeys)
		} else if len(remaining) < len(pending) {
			pending, lastProgress = remaining, time.Now()
		} else if roundErr != nil {
			return roundErr
		}
		if len(keysByRegion) == 0 && !timeutil.Sleep(ctx, busyRetryDelay) {
			return ctx.Err()
		}
		roundErr = a.changeEachRegion(ctx, maps.Keys(keysByRegion), func(ctx context.Context, id protocol.RegionID) error {
			return a.forceSplit(ctx, id, sampleKeys(keysByRegion[id], maxSplitKeyCount))
		})
	}
	return fmt.Errorf("no region contains the split key %s", keys.Format(pending[0]))
}

// holdMerges protects the regions that start at splitKeys and have no hold, because the response to their split was lost.
func (a *regionAdmin) holdMerges(ctx context.Context, splitKeys []keys.Key) error {
	now := time.Now()
	return a.extendMergeHolds(ctx, splitKeys, now, now.Add(a.config.MergeHoldTime))
}

// extendMergeHolds gives the regions that start at splitKeys a hold until end, if theirs ends before minEnd.
func (a *regionAdmin) extendMergeHolds(ctx context.Context, splitKeys []keys.Key, minEnd, end time.Time) error {
	for page := range slices.Chunk(splitKeys, relay.RoutePageSize) {
		update := &protocol.UpdateRegionsCommand{MergeHoldEnd: end.Unix()}
		a.state.inspect(func() {
			for _, key := range page {
				if region := a.state.table.Find(key); isRegionStart(region, key) && a.state.regions[region.ID].MergeHoldEnd < minEnd.Unix() {
					update.Regions = append(update.Regions, a.state.regions[region.ID].Status)
				}
			}
		})
		if err := a.operators.routes.updateRegions(ctx, update); err != nil {
			return err
		}
	}
	return nil
}

// sampleKeys returns at most maxCount evenly spaced elements of sorted.
func sampleKeys(sorted []keys.Key, maxCount int) []keys.Key {
	sample := make([]keys.Key, min(maxCount, len(sorted)))
	for i := range sample {
		sample[i] = sorted[i*len(sorted)/len(sample)]
	}
	return sample
}
