package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tessel/internal/faultinject"
	"tessel/internal/localcluster"
	"tessel/internal/workload/churn"
	"tessel/internal/workload/history"
)

const (
	// recoveryTimeout bounds each wait for the cluster after a fault was healed.
	recoveryTimeout = 90 * time.Second
	pollInterval    = 100 * time.Millisecond
	minHoldTime     = time.Second
	verifyInterval  = 5 * time.Second
	// minStoreCount leaves a store to rebuild replicas on, and regions with a majority when two stores are down.
	minStoreCount = 5
	// minGatewayCount leaves a gateway that reports the locks of a killed one.
	minGatewayCount = 2
)

// Options configures Run. Start from NewOptions.
type Options struct {
	Executable string
	// Directory must be empty or missing. It receives the cluster and the clients' log, clients.log.
	Directory string
	// Cluster has no ports if BasePort is 0. Run then chooses free ones.
	Cluster localcluster.Options
	// History gets its gateways from Run. Its seed also seeds the faults and the region changes.
	History history.Options
	// Duration is the time after which no further fault begins.
	Duration time.Duration
	// FaultNames restricts the faults to some of ListFaultNames and ControlFaultName.
	FaultNames []string
	// MaxHoldTime is the longest time between injecting and healing a fault.
	MaxHoldTime time.Duration
	// FaultInterval precedes each fault. With 0, a fault meets the aftermath of the last, which finds more bugs but lengthens the stalls.
	FaultInterval      time.Duration
	ChurnRatePerMinute float64
	// Progress receives a line for each fault.
	Progress io.Writer
}

// NewOptions returns small regions and a short retention, so that splits, merges and garbage collection run all the time.
func NewOptions() Options {
	return Options{
		Cluster: localcluster.Options{
			StoreCount: minStoreCount, GatewayCount: minGatewayCount, MetaCount: 3, RegionSize: 256 << 10, Retention: 15 * time.Second, MemoryLimit: 3 << 30,
			HasFaultFiles: true,
		},
		History: history.NewOptions(), Duration: 5 * time.Minute, MaxHoldTime: 6 * time.Second, ChurnRatePerMinute: 120,
	}
}

// Validate returns an error that names an invalid option.
func (o Options) Validate() error {
	for _, name := range o.FaultNames {
		if name != ControlFaultName && !slices.Contains(ListFaultNames(), name) {
			return fmt.Errorf("there is no fault %q; the faults are %v", name, ListFaultNames())
		}
	}
	switch {
	case o.Cluster.StoreCount < minStoreCount:
		return fmt.Errorf("the number of stores is %d, but must be at least %d", o.Cluster.StoreCount, minStoreCount)
	case o.Cluster.GatewayCount < minGatewayCount:
		return fmt.Errorf("the number of gateways is %d, but must be at least %d", o.Cluster.GatewayCount, minGatewayCount)
	case o.Duration <= 0 || o.ChurnRatePerMinute <= 0:
		return fmt.Errorf("the duration %s and the churn rate %g must be positive", o.Duration, o.ChurnRatePerMinute)
	case o.MaxHoldTime < minHoldTime:
		return fmt.Errorf("the longest hold time is %s, but must be at least %s", o.MaxHoldTime, minHoldTime)
	}
	return nil
}

// runner is the state of a run. Only its stalls are shared with other goroutines.
type runner struct {
	options  Options
	cluster  *localcluster.Cluster
	workload *history.Workload
	stalls   *stallMonitor
	logger   *slog.Logger
	report   Report

	// random belongs to the current fault, so that a fault's draws do not depend on the cluster's earlier answers.
	random *rand.Rand
	// mayBeDown holds the nodes that the current fault has killed, or has given a reason to exit.
	mayBeDown map[*localcluster.Node]bool
	// clockOffsets outlast their faults, because a clock that has jumped stays there.
	clockOffsets map[*localcluster.Node]time.Duration
	// logOffsets holds the size of each restarted node's log at its start, until the node is ready.
	logOffsets map[*localcluster.Node]int64
}

// Run starts a cluster, injects faults until options.Duration has passed or ctx ends, and stops
// the cluster. The report is nil if the load did not start.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	r := &runner{
		options: options, stalls: newStallMonitor(options.History.WriterCount + options.History.ReaderCount + options.History.BurstSize),
		logger:    slog.New(slog.NewTextHandler(options.Progress, nil)),
		mayBeDown: map[*localcluster.Node]bool{}, clockOffsets: map[*localcluster.Node]time.Duration{}, logOffsets: map[*localcluster.Node]int64{},
	}
	if err := r.startCluster(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	clientLog, err := os.Create(filepath.Join(options.Directory, "clients.log"))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, clientLog.Close()) }()
	options.History.SetURLs(r.cluster.GetSQLURLs())
	options.History.VerifyInterval = verifyInterval
	options.History.OnStall, options.History.Logger = r.stalls.addStall, slog.New(slog.NewTextHandler(clientLog, nil))
	if r.workload, err = history.Start(ctx, options.History); err != nil {
		return nil, err
	}
	return &r.report, r.runLoad(ctx)
}

func (r *runner) startCluster(ctx context.Context) (err error) {
	// Create reports a directory that cannot be used.
	if entries, _ := os.ReadDir(r.options.Directory); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and a chaos run destroys data", r.options.Directory)
	}
	shape := r.options.Cluster
	if shape.BasePort == 0 {
		if err := shape.ChooseFreePorts(); err != nil {
			return err
		}
	}
	if r.cluster, err = localcluster.Create(r.options.Directory, shape); err != nil {
		return err
	}
	return r.cluster.Start(ctx, r.options.Executable)
}

// runLoad runs the faults and the region changes, and then the final checks. The end of ctx lets the current fault finish.
func (r *runner) runLoad(ctx context.Context) error {
	startTime := time.Now()
	churnCtx, stopChurn := context.WithCancel(context.WithoutCancel(ctx))
	var churner errgroup.Group
	churner.Go(func() (err error) {
		r.report.Churn, err = churn.Run(churnCtx, churn.Options{
			URLs: r.cluster.GetSQLURLs(), RatePerMinute: r.options.ChurnRatePerMinute, Seed: r.options.History.Seed,
		})
		return err
	})
	faultsCtx, cancelFaults := context.WithTimeout(ctx, r.options.Duration)
	defer cancelFaults()
	err := r.runFaults(faultsCtx)
	if err != nil {
		// The final checks may still tell whether data was lost.
		err = errors.Join(err, r.healAll())
	}
	stopChurn()
	finishCtx, cancelFinish := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancelFinish()
	var historyErr error
	r.report.History, historyErr = r.workload.Finish(finishCtx)
	r.report.Duration = time.Since(startTime)
	return errors.Join(err, historyErr, churner.Wait(), r.checkProcesses())
}

func (r *runner) runFaults(ctx context.Context) error {
	kinds := slices.DeleteFunc(listFaultKinds(), func(kind faultKind) bool {
		return len(r.options.FaultNames) > 0 && !slices.Contains(r.options.FaultNames, kind.name)
	})
	if slices.Contains(r.options.FaultNames, ControlFaultName) {
		kinds = append(kinds, faultKind{ControlFaultName, (*runner).holdFault})
	}
	if err := r.waitForRecovery(context.WithoutCancel(ctx)); err != nil {
		return fmt.Errorf("before the first fault: %w", err)
	}
	for index := 0; ctx.Err() == nil; index++ {
		r.random = rand.New(rand.NewPCG(uint64(r.options.History.Seed), ^uint64(index)))
		if index%len(kinds) == 0 {
			r.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		}
		kind := kinds[index%len(kinds)]
		if err := r.runFault(context.WithoutCancel(ctx), kind); err != nil {
			return fmt.Errorf("fault %d (%s): %w", index+1, kind.name, err)
		}
	}
	return nil
}

func (r *runner) runFault(ctx context.Context, kind faultKind) error {
	if err := r.sleep(ctx, r.options.FaultInterval); err != nil {
		return err
	}
	r.logger.Info("injecting", "fault", kind.name)
	r.stalls.beginFault()
	if err := kind.inject(r, ctx); errors.Is(err, errNotApplicable) {
		r.logger.Info("not counted", "reason", err)
		return errors.Join(r.healAll(), r.waitForRecovery(ctx))
	} else if err != nil {
		return err
	}
	if err := r.healAll(); err != nil {
		return err
	}
	if err := r.waitForRecovery(ctx); err != nil {
		return err
	}
	result := r.stalls.getResult()
	r.report.addFault(kind.name, result)
	r.logger.Info("recovered", "fault", kind.name, "commit_stall", roundDuration(result.Commit), "query_stall", roundDuration(result.Query),
		"stall_after_healing", roundDuration(result.AfterHealing))
	return nil
}

// healAll ends every fault except the clock offsets, and starts the nodes that are down.
func (r *runner) healAll() error {
	err := r.checkProcesses()
	for _, node := range r.cluster.Nodes {
		err = errors.Join(err, r.setFaults(node, faultinject.Faults{}), r.resumeOrStart(node))
	}
	clear(r.mayBeDown)
	r.stalls.markHealed()
	return err
}
