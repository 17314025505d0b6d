package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tessel/internal/gcpacer"
	"tessel/internal/workload/ledger"
)

func newLedgerCommand() *cobra.Command {
	return newGroupCommand("ledger", "Payments and dashboard queries, against Tessel or PostgreSQL",
		newLedgerInitCommand(), newLedgerRunCommand(), newLedgerVerifyCommand())
}

func newLedgerInitCommand() *cobra.Command {
	var options ledger.LoadOptions
	command := newCommand("init", "Create and load the ledger", func(command *cobra.Command, _ []string) error {
		startTime := time.Now()
		options.Dataset.EndTime, options.Progress = startTime.Truncate(time.Second), command.ErrOrStderr()
		rowCount, err := ledger.Load(command.Context(), options)
		if seconds := time.Since(startTime).Seconds(); err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "loaded %d rows in %.1f s (%.0f rows/s)\n", rowCount, seconds, float64(rowCount)/seconds)
		}
		return err
	})
	addURLFlag(command, &options.URLs)
	flags := command.Flags()
	flags.Int64Var(&options.Dataset.MerchantCount, "merchants", 10_000, "number of merchants")
	flags.Int64Var(&options.Dataset.AccountCount, "accounts", 2_000_000, "number of accounts, the merchants' included")
	flags.Int64Var(&options.Dataset.TransferCount, "transfers", 20_000_000, "number of transfers, each with two entries")
	flags.Int64Var(&options.Dataset.Seed, "seed", 1, "seed of the data")
	flags.IntVar(&options.ConnectionCount, "connections", 0, "number of parallel COPY statements (default: 8 for each URL, and at most 2 for each processor)")
	flags.DurationVar(&options.PartitionInterval, "partition-interval", 0, "partition transfers and entries by time: one partition for each loaded day, and then one for each interval")
	flags.Int64Var(&options.RegionCount, "regions", 0, "number of regions to create before the load (default: regions split as they fill)")
	flags.BoolVar(&options.DropsExisting, "drop", false, "drop the ledger's tables first")
	return command
}

func newLedgerRunCommand() *cobra.Command {
	var options ledger.RunOptions
	var jsonPath string
	var startUnixTime int64
	command := newCommand("run", "Send transfers and queries open-loop, and check every answer", func(command *cobra.Command, _ []string) error {
		options.Stop, options.Progress = command.Context().Done(), command.ErrOrStderr()
		options.StartTime = time.Unix(startUnixTime, 0)
		go gcpacer.Run(command.Context()) // The load generator's collections count as latency.
		report, err := ledger.Run(context.WithoutCancel(command.Context()), options)
		if report == nil {
			return err
		}
		return errors.Join(err, outputLedgerReport(command, report, jsonPath))
	})
	addURLFlag(command, &options.URLs)
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "length of the run; 0 runs until Ctrl-C")
	flags.Float64Var(&options.WriteRate, "write-rate", 1000, "transfers per second")
	flags.Float64Var(&options.QueryRate, "query-rate", 67, "queries per second")
	flags.Float64Var(&options.DeleteRate, "delete-rate", 0, "loaded transfers per second that retention deletes, oldest first")
	flags.IntVar(&options.StormLockCount, "storm-locks", 0, "locks of live and crashed transfers to keep on the 10 hottest accounts and their entries")
	flags.BoolVar(&options.ChecksOverdrafts, "overdraft-check", false, "guard each debit with a CHECK on the balance; a writing run without this flag drops the CHECK")
	flags.BoolVar(&options.SendsPayments, "payments", false, "send each transfer statement by statement, with an idempotency key and FOR UPDATE")
	flags.Int64Var(&startUnixTime, "start-at", 0, "Unix time at which the load starts (default: at once)")
	flags.BoolVar(&options.SkipsVerification, "no-verify", false, "leave the exact check at the end to the verify command")
	flags.Int64Var(&options.Seed, "seed", 1, "seed of the transfers and query parameters")
	flags.StringSliceVar(&options.QueryNames, "queries", nil, "names or classes of the queries to send (default: all)")
	flags.IntVar(&options.WriteConnectionCount, "write-connections", 0, "connection limit for transfers (default: a quarter of the rate, from 128 to 4096, or 48 for PostgreSQL)")
	flags.IntVar(&options.QueryConnectionCount, "query-connections", 0, "connection limit for queries (default: a quarter of the rate, from 128 to 4096, or 32 for PostgreSQL)")
	flags.StringVar(&jsonPath, "json", "", "file that receives the report as JSON")
	return command
}

func newLedgerVerifyCommand() *cobra.Command {
	var urls []string
	var jsonPath string
	var seed int64
	var checksOnlyTransfers bool
	command := newCommand("verify REPORT...", "Merge the JSON reports of several runs, and check the ledger exactly", func(command *cobra.Command, paths []string) error {
		reports := make([]ledger.Report, len(paths))
		for i, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if err := json.Unmarshal(content, &reports[i]); err != nil {
				return fmt.Errorf("parse %s: %w", path, err)
			} else if version := reports[i].FormatVersion; version != ledger.ReportVersion {
				return fmt.Errorf("%s has format version %d, and this binary reads version %d", path, version, ledger.ReportVersion)
			}
		}
		report, err := ledger.MergeReports(reports)
		if err != nil {
			return err
		}
		if report.WrongAnswerCount > 0 {
			err = fmt.Errorf("%w: the reports count %d", ledger.ErrWrongAnswer, report.WrongAnswerCount)
		}
		if len(urls) > 0 && checksOnlyTransfers {
			err = errors.Join(err, ledger.VerifyTransfers(command.Context(), urls, report))
		} else if len(urls) > 0 {
			err = errors.Join(err, ledger.Verify(command.Context(), urls, report, seed))
		}
		return errors.Join(err, outputLedgerReport(command, report, jsonPath))
	})
	command.Args = cobra.MinimumNArgs(1)
	flags := command.Flags()
	flags.Var((*urlList)(&urls), "url", "PostgreSQL connection URLs of the gateways; without one, the reports are only merged")
	flags.BoolVar(&checksOnlyTransfers, "transfers-only", false, "read only the reports' own transfers, and compare no query with the model")
	flags.Int64Var(&seed, "seed", 1, "seed of the query parameters")
	flags.StringVar(&jsonPath, "json", "", "file that receives the merged report as JSON")
	return command
}

func outputLedgerReport(command *cobra.Command, report *ledger.Report, jsonPath string) error {
	_, err := fmt.Fprint(command.OutOrStdout(), report)
	return errors.Join(err, writeJSON(jsonPath, report))
}

// writeJSON writes value to path, unless path is empty.
func writeJSON(path string, value any) error {
	if path == "" {
		return nil
	}
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o666)
}
