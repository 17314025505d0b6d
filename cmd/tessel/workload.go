package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tessel/internal/workload/churn"
)

func newWorkloadCommand() *cobra.Command {
	return newGroupCommand("workload", "Load a cluster and check its answers", newLedgerCommand(), newChurnCommand(), newHistoryCommand(), newFeedCommand(), newChaosCommand())
}

func newChurnCommand() *cobra.Command {
	var options churn.Options
	var duration time.Duration
	command := newCommand("churn", "Force random splits, merges and moves over all tables", func(command *cobra.Command, _ []string) error {
		if duration <= 0 {
			return fmt.Errorf("--duration is %s, but must be positive", duration)
		}
		ctx, cancel := context.WithTimeout(command.Context(), duration)
		defer cancel()
		result, err := churn.Run(ctx, options)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), result)
		}
		return err
	})
	addURLFlag(command, &options.URLs)
	command.Flags().Float64Var(&options.RatePerMinute, "rate", 400, "changes per minute")
	command.Flags().DurationVar(&duration, "duration", time.Minute, "length of the run")
	command.Flags().Int64Var(&options.Seed, "seed", 1, "seed of the arrivals and the choice of regions")
	return command
}
