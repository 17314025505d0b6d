// Package demo shows Tessel's main job on a temporary local cluster: dashboard queries over a
// ledger, while transfers commit and regions split, merge and move.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"tessel/internal/localcluster"
	"tessel/internal/timeutil"
	"tessel/internal/workload/churn"
	"tessel/internal/workload/client"
	"tessel/internal/workload/ledger"
)

const (
	storeCount     = 4
	regionSize     = 2 << 20
	churnPerMinute = 180
	// maxCoreCount is the number of cores beyond which the data and the rates stop growing.
	maxCoreCount   = 16
	sampleInterval = 10 * time.Second
	sampleSQL      = "SELECT currency, count(*) AS entry_count, sum(amount) AS net FROM entries GROUP BY currency ORDER BY currency"
)

// Options configures Run.
type Options struct {
	// Executable is the path of the tessel binary.
	Executable string
	// Duration is how long the load runs. With 0, it runs until the context ends.
	Duration time.Duration
	Output   io.Writer
}

type demo struct {
	Options
	urls      []string
	cluster   *localcluster.Cluster
	coreCount int64
}

// Run runs the demo and removes its cluster. It returns an error unless every check held.
func Run(ctx context.Context, options Options) (err error) {
	d := &demo{Options: options, coreCount: int64(min(runtime.GOMAXPROCS(0), maxCoreCount))}
	directory, err := os.MkdirTemp("", "tessel-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	shape := localcluster.NewOptions()
	shape.StoreCount, shape.RegionSize = storeCount, regionSize
	if err := shape.ChooseFreePorts(); err != nil {
		return err
	}
	cluster, err := localcluster.Create(directory, shape)
	if err != nil {
		return err
	}
	d.printf("Starting %d meta nodes, %d stores and %d gateway in %s\n", shape.MetaCount, shape.StoreCount, shape.GatewayCount, directory)
	if err := cluster.Start(ctx, options.Executable); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	d.urls, d.cluster = cluster.GetSQLURLs(), cluster
	if err := d.loadLedger(ctx); err != nil {
		return err
	}
	return d.runLoad(ctx)
}

func (d *demo) printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d.Output, format, arguments...) // The exit code carries the result.
}

func (d *demo) loadLedger(ctx context.Context) error {
	dataset := ledger.Dataset{
		Seed: 1, MerchantCount: 1000, AccountCount: 2500 * d.coreCount, TransferCount: 25_000 * d.coreCount, EndTime: time.Now(),
	}
	d.printf("Loading %d accounts and %d transfers\n", dataset.AccountCount, dataset.TransferCount)
	_, err := ledger.Load(ctx, ledger.LoadOptions{URLs: d.urls, Dataset: dataset, ConnectionCount: int(d.coreCount), Progress: d.Output})
	return err
}

func (d *demo) runLoad(ctx context.Context) error {
	d.printf("\nRunning transfers, dashboard queries and region changes. Ctrl-C ends the demo. Connect with:\n\n    %s\n\n%s\n\n",
		d.cluster.FormatPsqlCommand(), d.cluster.DescribeConsole())
	backgroundCtx, stopBackground := context.WithCancel(ctx)
	var background sync.WaitGroup
	var churnErr, sampleErr error
	background.Go(func() {
		_, churnErr = churn.Run(backgroundCtx, churn.Options{URLs: d.urls, RatePerMinute: churnPerMinute})
	})
	background.Go(func() { sampleErr = d.showSamples(backgroundCtx) })
	report, err := ledger.Run(context.WithoutCancel(ctx), ledger.RunOptions{
		URLs: d.urls, Duration: d.Duration, Stop: ctx.Done(), Progress: d.Output,
		WriteRate: float64(50 * d.coreCount), QueryRate: float64(min(10*d.coreCount, 67)),
	})
	stopBackground()
	background.Wait()
	if report != nil {
		d.printf("\n%s", report)
		if errorCount := report.AllQueries.ErrorCount + report.Transfers.ErrorCount; errorCount > 0 {
			err = errors.Join(err, fmt.Errorf("%d queries and transfers failed", errorCount))
		}
	}
	if err := errors.Join(err, churnErr, sampleErr); err != nil {
		return err
	}
	d.printf("Every check held.\n")
	return nil
}

// showSamples prints a live trial balance periodically, until ctx ends.
func (d *demo) showSamples(ctx context.Context) error {
	pool, err := client.NewPool(d.urls, 1)
	if err != nil {
		return err
	}
	defer pool.Close()
	for delay := time.Second; timeutil.Sleep(ctx, delay); delay = sampleInterval {
		err := pool.WithConnection(ctx, func(conn *pgxpool.Conn) error {
			var currency, line string
			var entryCount, net int64
			rows, _ := conn.Query(ctx, sampleSQL) // ForEachRow reports the error.
			_, err := pgx.ForEachRow(rows, []any{&currency, &entryCount, &net}, func() error {
				line += fmt.Sprintf(" | %s %d entries, net %d", currency, entryCount, net)
				return nil
			})
			if err == nil {
				d.printf("      trial balance%s\n", line)
			}
			return err
		})
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
