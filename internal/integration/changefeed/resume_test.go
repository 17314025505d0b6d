package changefeed_test

import (
	"slices"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
)

// positionedInsert is the first value of an inserted row, with the LSN of its message.
type positionedInsert struct {
	id  string
	lsn pglogrepl.LSN
}

// resumeAfter returns the inserts of the first transaction that a client accepts which has stored storedLSN, that of its last change.
// As Debezium does, it starts there, and takes the messages through the first ones with that LSN for processed.
func resumeAfter(t *testing.T, f harness.Fixture, storedLSN pglogrepl.LSN) (inserts []positionedInsert) {
	waitForResult(f, "SELECT active FROM pg_replication_slots", "f")
	c := openConsumer(f, "gateway-2")
	require.NoError(t, c.Start(t.Context(), "warehouse", storedLSN, "everything"))
	for {
		received, err := c.ReceiveMessage(t.Context())
		require.NoError(t, err)
		payload := received.(*pgproto3.CopyData).Data
		if payload[0] != pglogrepl.XLogDataByteID {
			continue
		}
		data, err := pglogrepl.ParseXLogData(payload[1:])
		require.NoError(t, err)
		message, err := pglogrepl.Parse(data.WALData)
		require.NoError(t, err)
		if insert, isInsert := message.(*pglogrepl.InsertMessage); data.WALStart == storedLSN {
			inserts = nil
		} else if isInsert {
			inserts = append(inserts, positionedInsert{string(insert.Tuple.Columns[0].Data), data.WALStart})
		} else if message.Type() == pglogrepl.MessageTypeCommit {
			require.NoError(t, c.Close(t.Context()))
			return inserts
		}
	}
}

func TestClientThatResumesWithinATransactionMissesNoChange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run(publishAllSQL)
		f.First.Run(createSlotSQL)
		f.First.Run("INSERT INTO accounts VALUES (4, 0), (5, 0), (6, 0)")
		var storedLSN pglogrepl.LSN
		for range 4 { // The client stops after one change each time.
			inserts := resumeAfter(t, f, storedLSN)
			var ids []string
			for _, insert := range inserts {
				ids = append(ids, insert.id)
			}
			require.Equal(t, []string{"4", "5", "6"}, slices.Sorted(slices.Values(ids)))
			storedLSN = inserts[0].lsn
		}
	})
}
