package system

import (
	"context"
	"sync/atomic"
	"time"

	"tessel/internal/protocol"
	"tessel/internal/types"
	"tessel/internal/verify"
)

// progressInterval separates the notices that report a job's progress.
const progressInterval = time.Second

// jobReporter passes the messages of a job to the statement's goroutine.
type jobReporter struct {
	// progress is the latest report that has not been sent.
	progress atomic.Pointer[string]
	findings chan string
}

func (r *jobReporter) reportProgress(text string) { r.progress.Store(&text) }

func (r *jobReporter) reportFinding(text string) { r.findings <- text }

// runJob sends the progress, the findings and the summary of run as notices.
func runJob(state State, run func(context.Context, *jobReporter) (summary string, err error)) error {
	reporter := &jobReporter{findings: make(chan string)}
	var summary string
	var err error
	go func() {
		defer close(reporter.findings)
		summary, err = run(state.Context(), reporter)
	}()
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if text := reporter.progress.Swap(nil); text != nil {
				state.SendProgress(*text)
			}
		case text, isRunning := <-reporter.findings:
			if isRunning {
				state.SendProgress(text)
				continue
			}
			if err == nil {
				state.SendProgress(summary)
			}
			return err
		}
	}
}

func newVerifyJob(cluster *Cluster, reporter *jobReporter, repairs bool) verify.Job {
	return verify.Job{
		Meta: cluster.Meta, Router: cluster.Router, Transactions: cluster.Transactions, Catalog: cluster.Catalog,
		Repairs: repairs, ReportProgress: reporter.reportProgress, ReportFinding: reporter.reportFinding,
	}
}

func verifyReplicas(state State, arguments []types.Datum) error {
	return runJob(state, func(ctx context.Context, reporter *jobReporter) (string, error) {
		return newVerifyJob(state.Cluster(), reporter, arguments[0].Bool()).Run(ctx)
	})
}

func repairRegion(state State, arguments []types.Datum) error {
	return runJob(state, func(ctx context.Context, reporter *jobReporter) (string, error) {
		return newVerifyJob(state.Cluster(), reporter, true).RepairRegion(ctx, protocol.RegionID(arguments[0].Int()), arguments[1].Text())
	})
}
