package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/spf13/cobra"
)

// procedureOption is a flag that becomes the named argument of a procedure, with underscores for its hyphens.
type procedureOption struct{ flagName, usage string }

// newLocationCommand returns a command that calls a procedure whose positional arguments are a location and its keys.
func newLocationCommand(name, procedure, description string, options ...procedureOption) *cobra.Command {
	values := make([]string, len(options))
	command := newAdminCommand(name+" LOCATION", description, 1, func(command *cobra.Command, conn *pgx.Conn, arguments []string) error {
		// As parameters, the secrets are not part of the statement's text.
		statement := "CALL tessel." + procedure + "($1, $2, $3, $4"
		parameters := []any{arguments[0], os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")}
		for i, option := range options {
			if !command.Flags().Changed(option.flagName) {
				continue
			} else if values[i] == "" {
				// An unset shell variable must not select the default.
				return fmt.Errorf("--%s must not be empty", option.flagName)
			}
			parameters = append(parameters, values[i])
			statement += fmt.Sprintf(", %s => $%d", strings.ReplaceAll(option.flagName, "-", "_"), len(parameters))
		}
		// An interrupt cancels the job and waits for its result, because it may already have committed.
		ctx := context.WithoutCancel(command.Context())
		defer context.AfterFunc(command.Context(), func() { _ = conn.PgConn().CancelRequest(ctx) })() // After a failure, the job goes on.
		_, err := conn.Exec(ctx, statement+")", parameters...)
		return err
	})
	for i, option := range options {
		command.Flags().StringVar(&values[i], option.flagName, "", option.usage)
	}
	command.Long = description + `.

LOCATION is the absolute path of a directory that the stores and the gateway share,
or s3://BUCKET/PREFIX?endpoint=https://HOST&region=REGION. The keys of a bucket come from
AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.`
	return command
}

func newBackupCommand() *cobra.Command {
	toTime := procedureOption{"to-time", "a time that a continuous backup covers, as a timestamptz or a commit timestamp (default: its end)"}
	expire := newLocationCommand("expire", "expire_backup", "Delete the old files of a continuous backup",
		procedureOption{"before", "the oldest time that must stay restorable"})
	requireFlag(expire, "before")
	return newGroupCommand("backup", "Create, check and restore backups",
		newLocationCommand("create", "create_backup", "Back up all relations and roles at one timestamp"),
		newLocationCommand("start", "start_continuous_backup", "Start the continuous backup, or replace its keys and options",
			procedureOption{"full-interval", "the time between two full backups (default: 1 day)"},
			procedureOption{"keep", "how far back restores must reach; older files are deleted (default: forever)"},
			procedureOption{"max-lag", "how far the backup may fall behind the retention before it fails (default: 1 hour)"}),
		newAdminCommand("stop", "Stop the continuous backup", 0, func(command *cobra.Command, conn *pgx.Conn, _ []string) error {
			_, err := conn.Exec(command.Context(), "CALL tessel.stop_continuous_backup()")
			return err
		}),
		expire,
		newLocationCommand("check", "check_backup", "Read all that a restore would, and verify its checksums", toTime),
		newLocationCommand("restore", "restore_backup", "Add the relations and roles of a backup to the cluster", toTime,
			procedureOption{"tables", "restore only these tables, separated by commas"},
			procedureOption{"into-schema", "restore the tables into this schema"}))
}
