package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tessel/internal/localcluster"
)

const clusterDirectoryDescription = "directory of the cluster"

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Manage a cluster on this machine",
		newClusterStartCommand(), newClusterRestartCommand(), newClusterStopCommand())
}

func newClusterStartCommand() *cobra.Command {
	var directory string
	options := localcluster.NewOptions()
	command := newCommand("start", "Start every node as a detached process and wait until SQL works", func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		cluster, err := localcluster.Open(directory)
		if errors.Is(err, fs.ErrNotExist) {
			cluster, err = localcluster.Create(directory, options)
		} else if err == nil {
			err = checkFlagsMatch(command.Flags(), &options, cluster.Options)
		}
		if err != nil {
			return err
		}
		if err := cluster.Start(command.Context(), executable); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%d nodes are running. Connect with:\n\n    %s\n\n%s\n",
			len(cluster.Nodes), cluster.FormatPsqlCommand(), cluster.DescribeConsole())
		return err
	})
	addDataDirFlag(command, &directory, clusterDirectoryDescription)
	addStorageFlags(command, &options.RegionSize, &options.Retention)
	addCommitFaultsFlag(command, &options.AllowsCommitFaults)
	flags := command.Flags()
	flags.IntVar(&options.StoreCount, "stores", options.StoreCount, "number of stores")
	flags.IntVar(&options.GatewayCount, "gateways", options.GatewayCount, "number of gateways")
	flags.IntVar(&options.MetaCount, "metas", options.MetaCount, "number of meta nodes")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort, "SQL port of the first gateway; each node takes the next two ports")
	flags.BoolVar(&options.IsInsecure, "insecure", false, "use no passwords and no TLS, so that every user of this machine can connect")
	flags.Var((*byteSize)(&options.MemoryLimit), "memory-limit", "memory of all nodes together (default: 70% of the machine's)")
	return command
}

// checkFlagsMatch returns an error if a flag that is bound to options contradicts the existing cluster's options.
func checkFlagsMatch(flags *pflag.FlagSet, options *localcluster.Options, existing localcluster.Options) (err error) {
	requested := *options
	flags.Visit(func(flag *pflag.Flag) {
		*options = existing
		existingValue := flag.Value.String()
		if *options = requested; flag.Value.String() != existingValue {
			err = fmt.Errorf("--%s is %s, but the cluster in this directory was created with %s", flag.Name, flag.Value, existingValue)
		}
	})
	return err
}

func newClusterRestartCommand() *cobra.Command {
	var directory string
	command := newCommand("restart NAME", "Start one node again, killing it first if it runs", func(command *cobra.Command, arguments []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		cluster, err := localcluster.Open(directory)
		if err != nil {
			return err
		}
		if err := cluster.Restart(executable, arguments[0]); err != nil {
			return err
		}
		return cluster.WaitForListener(command.Context(), arguments[0])
	})
	command.Args = cobra.ExactArgs(1)
	addDataDirFlag(command, &directory, clusterDirectoryDescription)
	return command
}

func newClusterStopCommand() *cobra.Command {
	var directory string
	command := newCommand("stop", "Stop every node", func(*cobra.Command, []string) error {
		cluster, err := localcluster.Open(directory)
		if err != nil {
			return err
		}
		return cluster.Stop()
	})
	addDataDirFlag(command, &directory, clusterDirectoryDescription)
	return command
}
