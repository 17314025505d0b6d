package ddl_test

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/protocol"
	"tessel/internal/sql/catalog"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
)

func TestStatementDoesNotListTableLocksAfterAChangeOfAnotherTable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var isDropping atomic.Bool
		f := harness.StartFixture(t, testcluster.Options{WrapDialed: testcluster.DropFrames(func(frame transport.Frame) bool {
			return isDropping.Load() && protocol.StoreListTableLocks.FindRequests(frame) != nil
		})})
		f.First.Run("CREATE TABLE payments (id int); CREATE TABLE fees (id int)")
		f.Second.Run("INSERT INTO payments VALUES (1)")
		f.First.Run("ALTER TABLE fees ADD note text")
		isDropping.Store(true)
		f.Second.Run("SET statement_timeout = '100ms'")
		f.Second.Run("BEGIN; INSERT INTO payments VALUES (2)")
		f.Second.RequireError("INSERT INTO fees VALUES (2)", sqlerror.QueryCanceled)
	})
}

func TestCatalogReadsAChangeInTwoRoundTrips(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		const roundTripTime = 10 * time.Millisecond
		ctx, definitions := t.Context(), catalog.New(f.Meta, f.Router, f.Transactions, nil, slog.New(slog.DiscardHandler))
		f.IsPlacementPaused.Store(true)
		f.Network.SetDelay(func(source, _ string) time.Duration {
			if source == "client" {
				return roundTripTime
			}
			return 0
		})
		loadCount := math.MaxInt
		for index := range 5 { // The minimum excludes the look-ups of routes.
			f.First.Run(fmt.Sprintf("CREATE TEMP TABLE scratch_%d (id int)", index))
			time.Sleep(time.Second)
			_, err := f.Meta.GetTimestamp(ctx)
			require.NoError(t, err)
			observed, err := definitions.LoadLockSnapshot(ctx, 0)
			require.NoError(t, err)
			startTime := time.Now()
			_, err = definitions.GetSnapshot(ctx, observed.EndTS)
			require.NoError(t, err)
			loadCount = min(loadCount, int(time.Since(startTime)/roundTripTime))
		}
		require.Equal(t, 2, loadCount)
	})
}
