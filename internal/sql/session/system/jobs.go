package system

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"tessel/internal/backup"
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

// defineBackupProcedure returns a procedure whose arguments are the fields of a protocol.BackupLocation.
func defineBackupProcedure(run func(backup.Job, context.Context) (string, error)) *Procedure {
	return &Procedure{ArgumentTypes: slices.Repeat([]types.Type{types.Text}, 4), Run: func(state State, arguments []types.Datum) error {
		cluster := state.Cluster()
		location := &protocol.BackupLocation{
			Url: arguments[0].Text(), AccessKeyId: arguments[1].Text(), SecretAccessKey: arguments[2].Text(), SessionToken: arguments[3].Text(),
		}
		return runJob(state, func(ctx context.Context, reporter *jobReporter) (string, error) {
			return run(backup.Job{
				Meta: cluster.Meta, Router: cluster.Router, Transactions: cluster.Transactions, Catalog: cluster.Catalog,
				MemoryLimit: state.Settings().QueryMemoryLimit,
				FS:          cluster.FS, Location: location, ReadTS: state.Settings().ReadTimestamp, ReportProgress: reporter.reportProgress,
			}, ctx)
		})
	}}
}

func defineRestoreProcedure() *Procedure {
	procedure := defineBackupProcedure(backup.Job.Restore)
	return &Procedure{ArgumentTypes: procedure.ArgumentTypes, Run: func(state State, arguments []types.Datum) error {
		if err := state.Settings().CheckReadWrite("restore_backup()"); err != nil {
			return err
		}
		return procedure.Run(state, arguments)
	}}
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
