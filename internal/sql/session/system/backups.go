package system

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tessel/internal/backup"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
	"tessel/internal/timeouts"
	"tessel/internal/types"
)

// locationArgumentCount is the number of fields of a protocol.BackupLocation.
const locationArgumentCount = 4

// backupOption is a named argument of a procedure. apply gets "" if it is absent.
type backupOption struct {
	name  string
	apply func(state State, job *backup.Job, text string) error
}

// defineBackupProcedure returns a procedure whose positional arguments are the fields of a protocol.BackupLocation.
func defineBackupProcedure(options []backupOption, run func(backup.Job, context.Context) (string, error)) *Procedure {
	procedure := &Procedure{ArgumentTypes: slices.Repeat([]types.Type{types.Text}, locationArgumentCount)}
	for _, option := range options {
		procedure.OptionNames = append(procedure.OptionNames, option.name)
	}
	procedure.Run = func(state State, arguments []types.Datum) error {
		job := state.Cluster().NewBackupJob(state.Settings().QueryMemoryLimit)
		job.ReadTS, job.Location = state.Settings().ReadTimestamp, &protocol.BackupLocation{
			Url: arguments[0].Text(), AccessKeyId: arguments[1].Text(), SecretAccessKey: arguments[2].Text(), SessionToken: arguments[3].Text(),
		}
		for i, option := range options {
			if err := option.apply(state, &job, arguments[locationArgumentCount+i].Text()); err != nil {
				return err
			}
		}
		return runBackupJob(state, job, run)
	}
	return procedure
}

// NewBackupJob returns a job with the gateway's services.
func (c *Cluster) NewBackupJob(memoryLimit int64) backup.Job {
	return backup.Job{
		Meta: c.Meta, Router: c.Router, Transactions: c.Transactions, Catalog: c.Catalog, FS: c.FS, MemoryLimit: memoryLimit, StoreCount: c.Router.CountStores(),
	}
}

func runBackupJob(state State, job backup.Job, run func(backup.Job, context.Context) (string, error)) error {
	return runJob(state, func(ctx context.Context, reporter *jobReporter) (string, error) {
		job.ReportProgress, job.ReportFinding = reporter.reportProgress, reporter.reportFinding
		return run(job, ctx)
	})
}

func defineBackupProcedures() map[string]*Procedure {
	selection := []backupOption{defineTimeOption("to_time"), {"tables", applyTables}, {"into_schema", applyIntoSchema}}
	restore := defineBackupProcedure(selection, backup.Job.Restore)
	return map[string]*Procedure{
		"tessel.create_backup": defineBackupProcedure(nil, backup.Job.Create),
		"tessel.check_backup":  defineBackupProcedure(selection[:1], backup.Job.Check),
		"tessel.expire_backup": defineBackupProcedure([]backupOption{defineTimeOption("before")}, backup.Job.Expire),
		"tessel.restore_backup": {ArgumentTypes: restore.ArgumentTypes, OptionNames: restore.OptionNames, Run: func(state State, arguments []types.Datum) error {
			if err := state.Settings().CheckReadWrite("restore_backup()"); err != nil {
				return err
			}
			earlier, err := state.Cluster().Catalog.FetchCurrentSnapshot(state.Context())
			if err != nil {
				return err
			}
			if err = restore.Run(state, arguments); err == nil {
				state.FinishReferencedKeys(earlier)
			}
			return err
		}},
		"tessel.start_continuous_backup": defineBackupProcedure([]backupOption{
			defineIntervalOption("full_interval", "1 day", func(options *catalog.BackupOptions) *time.Duration { return &options.FullInterval }),
			defineIntervalOption("keep", "", func(options *catalog.BackupOptions) *time.Duration { return &options.Keep }),
			defineIntervalOption("max_lag", "1 hour", func(options *catalog.BackupOptions) *time.Duration { return &options.MaxLag }),
		}, backup.Job.Start),
		"tessel.stop_continuous_backup": {Run: func(state State, _ []types.Datum) error {
			return runBackupJob(state, state.Cluster().NewBackupJob(0), backup.Job.Stop)
		}},
	}
}

func defineTimeOption(name string) backupOption {
	return backupOption{name, func(state State, job *backup.Job, text string) (err error) {
		if job.TargetTS, err = state.Settings().ParseTimestamp(text); err != nil {
			return sqlerror.New(sqlerror.InvalidParameterValue, "%s must be a timestamptz or a value of SHOW tessel.last_commit_timestamp, not %q", name, text)
		}
		return nil
	}}
}

// defineIntervalOption leaves the field at 0 if the argument is absent and defaultText is empty.
func defineIntervalOption(name, defaultText string, getField func(*catalog.BackupOptions) *time.Duration) backupOption {
	return backupOption{name, func(_ State, job *backup.Job, text string) error {
		if text = cmp.Or(text, defaultText); text == "" {
			return nil
		}
		interval, err := types.ParseIntervalWithUnits(text)
		if err != nil {
			return sqlerror.New(sqlerror.InvalidParameterValue, "%s must be an interval with a unit, such as '7 days', not %q", name, text)
		}
		*getField(&job.Options), err = convertInterval(name, interval, timeouts.BackupLagLimit)
		return err
	}}
}

func defineContinuousBackupTable() *Table {
	return defineTable(clusterSchema, "continuous_backup", `state text, location text, gateway text, covered_from timestamptz, covered_until timestamptz,
		lag interval, last_full_time timestamptz, full_interval interval, keep interval, max_lag interval, error text`, listContinuousBackup)
}

func listContinuousBackup(state State) ([]row, error) {
	record, now, err := state.Cluster().Catalog.ReadContinuousBackup(state.Context())
	if err != nil || record.State == "" {
		return nil, err
	}
	described := row{
		"state": string(record.State), "gateway": nullIfEmpty(record.GatewayName),
		"full_interval": newIntervalDatum(record.FullInterval), "max_lag": newIntervalDatum(record.MaxLag),
	}
	if coverage := record.GetCoverage(); coverage.FirstFullTS != 0 {
		described["covered_from"], described["last_full_time"] = convertTimestamp(coverage.FirstFullTS), convertTimestamp(coverage.LastFullTS)
		// A time stands for the last timestamp of its microsecond.
		described["covered_until"] = max(convertTimestamp(coverage.ThroughTS+1)-1, convertTimestamp(coverage.FirstFullTS))
	}
	if record.Keep != 0 {
		described["keep"] = newIntervalDatum(record.Keep)
	}
	if record.State == catalog.BackupRunning {
		described["lag"] = newIntervalDatum(now.Sub(record.ThroughTS))
	}
	if state.IsSuperuser() {
		described["location"], described["error"] = record.URL, nullIfEmpty(record.GetError().Message)
	}
	return []row{described}, nil
}

func convertTimestamp(timestamp protocol.Timestamp) int64 {
	return types.TimestampFromTime(timestamp.Time())
}

// applyTables accepts names that are separated by commas. One without a schema is in public.
func applyTables(state State, job *backup.Job, text string) error {
	if job.Selection.Names = state.Names(); text == "" {
		return nil
	}
	isQuoted := false
	names := strings.FieldsFunc(text, func(character rune) bool {
		isQuoted = isQuoted != (character == '"')
		return character == ',' && !isQuoted
	})
	for _, name := range names {
		parts, err := parser.ParseQualifiedName(strings.TrimSpace(name))
		if err != nil || len(parts) > 2 {
			return sqlerror.New(sqlerror.InvalidName, "tables has the invalid name %q", name)
		}
		parts = append([]string{catalog.PublicSchema}, parts...)
		job.Selection.Tables = append(job.Selection.Tables, planner.QualifiedName{Schema: parts[len(parts)-2], Name: parts[len(parts)-1]})
	}
	if len(names) == 0 {
		return sqlerror.New(sqlerror.InvalidName, "tables has no name: %q", text)
	}
	return nil
}

func applyIntoSchema(_ State, job *backup.Job, text string) error {
	if text == "" {
		return nil
	}
	parts, err := parser.ParseQualifiedName(text)
	if err != nil || len(parts) != 1 {
		return sqlerror.New(sqlerror.InvalidName, "into_schema has the invalid name %q", text)
	} else if name := parts[0]; strings.HasPrefix(name, "pg_") || name == clusterSchema || name == informationSchema {
		return sqlerror.New(sqlerror.ReservedName, "unacceptable schema name %q", name)
	}
	job.Selection.Schema = parts[0]
	return nil
}
