package changefeed_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

func TestRepairOfTableWithoutIndexEndsStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1})
		f.First.Run(publishAllSQL + "; CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (1, 'original')")
		time.Sleep(time.Second)
		f.DamageRows("store-2", "")
		f.First.Run(createSlotSQL)
		f.RepairDisputedRegion("store-2")
		f.First.Run("INSERT INTO notes VALUES (2, 'later')")
		c := openConsumer(f, "gateway-2")
		require.NoError(t, c.Start(t.Context(), "warehouse", 0, "everything"))
		received, err := c.Receive(t.Context())
		for err == nil && len(received.Changes) == 0 {
			received, err = c.Receive(t.Context())
		}
		require.Equal(t, sqlerror.ObjectNotInPrerequisiteState, harness.GetCode(err), "%v", err)
	})
}
