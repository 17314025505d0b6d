package main

import (
	"context"
	"errors"
	"fmt"
	"os"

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

func newBackupCommand() *cobra.Command {
	newLocationCommand := func(name, procedure, description string) *cobra.Command {
		command := newAdminCommand(name+" LOCATION", description, 1, func(command *cobra.Command, conn *pgx.Conn, arguments []string) error {
			// An interrupt cancels the job and waits for its result, because it may already have committed.
			ctx := context.WithoutCancel(command.Context())
			defer context.AfterFunc(command.Context(), func() { _ = conn.PgConn().CancelRequest(ctx) })() // After a failure, the job goes on.
			// As parameters, the secrets are not part of the statement's text.
			_, err := conn.Exec(ctx, "CALL tessel."+procedure+"($1, $2, $3, $4)",
				arguments[0], os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN"))
			return err
		})
		command.Long = description + `.

LOCATION is the absolute path of a directory that the stores and the gateway share,
or s3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION. The keys of a bucket come from
AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.`
		return command
	}
	return newGroupCommand("backup", "Create, check and restore backups",
		newLocationCommand("create", "create_backup", "Back up all relations and roles at one timestamp"),
		newLocationCommand("check", "check_backup", "Read a whole backup and verify its checksums"),
		newLocationCommand("restore", "restore_backup", "Add the relations and roles of a backup to the cluster"))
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
