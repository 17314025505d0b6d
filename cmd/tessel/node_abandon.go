package main

import (
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"tessel/internal/credentials"
	"tessel/internal/membership/abandon"
	"tessel/internal/server"
	"tessel/internal/transport"
)

func newAbandonCommand() *cobra.Command {
	var options abandon.Options
	var credentialsPath string
	command := newCommand("abandon NODE...", "Give up lost nodes for good, and resume the regions that wait for them", func(command *cobra.Command, arguments []string) (err error) {
		var secrets *credentials.Node
		if credentialsPath != "" {
			if secrets, err = credentials.LoadNode(credentialsPath); err != nil {
				return err
			}
		}
		client := transport.NewClient(server.SecureNetwork(transport.TCP{}, secrets, slog.Default()))
		defer client.Close()
		options.Targets, options.Print = arguments, func(line string) { printLine(command, "%s", line) }
		replicaCount, err := abandon.Run(command.Context(), client, options)
		if err == nil && options.IsDryRun {
			printLine(command, "nothing was changed")
		} else if err == nil || replicaCount > 0 {
			printLine(command, "%d replicas resume without %s", replicaCount, strings.Join(arguments, ", "))
		}
		return err
	})
	command.Long = `Give up lost nodes for good, and resume the regions that wait for them.

NODE is the address or ID in the error message, or the node's name. Every other store must be running.
The command prints which regions may lack acknowledged writes, and then resumes each from its most recent replica.
It cannot be undone: the disk of NODE can never rejoin. Start NODE instead if you can, and see the plan with --dry-run.`
	command.Args = cobra.MinimumNArgs(1)
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "only print what may be lost")
	command.Flags().BoolVar(&options.AreDisksCurrent, "disks-are-current", false, "state that no other node runs on a restored copy of its disk, so that a power loss counts as no loss")
	command.Flags().StringSliceVar(&options.MetaAddresses, "join", []string{server.DefaultMetaListen}, "advertised addresses of all meta nodes, separated by commas")
	command.Flags().StringVar(&credentialsPath, "credentials-dir", "", "copy of the directory DIR/node of 'tessel credentials create'")
	return command
}
