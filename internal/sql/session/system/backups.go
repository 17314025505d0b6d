package system

import (
	"context"
	"slices"
	"strings"

	"tessel/internal/backup"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sql/parser"
	"tessel/internal/sql/planner"
	"tessel/internal/sqlerror"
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
		cluster := state.Cluster()
		job := backup.Job{
			Meta: cluster.Meta, Router: cluster.Router, Transactions: cluster.Transactions, Catalog: cluster.Catalog, FS: cluster.FS,
			MemoryLimit: state.Settings().QueryMemoryLimit, ReadTS: state.Settings().ReadTimestamp,
			Location: &protocol.BackupLocation{
				Url: arguments[0].Text(), AccessKeyId: arguments[1].Text(), SecretAccessKey: arguments[2].Text(), SessionToken: arguments[3].Text(),
			},
		}
		for i, option := range options {
			if err := option.apply(state, &job, arguments[locationArgumentCount+i].Text()); err != nil {
				return err
			}
		}
		return runJob(state, func(ctx context.Context, reporter *jobReporter) (string, error) {
			job.ReportProgress, job.ReportFinding = reporter.reportProgress, reporter.reportFinding
			return run(job, ctx)
		})
	}
	return procedure
}

func defineRestoreProcedure() *Procedure {
	procedure := defineBackupProcedure([]backupOption{{"tables", applyTables}, {"into_schema", applyIntoSchema}}, backup.Job.Restore)
	run := procedure.Run
	procedure.Run = func(state State, arguments []types.Datum) error {
		if err := state.Settings().CheckReadWrite("restore_backup()"); err != nil {
			return err
		}
		return run(state, arguments)
	}
	return procedure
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
