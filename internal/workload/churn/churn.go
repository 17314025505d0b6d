// Package churn forces random splits, merges and moves of regions, through SQL.
package churn

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"tessel/internal/workload/client"
)

const (
	connectionCount = 64
	// changeTimeout bounds one change with its attempts on different regions.
	changeTimeout = 2 * time.Minute
	// maxAttemptCount is the number of regions on which a change is tried. A region may have
	// disappeared, be busy, or have nothing to split or merge.
	maxAttemptCount = 5
	// The list of regions is read again after minListLifetime plus listLifetimePerRegion for each region,
	// which keeps the load on meta independent of the region count.
	minListLifetime, listLifetimePerRegion = 5 * time.Second, time.Millisecond
)

// The kinds of change.
const (
	split = iota
	merge
	move
	kindCount
)

var statements = [kindCount]string{
	split: "CALL tessel.split_region($1)",
	merge: "CALL tessel.merge_region($1)",
	move:  "CALL tessel.move_region($1)",
}

// Options configures Run.
type Options struct {
	URLs          []string
	RatePerMinute float64
	Seed          int64
}

// Result counts the changes of a run.
type Result struct {
	SplitCount  int
	MergeCount  int
	MoveCount   int
	FailedCount int
	// LastError is the error of the last failed change.
	LastError error
}

func (r Result) String() string {
	text := fmt.Sprintf("completed %d splits, %d merges, %d moves; %d changes failed", r.SplitCount, r.MergeCount, r.MoveCount, r.FailedCount)
	if r.LastError != nil {
		text += ", the last with: " + r.LastError.Error()
	}
	return text
}

type region struct {
	ID        int64
	TableName string
}

type churner struct {
	pool *client.Pool

	mutex  sync.Mutex
	random *rand.Rand
	// candidates holds, for each kind, the IDs of the regions that have not been drawn since listTime.
	candidates      [kindCount][]int64
	listTime        time.Time
	completedCounts [kindCount]int
	result          Result
}

// Run requests splits, merges and moves in equal shares until ctx ends. It returns an error if
// changes were requested and none completed.
func Run(ctx context.Context, options Options) (Result, error) {
	if options.RatePerMinute <= 0 {
		return Result{}, fmt.Errorf("the rate is %g changes a minute, but must be positive", options.RatePerMinute)
	}
	pool, err := client.NewPool(options.URLs, connectionCount)
	if err != nil {
		return Result{}, err
	}
	defer pool.Close()
	c := &churner{pool: pool, random: rand.New(rand.NewPCG(uint64(options.Seed), 0))}
	if err := c.listRegions(ctx); err != nil {
		return Result{}, err
	}

	arrivalCount := 0
	client.RunOpenLoop(ctx, options.RatePerMinute/60, 0, rand.New(rand.NewPCG(uint64(options.Seed), 1)), func(time.Time) func() {
		kind := arrivalCount % kindCount
		arrivalCount++
		return func() { c.runChange(ctx, kind) }
	})
	result := c.result
	result.SplitCount, result.MergeCount, result.MoveCount = c.completedCounts[split], c.completedCounts[merge], c.completedCounts[move]
	if c.completedCounts == [kindCount]int{} && result.LastError != nil {
		return result, fmt.Errorf("no change completed: %w", result.LastError)
	}
	return result, nil
}

func (c *churner) runChange(runCtx context.Context, kind int) {
	ctx, cancel := context.WithTimeout(runCtx, changeTimeout)
	defer cancel()
	var err error
	for range maxAttemptCount {
		var regionID int64
		if regionID, err = c.drawRegion(ctx, kind); err == nil {
			err = c.pool.Exec(ctx, statements[kind], regionID)
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.completedCounts[kind]++
	} else if runCtx.Err() == nil {
		c.result.FailedCount++
		c.result.LastError = err
	}
}

func (c *churner) drawRegion(ctx context.Context, kind int) (int64, error) {
	c.mutex.Lock()
	isStale := time.Since(c.listTime) > minListLifetime+time.Duration(len(c.candidates[kind]))*listLifetimePerRegion || len(c.candidates[kind]) == 0
	if isStale {
		c.listTime = time.Now()
	}
	c.mutex.Unlock()
	if isStale {
		if err := c.listRegions(ctx); err != nil {
			return 0, err
		}
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	candidates := c.candidates[kind]
	if len(candidates) == 0 {
		return 0, errors.New("no table has a region that is eligible for " + statements[kind])
	}
	index, last := c.random.IntN(len(candidates)), len(candidates)-1
	regionID := candidates[index]
	candidates[index], c.candidates[kind] = candidates[last], candidates[:last]
	return regionID, nil
}

func (c *churner) listRegions(ctx context.Context) error {
	var regions []region
	err := c.pool.WithConnection(ctx, func(conn *pgxpool.Conn) (err error) {
		// pgx reports the error of Query again when the rows are collected.
		rows, _ := conn.Query(ctx, "SELECT region_id, table_name FROM tessel.regions WHERE table_name IS NOT NULL")
		regions, err = pgx.CollectRows(rows, pgx.RowToStructByPos[region])
		return err
	})
	if err != nil {
		return fmt.Errorf("list regions: %w", err)
	}
	var candidates [kindCount][]int64
	for i, r := range regions {
		candidates[split], candidates[move] = append(candidates[split], r.ID), append(candidates[move], r.ID)
		// tessel.regions lists regions in key order, and a merge needs a right neighbor in the same table.
		if i+1 < len(regions) && regions[i+1].TableName == r.TableName {
			candidates[merge] = append(candidates[merge], r.ID)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.candidates, c.listTime = candidates, time.Now()
	return nil
}
