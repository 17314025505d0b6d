// Command tessel runs the nodes of a Tessel cluster, local clusters, workloads and the demo.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tessel:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := newGroupCommand("tessel", "A distributed SQL engine for exact queries over a live ledger",
		newDemoCommand(), newClusterCommand(), newWorkloadCommand(), newCredentialsCommand(), newVersionCommand(),
		newNodeOperationsCommand(), newBackupCommand(), newVerifyCommand(),
		newMetaCommand(), newStoreCommand(), newGatewayCommand())
	root.Version = formatVersion()
	root.SilenceUsage, root.SilenceErrors = true, true
	return root
}

// newGroupCommand returns a command that only holds subcommands, and fails on an unknown one.
func newGroupCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := newCommand(name, description, func(command *cobra.Command, _ []string) error { return command.Help() })
	command.AddCommand(subcommands...)
	return command
}

// newCommand returns a command without positional arguments.
func newCommand(usage, description string, run func(*cobra.Command, []string) error) *cobra.Command {
	return &cobra.Command{Use: usage, Short: description, Args: cobra.NoArgs, RunE: run}
}
