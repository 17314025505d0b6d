package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tessel/internal/credentials"
)

func newCredentialsCommand() *cobra.Command {
	return newGroupCommand("credentials", "Manage the certificates and passwords of a cluster", newCredentialsCreateCommand())
}

func newCredentialsCreateCommand() *cobra.Command {
	var directory credentials.Directory
	var hosts []string
	var validity time.Duration
	command := newCommand("create", "Issue a node certificate, and create the authority and the passwords if they are missing", func(command *cobra.Command, _ []string) error {
		if err := directory.Create(hosts, validity); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Copy %s to every machine, and pass it as --credentials-dir.\nConnect with:\n\n    psql '%s'\n",
			directory.GetNodePath(), directory.FormatSQLURL("GATEWAY:7432", ""))
		return err
	})
	flags := command.Flags()
	flags.StringVar((*string)(&directory), "dir", "", "directory that receives the files")
	flags.StringSliceVar(&hosts, "hosts", nil, "names, wildcards or IP addresses by which SQL and HTTP clients reach the nodes, besides loopback")
	flags.DurationVar(&validity, "validity", credentials.DefaultValidity, "lifetime of the node certificate")
	requireFlag(command, "dir")
	return command
}
