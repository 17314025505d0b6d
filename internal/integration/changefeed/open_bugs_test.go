package changefeed_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/knownbug"
)

// requireChangeOrEnd requires that the stream after setupSQL and migrationSQL has a change, or ends.
func requireChangeOrEnd(t *testing.T, bugID, setupSQL, migrationSQL string) {
	if knownbug.ExpectFailure(t, bugID, "the stream has passed the migration without a change") {
		return
	}
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(fmt.Sprintf(partitionedSchema, ", PRIMARY KEY (day, amount)") + "; " + setupSQL)
		c := startConsumer(f, "ledger")
		f.First.Run(migrationSQL)
		f.First.Run("INSERT INTO accounts VALUES (9, 9)")
		for {
			received, err := c.Receive(t.Context())
			if err != nil {
				return
			} else if len(received.Changes) > 0 {
				require.Equal(t, "events", received.Changes[0].Relation.RelationName, "the stream has passed the migration without a change")
				return
			}
		}
	})
}

func TestSubscriberLearnsTheValueOfAStableDefault(t *testing.T) {
	requireChangeOrEnd(t, "K1351", "SELECT", "ALTER TABLE events ADD created timestamptz DEFAULT now()")
}

func TestSubscriberLearnsOfRowsThatAConversionMovesAcrossItsFilter(t *testing.T) {
	requireChangeOrEnd(t, "K1352", "ALTER PUBLICATION ledger SET TABLE events WHERE (amount > 100), accounts", "ALTER TABLE events ALTER amount TYPE int USING amount + 1")
}
