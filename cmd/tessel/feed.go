package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/spf13/cobra"

	"tessel/internal/workload/feed"
)

func newFeedCommand() *cobra.Command {
	var urls []string
	var slotName, publicationNames string
	var duration time.Duration
	command := newCommand("feed", "Consume and discard the changes of a replication slot, and print their rate and lag", func(command *cobra.Command, _ []string) error {
		config, err := pgconn.ParseConfig(urls[0])
		if err != nil {
			return err
		}
		consumer, err := feed.Connect(command.Context(), config)
		if err != nil {
			return err
		}
		measurement, err := consumer.Measure(command.Context(), slotName, publicationNames, duration)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), measurement)
		}
		return errors.Join(err, consumer.Close(command.Context()))
	})
	addURLFlag(command, &urls)
	command.Flags().StringVar(&slotName, "slot", "", "replication slot, which advances past the changes")
	command.Flags().StringVar(&publicationNames, "publication", "", "publications, separated by commas")
	command.Flags().DurationVar(&duration, "duration", 0, "length of the run, which also lasts until the slot's backlog is consumed")
	requireFlag(command, "slot")
	requireFlag(command, "publication")
	return command
}
