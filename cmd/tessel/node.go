package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"tessel/internal/credentials"
	"tessel/internal/faultinject"
	"tessel/internal/routing"
	"tessel/internal/server"
)

const (
	defaultShutdownTimeout    = 30 * time.Second
	defaultSlowQueryThreshold = time.Second
)

// newNodeCommand returns the command that runs one node of a role, with the flags that all roles share.
func newNodeCommand(role, description string, config *server.Config, run func(context.Context, server.Config) error) *cobra.Command {
	var level slog.Level
	var credentialsPath, faultPath, logFormat string
	command := newCommand(role, description, func(command *cobra.Command, _ []string) (err error) {
		config.Version, config.NewestClusterVersion = releaseVersion, newestClusterVersion
		if config.Logger, err = server.NewLogger(command.ErrOrStderr(), level, logFormat); err != nil {
			return err
		}
		if err := server.RestartWithTimerSlack(); err != nil {
			config.Logger.Info("the node keeps the default timer slack", "cause", err)
		}
		if command.Flags().Changed("credentials-dir") {
			if config.Credentials, err = credentials.LoadNode(credentialsPath); err != nil {
				return err
			}
		}
		if faultPath != "" {
			return faultinject.RunNode(command.Context(), faultPath, *config, run)
		}
		return run(command.Context(), *config)
	})
	flags := command.Flags()
	flags.StringVar(&config.Name, "name", "", "name in tessel.nodes (default: the role and address)")
	flags.StringVar(&config.Advertise, "advertise", "", "host:port at which others reach --listen (default: --listen)")
	flags.StringSliceVar(&config.Join, "join", nil, "advertised addresses of all meta nodes, separated by commas")
	flags.StringVar(&config.Zone, "zone", "", "failure domain; the replicas of a region are spread over zones")
	flags.StringVar(&config.Machine, "machine", "", "machine, for stores with different addresses on one (default: the host of --advertise)")
	flags.Var((*byteSize)(&config.MemoryLimit), "memory-limit", "memory from which the node sizes its caches and budgets (default: a share of the machine's)")
	flags.StringVar(&config.HTTPListen, "http-listen", "", "host:port for /health, /ready, /metrics, /debug/pprof and a gateway's console (default: not served)")
	flags.StringVar(&credentialsPath, "credentials-dir", "", "copy of the directory DIR/node of 'tessel credentials create'")
	flags.BoolVar(&config.IsInsecure, "insecure", false, "allow addresses outside loopback without passwords and TLS")
	command.MarkFlagsMutuallyExclusive("credentials-dir", "insecure")
	flags.DurationVar(&config.ShutdownTimeout, "shutdown-timeout", defaultShutdownTimeout, "how long SIGTERM waits for leaders to move or transactions to end")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", server.TextLogFormat, "text (key=value) or json")
	flags.StringVar(&faultPath, "fault-file", "", "file that makes the node's network, disk and clock fail, for chaos runs")
	cobra.CheckErr(flags.MarkHidden("fault-file"))
	flags.StringVar(&config.SyncCounterSubdirectory, "mirror-subdirectory", "", "directory of the node's file in /dev/shm, for local clusters")
	cobra.CheckErr(flags.MarkHidden("mirror-subdirectory"))
	return command
}

func newMetaCommand() *cobra.Command {
	config := &server.Config{}
	command := newNodeCommand("meta", "Run a meta node: timestamps, routing and placement", config, server.RunMeta)
	addDataDirFlag(command, &config.DataDir, "directory of the node's state")
	addStorageFlags(command, &config.RegionSize, &config.Retention)
	flags := command.Flags()
	flags.StringVar(&config.Listen, "listen", server.DefaultMetaListen, "host:port on which to serve other nodes")
	flags.DurationVar(&config.MergeHoldTime, "merge-hold-time", server.DefaultMergeHoldTime, "how long the regions of a forced split or a split by load are not merged")
	flags.DurationVar(&config.StoreDownTime, "store-down-time", server.DefaultStoreDownTime, "how long a store is down before its replicas are replaced")
	flags.IntVar(&config.InitialStoreCount, "initial-stores", 0, "number of stores that a new cluster waits for")
	return command
}

func newStoreCommand() *cobra.Command {
	config := &server.Config{}
	command := newNodeCommand("store", "Run a store: region replicas and query fragments", config, server.RunStore)
	addDataDirFlag(command, &config.DataDir, "directory of the node's state")
	command.Flags().StringVar(&config.Listen, "listen", server.DefaultStoreListen, "host:port on which to serve other nodes")
	command.Flags().Var((*byteSize)(&config.MinFreeDisk), "min-free-disk", "free space below which new rows are refused (default: 10% of the disk, at most 2GiB)")
	command.Flags().IntVar(&config.QueryThreadCount, "query-threads", 0, "number of low-priority threads for large queries (default: one per core)")
	return command
}

func newGatewayCommand() *cobra.Command {
	config := &server.Config{}
	command := newNodeCommand("gateway", "Run a gateway: the PostgreSQL protocol, planning and coordination", config, server.RunGateway)
	command.Flags().StringVar(&config.DataDir, "data-dir", "", "directory for temporary files; a gateway has no lasting state")
	command.Flags().DurationVar(&config.ShutdownDelay, "shutdown-delay", 0, "how long open connections are served after SIGTERM; set it above the pools' connection lifetime")
	command.Flags().DurationVar(&config.SlowQueryThreshold, "slow-query-threshold", defaultSlowQueryThreshold, "duration from which a statement is logged, without its values; 0 logs none")
	addCommitFaultsFlag(command, &config.AllowsCommitFaults)
	command.Flags().IntVar(&config.MaxFanOut, "max-fan-out", routing.DefaultMaxFanOut, "number of stores above which scans go through coordinating stores")
	command.Flags().StringVar(&config.SQLListen, "listen", server.DefaultSQLListen, "host:port on which to serve the PostgreSQL protocol")
	command.Flags().StringVar(&config.PeerListen, "peer-listen", "", "host:port on which to serve other nodes (default: a free port on the host of --listen)")
	return command
}
