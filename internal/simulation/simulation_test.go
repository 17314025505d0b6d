package simulation

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/server"
	"tessel/internal/testcluster"
	"tessel/internal/timeutil"
	"tessel/internal/workload/history"
)

const (
	faultCount = 6
	// Each wideSeedInterval-th seed has wideStoreCount stores, which is above the default limit of a small cluster.
	wideSeedInterval, wideStoreCount = 8, 18
	continuousBackupSeedInterval     = 5
	// recoveryTimeout bounds the time from the end of a fault until the cluster is whole again.
	recoveryTimeout = 2 * time.Minute
	shutdownTimeout = 30 * time.Second
	verifyInterval  = 5 * time.Second
	// largeTransactionSize is above one chunk of a prewrite, in bytes.
	largeTransactionSize = 700 << 10
	// A run of at least minCoverageSeedCount seeds must reach every rare path. It takes further
	// seeds if it has not, up to maxCoverageSeedCount.
	minCoverageSeedCount, maxCoverageSeedCount = 16, 256
)

// rarePathCounters names the metrics that show that a rare path has run.
var rarePathCounters = []string{
	"tessel_replication_merges_aborted_total",
	"tessel_replication_snapshots_over_split_total",
	"tessel_store_swept_commits_total",
	"tessel_store_swept_rollbacks_total",
	"tessel_store_outcome_collections_total",
	"tessel_segment_built_rows_total",
	"tessel_segment_restored_rows_total",
	"tessel_store_simultaneous_increments_total",
	"tessel_store_late_increment_versions_total",
	"tessel_store_duplicate_prewrites_total",
	"tessel_store_increment_overflows_total",
	"tessel_store_guard_failures_total",
	"tessel_store_aborted_attempts_total",
	"tessel_store_row_lock_waits_total",
	"tessel_store_ingested_bytes_total",
	"tessel_store_deletion_files_total",
	"tessel_txn_excluded_members_total",
	"tessel_txn_late_members_total",
	"forwarded_batches",
	"coordinated_scans",
	"reordered_messages",
	"duplicated_messages",
	"duplicated_requests",
	"restored_backups",
	"restores_to_a_time",
	"verifications",
	"checked_grants",
	"checked_sequence_values",
}

func TestSimulation(t *testing.T) {
	totals := map[string]float64{}
	addSeeds := func(first, count int) {
		for _, counters := range collectSeedResults(t, first, count, runSimulation) {
			for name, value := range counters {
				totals[name] += value
			}
		}
	}
	isMissing := func(name string) bool { return totals[name] == 0 }

	addSeeds(*firstSeed, *seedCount)
	if *seedCount < minCoverageSeedCount {
		return
	}
	for count := *seedCount; slices.ContainsFunc(rarePathCounters, isMissing) && count < maxCoverageSeedCount; count += minCoverageSeedCount {
		addSeeds(*firstSeed+count, minCoverageSeedCount)
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%s %.0f", name, totals[name])
	}
	for _, name := range rarePathCounters {
		require.False(t, isMissing(name), "no seed has raised %s", name)
	}
}

// simulation is one seed's cluster.
type simulation struct {
	*testcluster.Cluster
	t    *testing.T
	seed uint64
	// random belongs to the goroutine that injects the faults.
	random   *rand.Rand
	workload *history.Workload
	delays   *delays
	messages *messageFaults
	// messageFaultPercent is the share of the messages that is reordered, duplicated or dropped between faults.
	messageFaultPercent int
	backupVolume        vfs.FS
	// continuousBackupPath, if not empty, has the workload restore a continuous backup, in place of runBackups.
	continuousBackupPath string
	// restoredBackupCount belongs to runBackups.
	restoredBackupCount int
}

func drawItem[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// startSimulation starts a cluster with the nodes of options, and draws its other options.
func startSimulation(t *testing.T, seed uint64, random *rand.Rand, options testcluster.Options) *simulation {
	s := &simulation{t: t, seed: seed, random: random, messages: newMessageFaults(seed), backupVolume: vfs.NewMem()}
	options.BackupVolume, options.ShutdownTimeout = s.backupVolume, shutdownTimeout
	options.WrapDialed = s.messages.wrapConn
	t.Cleanup(func() { t.Logf("traffic digest %08x", s.messages.updateDigest(nil)) })
	options.RegionSize = drawItem[int64](random, server.MinRegionSize, 16*server.MinRegionSize)
	options.MaxFanOut = drawItem(random, 1, 8, 0) // Coordinators run above it, and owners above a quarter of it.
	options.SnapshotChunkSize = drawItem(random, 0, 2<<10)
	options.MinStagedFileBytes = drawItem(random, 1, 1, 512)
	s.Cluster = testcluster.Start(t, options)
	return s
}

func (s *simulation) setMeanDelay(mean time.Duration) {
	s.delays = newDelays(s.seed, mean)
	s.Network.SetDelay(s.delays.draw)
}

// runSimulation returns the totals of the cluster's counters and of the workload's operations.
func runSimulation(t *testing.T, seed uint64) map[string]float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	options := testcluster.Options{
		StoreCount:    drawItem(random, 3, 4, 4, 5),
		GatewayCount:  2 + int(seed%2),
		Retention:     drawItem(random, server.MinRetention, 5*time.Second, time.Minute),
		StoreDownTime: drawItem(random, 2*time.Second, time.Minute),
	}
	if seed%wideSeedInterval == wideSeedInterval-1 {
		options.StoreCount, options.MachineCount = wideStoreCount, drawItem(random, 0, wideStoreCount/3)
	}
	s := startSimulation(t, seed, random, options)
	s.setMeanDelay(drawItem(random, 500*time.Microsecond, 2*time.Millisecond, 5*time.Millisecond))
	s.messageFaultPercent = drawItem(random, 0, 1, 3)
	if seed%continuousBackupSeedInterval == 0 {
		s.continuousBackupPath = testcluster.BackupDirectory + "/continuous"
	}
	report := s.runUnderLoad(nil, func() {
		s.messages.setPercent(s.messageFaultPercent)
		defer s.messages.setPercent(0)
		for range faultCount {
			time.Sleep(drawDuration(random, time.Second))
			s.injectFault()
		}
	})
	counters := s.SumCounters()
	s.messages.addCounts(counters)
	counters["commits"], counters["checked_results"] = float64(report.CommitCount), float64(report.CheckedReadCount)
	counters["unknown_outcomes"] = float64(report.UnknownCommittedCount + report.UnknownAbortedCount)
	counters["restored_backups"], counters["verifications"] = float64(s.restoredBackupCount), float64(report.VerificationCount)
	counters["checked_grants"], counters["checked_sequence_values"] = float64(report.CheckedGrantCount), float64(report.CheckedSequenceValueCount)
	counters["over_budget_results"], counters["restores_to_a_time"] = float64(report.OverBudgetReadCount), float64(report.CheckedRestoreCount)
	maps.DeleteFunc(counters, func(_ string, value float64) bool { return value == 0 })
	return counters
}

// runUnderLoad calls injectFaults during the workload and region changes, and then checks the history
// and the replicas. onStall may be nil.
func (s *simulation) runUnderLoad(onStall func(history.Stall), injectFaults func()) *history.Report {
	t := s.t
	s.startWorkload(onStall)
	churnCtx, stopChurn := context.WithCancel(t.Context())
	var churners sync.WaitGroup
	for stream := range uint64(2) {
		churners.Go(func() { s.runChurn(churnCtx, rand.New(rand.NewPCG(s.seed, 1+stream))) })
	}
	if s.random.IntN(3) == 0 && s.continuousBackupPath == "" {
		target := s.startRestoreTarget()
		churners.Go(func() { s.runBackups(churnCtx, rand.New(rand.NewPCG(s.seed, 3)), target) })
	}
	finish := sync.OnceValues(func() (*history.Report, error) {
		stopChurn()
		churners.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		return s.workload.Finish(ctx)
	})
	defer s.logStateIfFailed()
	defer func() { _, _ = finish() }() // A failed assertion must not leave goroutines in the bubble.

	injectFaults()
	report, err := finish()
	assert.NoError(t, err, report)
	s.compareCopies()
	require.NotContains(t, report.ErrorCounts, "XX000", "a statement failed with an internal error")
	require.Positive(t, report.CommitCount)
	require.Positive(t, report.CheckedReadCount)
	s.waitForFullReplication()
	_, err = s.Connect("gateway-1").Exec(t.Context(), "CALL tessel.verify_replicas(false)")
	require.NoError(t, err)
	return report
}

// compareCopies requires that leaders and followers, through segments and the row store, hold the same rows.
func (s *simulation) compareCopies() {
	conn := s.Connect(s.ListNames("gateway")[0])
	for _, table := range []string{"history_rows", "history_markers", "history_quota"} {
		var expected [][]any
		for _, settings := range []string{"off leader", "off follower", "on leader", "on follower"} {
			usesSegments, replicaRead, _ := strings.Cut(settings, " ")
			_, err := conn.Exec(s.t.Context(), "SET tessel.use_segments = "+usesSegments+"; SET tessel.replica_read = "+replicaRead)
			require.NoError(s.t, err)
			// The expression keeps the planner from reading in key order, which would bypass the segments.
			rows, _ := conn.Query(s.t.Context(), "SELECT * FROM "+table+" ORDER BY -id") // CollectRows reports the error.
			actual, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) ([]any, error) { return row.Values() })
			require.NoError(s.t, err)
			if expected == nil {
				expected = actual
			}
			if !slices.EqualFunc(expected, actual, slices.Equal) {
				assert.ElementsMatch(s.t, expected, actual, "%s with segments %s", table, settings)
			}
		}
	}
}

func (s *simulation) logStateIfFailed() {
	if !s.t.Failed() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, statusErr := s.Meta.GetClusterStatus(ctx)
	regions, regionsErr := s.Meta.ListRegions(ctx, keys.FullSpan())
	s.t.Logf("nodes: %v %v", status.GetNodes(), errors.Join(statusErr, regionsErr))
	for _, region := range regions {
		s.t.Logf("%s: %v", region.Route.Region.Span(), region.Route)
	}
	if conn, err := pgx.ConnectConfig(ctx, s.NewConnConfig("gateway-1")); err == nil {
		rows, _ := conn.Query(ctx, "SELECT to_json(l)::text FROM tessel.locks l LIMIT 20") // CollectRows reports the error.
		locks, err := pgx.CollectRows(rows, pgx.RowTo[string])
		s.t.Logf("locks: %v %v", locks, errors.Join(err, conn.Close(ctx)))
	}
}

func (s *simulation) startWorkload(onStall func(history.Stall)) {
	gateways := s.ListNames("gateway")
	for _, name := range gateways {
		s.Connect(name)
	}
	options := history.NewOptions()
	options.Seed, options.GatewayCount, options.RowCount = int64(s.seed), len(gateways), drawItem(s.random, 200, 600)
	options.WriterCount, options.ReaderCount, options.ThinkTime, options.VerifyInterval = 4, 3, 100*time.Millisecond, verifyInterval
	options.BurstSize, options.OnStall = drawItem(s.random, 0, options.BurstSize), onStall
	options.FollowsFeed = s.seed%3 == 0
	if onStall == nil && s.seed%2 == 0 {
		options.CommitTimeout = 300 * time.Millisecond
	}
	if s.random.IntN(3) == 0 {
		options.LargeNoteSize = largeTransactionSize * 20 / options.RowCount // A tenth of the rows, with half of the bound on average.
	}
	options.BackupDirectory = s.continuousBackupPath
	options.Logger = slog.New(slog.NewTextHandler(s.t.Output(), nil))
	options.Connect = func(ctx context.Context, gatewayIndex int) (*pgx.Conn, error) {
		return pgx.ConnectConfig(ctx, s.NewConnConfig(gateways[gatewayIndex]))
	}
	var err error
	s.workload, err = history.Start(s.t.Context(), options)
	require.NoError(s.t, err)
}

// runChurn requests random region changes until ctx ends. Faults make many of them fail.
func (s *simulation) runChurn(ctx context.Context, random *rand.Rand) {
	for timeutil.Sleep(ctx, drawDuration(random, 400*time.Millisecond)) {
		changeCtx, cancel := context.WithTimeout(ctx, 3*time.Second)
		if regions, err := s.Meta.ListRegions(changeCtx, keys.FullSpan()); err == nil && len(regions) > 0 {
			change := drawItem(random, s.Meta.SplitRegion, s.Meta.SplitRegion, s.Meta.MergeRegion, s.Meta.MergeRegion, s.Meta.MoveRegion,
				func(ctx context.Context, id protocol.RegionID) error {
					return s.Meta.TransferLeader(ctx, id, drawItem(random, s.ListNames("store")...))
				})
			_ = change(changeCtx, drawItem(random, regions...).Route.Region.ID())
		}
		cancel()
	}
}
