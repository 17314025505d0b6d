package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tessel/internal/routing"
	"tessel/internal/workload/chaos"
)

func newChaosCommand() *cobra.Command {
	options := chaos.NewOptions()
	var jsonPath string
	command := newCommand("chaos", "Inject faults into a temporary local cluster, and check the promises", func(command *cobra.Command, _ []string) (err error) {
		if err := options.Validate(); err != nil {
			return err
		}
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		isTemporary := options.Directory == ""
		if isTemporary {
			if options.Directory, err = os.MkdirTemp("", "tessel-chaos-"); err != nil {
				return err
			}
		}
		replayCommand := formatReplayCommand(command, options.History.Seed)
		command.PrintErrln("replay with:", replayCommand)
		options.Progress = command.ErrOrStderr()
		report, err := chaos.Run(command.Context(), options)
		if report != nil {
			_, printErr := fmt.Fprint(command.OutOrStdout(), report)
			err = errors.Join(err, printErr, writeJSON(jsonPath, report))
		}
		if err != nil {
			return fmt.Errorf("%w\nthe logs and data are in %s; replay with: %s", err, options.Directory, replayCommand)
		} else if isTemporary {
			return os.RemoveAll(options.Directory)
		}
		return nil
	})
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", "", "directory of the cluster (default: a temporary one, kept only after a failure)")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "time after which no further fault begins")
	flags.StringSliceVar(&options.FaultNames, "faults", nil,
		"kinds of fault, or "+chaos.ControlFaultName+" to measure the load alone (default: all of "+strings.Join(chaos.ListFaultNames(), ", ")+")")
	flags.DurationVar(&options.MaxHoldTime, "max-hold-time", options.MaxHoldTime, "longest time until a fault is healed")
	flags.DurationVar(&options.FaultInterval, "fault-interval", 0, "time between a recovery and the next fault")
	flags.Float64Var(&options.ChurnRatePerMinute, "churn-rate", options.ChurnRatePerMinute, "forced splits, merges and moves per minute")
	flags.IntVar(&options.Cluster.StoreCount, "stores", options.Cluster.StoreCount, "number of stores, at least 5")
	flags.IntVar(&options.Cluster.GatewayCount, "gateways", options.Cluster.GatewayCount, "number of gateways, at least 2")
	flags.IntVar(&options.Cluster.MaxFanOut, "max-fan-out", routing.DefaultMaxFanOut, "number of stores above which scans go through the gateways that own them")
	flags.Var((*byteSize)(&options.Cluster.RegionSize), "region-size", "size above which a region splits")
	flags.DurationVar(&options.Cluster.Retention, "retention", options.Cluster.Retention, "how long old row versions stay readable")
	flags.IntVar(&options.Cluster.BasePort, "base-port", 0, "first of the nodes' ports (default: a free range)")
	flags.StringVar(&jsonPath, "json", "", "file that receives the report as JSON")
	addHistoryFlags(flags, &options.History)
	return command
}

// formatReplayCommand returns the command with the flags that shape the run.
func formatReplayCommand(command *cobra.Command, seed int64) string {
	text := fmt.Sprintf("%s --seed %d", command.CommandPath(), seed)
	command.Flags().Visit(func(flag *pflag.Flag) {
		switch flag.Name {
		case "seed", "data-dir", "base-port", "json":
		default:
			// A list is printed in brackets, and a size with a space.
			text += " --" + flag.Name + " " + strings.NewReplacer("[", "", "]", "", " ", "").Replace(flag.Value.String())
		}
	})
	return text
}
