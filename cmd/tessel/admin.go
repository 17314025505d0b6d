package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"
)

// adminAction is the work of a command that connects to a gateway.
type adminAction func(command *cobra.Command, conn *pgx.Conn, arguments []string) error

// newAdminCommand returns a command that runs action on a connection to --url, and prints the server's notices.
func newAdminCommand(usage, description string, argumentCount int, action adminAction) *cobra.Command {
	var url string
	command := newCommand(usage, description, func(command *cobra.Command, arguments []string) error {
		config, err := pgx.ParseConfig(url)
		if err != nil {
			return err
		}
		config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { printLine(command, "%s", notice.Message) }
		conn, err := pgx.ConnectConfig(command.Context(), config)
		if err != nil {
			return err
		}
		err = action(command, conn, arguments)
		if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError && serverError.Hint != "" {
			err = fmt.Errorf("%w\n%s", err, serverError.Hint)
		}
		return errors.Join(err, conn.Close(context.WithoutCancel(command.Context())))
	})
	command.Args = cobra.ExactArgs(argumentCount)
	command.Flags().StringVar(&url, "url", "", "PostgreSQL connection URL of a gateway")
	requireFlag(command, "url")
	return command
}

func printLine(command *cobra.Command, format string, arguments ...any) {
	_, _ = fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...) // A closed output must not stop the operation.
}

func newVerifyCommand() *cobra.Command {
	var repairs bool
	var regionID int64
	var sourceName string
	command := newAdminCommand("verify", "Compare the replicas of each region, segments with rows, and indexes with tables", 0,
		func(command *cobra.Command, conn *pgx.Conn, _ []string) (err error) {
			switch {
			case !command.Flags().Changed("region"):
				_, err = conn.Exec(command.Context(), "CALL tessel.verify_replicas($1)", repairs)
			case repairs:
				_, err = conn.Exec(command.Context(), "CALL tessel.repair_region($1, $2)", regionID, sourceName)
			default:
				err = errors.New("--region and --source need --repair")
			}
			return err
		})
	command.Flags().BoolVar(&repairs, "repair", false, "replace quarantined replicas; with --region, repair that region instead")
	command.Flags().Int64Var(&regionID, "region", 0, "the ID of a region whose replicas differ")
	command.Flags().StringVar(&sourceName, "source", "", "the store whose replica of --region replaces those that differ from it")
	command.MarkFlagsRequiredTogether("region", "source")
	return command
}
