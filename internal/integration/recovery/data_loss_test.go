package recovery_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/integration/harness"
	"tessel/internal/membership/abandon"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/sqlerror"
	"tessel/internal/testcluster"
)

const dataLoss = sqlerror.ObjectNotInPrerequisiteState

// isolateRegion moves the replicas of all other regions off the stores of one, and returns those.
func isolateRegion(f harness.Fixture, regionID string) (names []string) {
	var storeIDs []protocol.NodeID
	for _, id := range strings.Fields(f.First.Run("SELECT node_id FROM tessel.nodes WHERE role = 'store'")) {
		parsed, err := strconv.ParseUint(id, 10, 64)
		require.NoError(f.First.T, err)
		storeIDs = append(storeIDs, protocol.NodeID(parsed))
	}
	f.WaitUntil("the region shares no store with another", func() bool {
		time.Sleep(time.Second)
		regions := f.ListRegions()
		isolated := regions[slices.IndexFunc(regions, func(region *routing.Region) bool { return fmt.Sprint(region.ID) == regionID })]
		isShared := func(id protocol.NodeID) bool { return slices.Contains(isolated.Voters, id) }
		for _, region := range regions {
			if region.Route.Region.HasUnfinishedChange() || region.Leader == 0 {
				return false
			} else if source := slices.IndexFunc(region.Voters, isShared); source >= 0 && region != isolated {
				target := slices.IndexFunc(storeIDs, func(id protocol.NodeID) bool { return !isShared(id) && !slices.Contains(region.Voters, id) })
				// It only transfers the leadership if the source has that.
				_, _ = protocol.ExecuteStep.Call(f.First.T.Context(), f.Transport, f.GetStoreName(region.Leader)+":7000", &protocol.ExecuteStepRequest{
					Kind: protocol.RegionStepKind_REGION_STEP_KIND_MOVE, RegionId: uint64(region.ID), Epoch: uint64(region.Epoch),
					SourceNodeId: uint64(region.Voters[source]), TargetNodeId: uint64(storeIDs[target]),
				})
				return false
			}
		}
		for _, id := range isolated.Voters {
			names = append(names, f.GetStoreName(id))
		}
		return true
	})
	return names
}

// loseWritesOfRegion leaves the writes of change to one region only on a store that is down, and returns its name.
func loseWritesOfRegion(f harness.Fixture, regionID string, change func()) string {
	// Placement would move a region back into its copyset between the moves of isolateRegion.
	f.IsPlacementPaused.Store(true)
	names := isolateRegion(f, regionID)
	f.Network.Partition(names[1:], []string{"meta-1"})
	oldDisks := []*vfs.MemFS{f.CopyDisk(names[1]), f.CopyDisk(names[2])}
	change()
	for _, name := range names {
		f.Crash(name)
	}
	f.Network.Heal()
	f.IsPlacementPaused.Store(false)
	for i, disk := range oldDisks {
		f.ReplaceDisk(names[i+1], disk)
		f.Restart(names[i+1])
	}
	time.Sleep(7 * time.Second)
	return names[0]
}

func findRegionAt(f harness.Fixture, offset int) string {
	return strings.Fields(f.First.Run("SELECT region_id FROM tessel.regions ORDER BY region_id"))[offset]
}

func runDataLossTest(t *testing.T, schema string, test func(*testing.T, harness.Fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := harness.StartFixture(t, testcluster.Options{MetaCount: 1, StoreCount: 6, AllowsCommitFaults: true})
		for sql := range strings.SplitSeq(schema, ";") {
			f.First.Run(sql)
		}
		test(t, f)
	})
}

func TestTableWithLostWritesFailsUntilLossIsAccepted(t *testing.T) {
	const schema = `CREATE TABLE debits (id int PRIMARY KEY, amount int NOT NULL CHECK (amount > 0)); CREATE TABLE notes (id serial PRIMARY KEY);
		CREATE VIEW total AS SELECT sum(amount) FROM debits; INSERT INTO debits VALUES (1, 10)`
	runDataLossTest(t, schema, func(t *testing.T, f harness.Fixture) {
		const query = "SELECT sum(amount) FROM debits"
		earlier := harness.Client{Conn: f.Connect("gateway-2"), T: t}
		lostName := loseWritesOfRegion(f, findRegionAt(f, 1), func() {
			f.First.Run("INSERT INTO debits VALUES (2, 20)")
			earlier.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+query, "30")
		})
		wait := f.Second.SendAndSleep(query, 100*time.Millisecond)
		_, err := f.Abandon(lostName)
		require.NoError(t, err)
		require.Error(t, wait(), "a statement that has waited for the region")

		for _, sql := range []string{
			query, "TABLE total", "INSERT INTO debits VALUES (3, 30)", "UPDATE debits SET amount = amount + 1 WHERE id = 1", "DELETE FROM debits",
			"COPY debits TO STDOUT", "COPY debits FROM STDIN", "CREATE TABLE saved AS TABLE debits", "ALTER TABLE debits ADD note text",
			"SELECT FROM notes WHERE id IN (SELECT id FROM debits)", "CALL tessel.create_backup('/backup')",
			"ALTER TABLE debits RENAME TO renamed; TABLE renamed", "BEGIN; ALTER TABLE debits SET (accept_data_loss); ROLLBACK; " + query,
		} {
			_, err := f.First.Exec(t.Context(), sql)
			require.Error(t, err, sql)
			f.First.Run("ROLLBACK")
			f.Second.RequireError(query, dataLoss)
		}
		f.CyclePower("gateway-1", "meta-1")
		f.First = harness.Client{Conn: f.Connect("gateway-1"), T: t}
		f.First.RequireError(query, dataLoss)
		f.First.RequireResult("INSERT INTO notes DEFAULT VALUES; TABLE tessel.data_loss", "debits|table")

		f.First.Run("ALTER TABLE debits SET (accept_data_loss)")
		f.Second.RequireResult(query, "10")
		f.Second.RequireResult("SELECT count(*) FROM tessel.data_loss", "0")
		f.Second.RequireError("INSERT INTO debits VALUES (3, NULL)", sqlerror.NotNullViolation)
		f.Second.RequireError("INSERT INTO debits VALUES (3, 0)", sqlerror.CheckViolation)
		earlier.RequireError(query, dataLoss)
	})
}

// The gateway cannot learn of the loss from meta, so the store has to refuse the read.
func TestSnapshotFromBeforeLossIsRefusedByStore(t *testing.T) {
	runDataLossTest(t, "CREATE TABLE debits (id int PRIMARY KEY, amount int); INSERT INTO debits VALUES (1, 10)", func(t *testing.T, f harness.Fixture) {
		const query = "SELECT sum(amount) FROM debits"
		lostName := loseWritesOfRegion(f, findRegionAt(f, 1), func() {
			f.First.Run("INSERT INTO debits VALUES (2, 20)")
			f.Second.RequireResult("BEGIN ISOLATION LEVEL REPEATABLE READ; "+query, "30")
		})
		f.Network.Partition([]string{"gateway-2"}, []string{"meta-1"})
		_, err := f.Abandon(lostName)
		require.NoError(t, err)
		f.Second.RequireError(query, sqlerror.SnapshotTooOld)
		f.Network.Heal()
	})
}

func TestAcceptedLossRebuildsIndexes(t *testing.T) {
	const schema = "CREATE TABLE cards (id int PRIMARY KEY, number int); CREATE UNIQUE INDEX by_number ON cards (number); INSERT INTO cards VALUES (1, 10)"
	for name, test := range map[string]struct {
		regionOffset int
		expectedIDs  string
	}{"rows are lost": {1, "1"}, "entries are lost": {2, "2"}} {
		t.Run(name, func(t *testing.T) {
			runDataLossTest(t, schema, func(t *testing.T, f harness.Fixture) {
				const query = "SELECT id FROM cards WHERE number = 10"
				_, err := f.Abandon(loseWritesOfRegion(f, findRegionAt(f, test.regionOffset), func() {
					f.First.Run("UPDATE cards SET number = 11; INSERT INTO cards VALUES (2, 10)")
					f.First.Run("INSERT INTO cards VALUES (3, 30)")
					time.Sleep(time.Second)
				}))
				require.NoError(t, err)
				f.First.RequireError(query, dataLoss)
				f.First.Run("ALTER TABLE cards SET (accept_data_loss)")
				f.Second.RequireResult(query, test.expectedIDs)
				f.Second.RequireResult("SELECT count(*) FROM cards WHERE number = 30", f.Second.Run("SELECT count(*) FROM cards WHERE id = 3"))
				f.Second.RequireError("INSERT INTO cards VALUES (4, 10)", sqlerror.UniqueViolation)
			})
		})
	}
}

// The catalog has the constraints again that the rows no longer meet.
func TestLossIsAcceptedOnlyWithConstraintsThatHold(t *testing.T) {
	const schema = "CREATE TABLE cards (id int PRIMARY KEY, number int NOT NULL CONSTRAINT positive CHECK (number > 0) CONSTRAINT distinct_number UNIQUE)"
	runDataLossTest(t, schema, func(t *testing.T, f harness.Fixture) {
		drops := []string{"ALTER TABLE cards DROP CONSTRAINT positive", "ALTER TABLE cards ALTER number DROP NOT NULL", "ALTER TABLE cards DROP CONSTRAINT distinct_number"}
		_, err := f.Abandon(loseWritesOfRegion(f, "1", func() {
			f.First.Run(strings.Join(drops, ";"))
			f.First.Run("INSERT INTO cards VALUES (1, 7), (2, 7), (3, NULL), (4, -1)")
			time.Sleep(time.Second)
		}))
		require.NoError(t, err)
		for _, drop := range drops {
			_, err := f.First.Exec(t.Context(), "ALTER TABLE cards SET (accept_data_loss)")
			require.ErrorContains(t, err, "SQLSTATE 23")
			f.Second.RequireError("TABLE cards", dataLoss)
			f.First.Run(drop)
		}
		f.First.Run("ALTER TABLE cards SET (accept_data_loss)")
		f.Second.RequireResult("SELECT count(*) FROM cards", "4")
	})
}

// The transaction has its outcome in debits, with its only insert, and has left its lock in credits.
func TestTableWithLockOfLostOutcomeFailsUntilTruncated(t *testing.T) {
	runDataLossTest(t, "CREATE TABLE debits (id int PRIMARY KEY); CREATE TABLE credits (id int PRIMARY KEY, amount int); INSERT INTO credits VALUES (1, 0)", func(t *testing.T, f harness.Fixture) {
		_, err := f.Abandon(loseWritesOfRegion(f, findRegionAt(f, 1), func() {
			f.First.Run("SET tessel.commit_fault = abandon_after_primary; INSERT INTO debits VALUES (1); UPDATE credits SET amount = 1 WHERE id = 1")
		}))
		require.NoError(t, err)
		f.Second.RequireError("TABLE credits", dataLoss)
		f.Second.RequireResult("TRUNCATE credits; SELECT count(*) FROM credits", "0")
		f.Second.RequireResult("DROP TABLE debits; CREATE TABLE debits (id int); SELECT count(*) FROM debits", "0")
		f.Second.RequireResult("SELECT count(*) FROM tessel.data_loss", "0")
	})
}

// losePowerBesideLostStore makes each region wait for store-2.
func losePowerBesideLostStore(f harness.Fixture) {
	f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
	f.First.Run("CALL tessel.presplit('events', 8, '1', '100')")
	f.Crash("store-2")
	f.CyclePower("store-1", "store-3")
	time.Sleep(7 * time.Second)
}

func TestPlanIsPrintedBeforeAnyChange(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		losePowerBesideLostStore(f)
		var lines []string
		options := abandon.Options{Targets: []string{"store-2"}, IsDryRun: true, Print: func(line string) { lines = append(lines, line) }}
		_, err := f.AbandonWithOptions(t.Context(), options)
		require.NoError(t, err)
		require.Contains(t, lines, "  region 1 [/min, /100): a store has restarted with no proof that its disk is current")
		requireWaitForSecondStore(f)
		f.Restart("store-2")
		f.First.RequireResult("SELECT sum(id) FROM events", "1")
	})
}

func TestOperatorVouchesForDisksAfterPowerLoss(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		losePowerBesideLostStore(f)
		_, err := f.AbandonWithOptions(t.Context(), abandon.Options{Targets: []string{"store-2"}, AreDisksCurrent: true, Print: func(string) {}})
		require.NoError(t, err)
		f.First.RequireResult("SELECT sum(id) FROM events", "1")
	})
}

func TestInterruptedAbandonmentIsCompletedByNextOne(t *testing.T) {
	for delay := 300 * time.Millisecond; delay < 2*time.Second; delay += 160 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
				losePowerBesideLostStore(f)
				f.Network.SetDelay(func(source, _ string) time.Duration {
					return time.Duration(strings.Count(source, "operator")) * 80 * time.Millisecond
				})
				ctx, cancel := context.WithTimeout(t.Context(), delay)
				defer cancel()
				_, _ = f.AbandonWithOptions(ctx, abandon.Options{Targets: []string{"store-2"}, Print: func(string) {}}) // It may also complete.
				f.CyclePower("store-1", "store-3")
				time.Sleep(5 * time.Second)
				f.AbandonStore("store-2")
				f.First.RequireResult("SELECT sum(id) FROM events", "1")
				f.VerifyReplicas(false, sqlerror.SuccessfulCompletion)
			})
		})
	}
}

func TestPausedStoreKeepsItsRowsAfterItWasAbandoned(t *testing.T) {
	harness.RunOnCluster(t, func(t *testing.T, f harness.Fixture) {
		f.First.Run("CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1)")
		result := f.RestartExpectingFailure("store-2")
		time.Sleep(5 * time.Second)
		f.Isolate("store-2")
		f.CyclePower("store-1")
		time.Sleep(7 * time.Second)
		f.AbandonStore("store-2")
		f.Network.Heal()
		require.ErrorContains(t, <-result, "its data cannot rejoin the cluster")
		loadSavedRows(f, "store-2")
		f.First.RequireResult("SELECT count(*) FROM saved WHERE tessel_decode_row(key, value)->>'table' = 'events'", "1")
		require.False(t, slices.ContainsFunc(f.ListRegions(), func(region *routing.Region) bool { return len(region.Voters) != 2 }))
	})
}
