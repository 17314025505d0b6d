package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tessel/internal/workload/history"
)

// historyFinishTimeout is how long the cluster has, after the load, to answer the final checks.
const historyFinishTimeout = 2 * time.Minute

func newHistoryCommand() *cobra.Command {
	options := history.NewOptions()
	options.MigrationInterval = time.Second
	var urls []string
	var duration time.Duration
	command := newCommand("history", "Run random transactions and check every result against the promises", func(command *cobra.Command, _ []string) error {
		if duration <= 0 {
			return fmt.Errorf("--duration is %s, but must be positive", duration)
		}
		options.SetURLs(urls)
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		workload, err := history.Start(command.Context(), options)
		if err != nil {
			return err
		}
		select {
		case <-time.After(duration):
		case <-workload.Violated():
		case <-command.Context().Done():
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), historyFinishTimeout)
		defer cancel()
		report, err := workload.Finish(ctx)
		_, printErr := fmt.Fprint(command.OutOrStdout(), report)
		return errors.Join(err, printErr)
	})
	addURLFlag(command, &urls)
	command.Flags().DurationVar(&duration, "duration", time.Minute, "length of the run")
	addHistoryFlags(command.Flags(), &options)
	return command
}

func addHistoryFlags(flags *pflag.FlagSet, options *history.Options) {
	flags.Int64Var(&options.Seed, "seed", options.Seed, "seed of the random choices")
	flags.IntVar(&options.RowCount, "rows", options.RowCount, "number of row IDs that the writers share")
	flags.IntVar(&options.BurstSize, "burst-size", options.BurstSize, "number of further writing clients that start together, to form batches")
	flags.IntVar(&options.BurstRowCount, "burst-rows", 0, "highest number of further rows that a client of a burst increments, to reach many stores")
	flags.BoolVar(&options.FollowsFeed, "follow-feed", options.FollowsFeed, "check a change feed of the tables too")
	flags.IntVar(&options.WriterCount, "writers", options.WriterCount, "number of writing clients")
	flags.IntVar(&options.ReaderCount, "readers", options.ReaderCount, "number of reading clients")
	flags.StringVar(&options.BackupDirectory, "backup-dir", "", "empty directory, shared by all nodes, for a continuous backup whose restores are checked")
	flags.DurationVar(&options.ThinkTime, "think-time", options.ThinkTime, "mean time between two operations of a client")
	flags.DurationVar(&options.StatementTimeout, "statement-timeout", options.StatementTimeout, "statement_timeout of the clients")
}
