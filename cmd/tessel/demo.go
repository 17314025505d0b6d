package main

import (
	"os"

	"github.com/spf13/cobra"

	"tessel/internal/demo"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	command := newCommand("demo", "Run checked dashboard queries over a live ledger on a temporary cluster", func(command *cobra.Command, _ []string) (err error) {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		options.Output = command.OutOrStdout()
		return demo.Run(command.Context(), options)
	})
	command.Flags().DurationVar(&options.Duration, "duration", 0, "how long the load runs (default: until Ctrl-C)")
	return command
}
