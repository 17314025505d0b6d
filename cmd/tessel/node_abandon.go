package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"tessel/internal/credentials"
	"tessel/internal/membership"
	"tessel/internal/server"
	"tessel/internal/transport"
)

func newAbandonCommand() *cobra.Command {
	var metaAddresses []string
	var credentialsPath string
	command := newCommand("abandon NODE", "Resume the regions that wait for a lost node", func(command *cobra.Command, arguments []string) (err error) {
		var secrets *credentials.Node
		if credentialsPath != "" {
			if secrets, err = credentials.LoadNode(credentialsPath); err != nil {
				return err
			}
		}
		client := transport.NewClient(server.SecureNetwork(transport.TCP{}, secrets, slog.Default()))
		defer client.Close()
		replicaCount, err := membership.AbandonNode(command.Context(), client, metaAddresses, arguments[0])
		if err == nil || replicaCount > 0 {
			printLine(command, "%d replicas resume without %s", replicaCount, arguments[0])
		}
		return err
	})
	command.Long = `Resume the regions that wait for a lost node.

A node that restarts with no proof that its disk is current waits for the other replicas of each region.
This command ends the wait for NODE: the address or ID in the error message, or the node's name.
It also removes a store from the regions that have only one other replica, which then serves alone.
If the restarted disk was an old copy, the writes that only NODE has are lost. Otherwise nothing is.`
	command.Args = cobra.ExactArgs(1)
	command.Flags().StringSliceVar(&metaAddresses, "join", []string{server.DefaultMetaListen}, "advertised addresses of all meta nodes, separated by commas")
	command.Flags().StringVar(&credentialsPath, "credentials-dir", "", "copy of the directory DIR/node of 'tessel credentials create'")
	return command
}
