package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"tessel/internal/workload/ledger"
)

func newLedgerCommand() *cobra.Command {
	return newGroupCommand("ledger", "Payments and dashboard queries, against Tessel or PostgreSQL",
		newLedgerInitCommand(), newLedgerRunCommand())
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
	flags.IntVar(&options.ConnectionCount, "connections", min(2*runtime.GOMAXPROCS(0), 32), "number of parallel COPY statements")
	flags.BoolVar(&options.DropsExisting, "drop", false, "drop the ledger's tables first")
	return command
}

func newLedgerRunCommand() *cobra.Command {
	var options ledger.RunOptions
	var jsonPath string
	command := newCommand("run", "Send transfers and queries open-loop, and check every answer", func(command *cobra.Command, _ []string) error {
		options.Stop, options.Progress = command.Context().Done(), command.ErrOrStderr()
		report, err := ledger.Run(context.WithoutCancel(command.Context()), options)
		if report == nil {
			return err
		}
		_, printErr := fmt.Fprint(command.OutOrStdout(), report)
		return errors.Join(err, printErr, writeJSON(jsonPath, report))
	})
	addURLFlag(command, &options.URLs)
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "length of the run; 0 runs until Ctrl-C")
	flags.Float64Var(&options.WriteRate, "write-rate", 1000, "transfers per second")
	flags.Float64Var(&options.QueryRate, "query-rate", 67, "queries per second")
	flags.Int64Var(&options.Seed, "seed", 1, "seed of the transfers and query parameters")
	flags.StringSliceVar(&options.QueryNames, "queries", nil, "names or classes of the queries to send (default: all)")
	flags.IntVar(&options.WriteConnectionCount, "write-connections", 0, "connection limit for transfers (default 512, or 48 for PostgreSQL)")
	flags.IntVar(&options.QueryConnectionCount, "query-connections", 0, "connection limit for queries (default 128, or 32 for PostgreSQL)")
	flags.StringVar(&jsonPath, "json", "", "file that receives the report as JSON")
	return command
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
