package store_test

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/transport"
	"tessel/internal/txn/txntest"
)

// primaryRow has the primary key of commitStagedChanges. It precedes txntest.LeftRow.
const primaryRow = 0

// collectionFilter delays the requests of garbage collection while they satisfy its predicate.
type collectionFilter struct {
	predicate atomic.Pointer[func(*protocol.CollectGarbageRequest) bool]
}

// delayRequests replaces the predicate. It selects the requests that include key and whose safe point is at least minSafePoint.
func (c *collectionFilter) delayRequests(key keys.Key, minSafePoint protocol.Timestamp) {
	c.predicate.Store(new(func(request *protocol.CollectGarbageRequest) bool {
		return request.SafePoint >= uint64(minSafePoint) && slices.ContainsFunc(protocol.KeySpans(request.Spans), keys.PointSpan(key).Overlaps)
	}))
}

func (c *collectionFilter) isDelayed(frame transport.Frame) bool {
	predicate := c.predicate.Load()
	return predicate != nil && slices.ContainsFunc(protocol.StoreCollectGarbage.FindRequests(frame), *predicate)
}

func (c *collectionFilter) wrapConn(conn net.Conn) net.Conn {
	return testcluster.DropFrames(func(frame transport.Frame) bool {
		if !c.isDelayed(frame) {
			return false
		}
		go func(delayed transport.Frame) {
			for c.isDelayed(delayed) {
				time.Sleep(10 * time.Millisecond)
			}
			_, _ = conn.Write(delayed) // Meta repeats a request whose connection has closed.
		}(slices.Clone(frame))
		return true
	})(conn)
}

// commitStagedChanges commits the counter 1 in rows. The staging stays sealed, except in the regions of resolvedRows.
func commitStagedChanges(f *txntest.Fixture, rows, resolvedRows []int) protocol.Timestamp {
	primaryKey := txntest.EncodeKey(primaryRow)
	writer := mvcc.Transaction{StartTS: f.GetTimestamp(), PrimaryKey: primaryKey}
	startTS := uint64(writer.StartTS)
	newPrewrite := func(run *protocol.StagedRun, mutation mvcc.Mutation) *protocol.Command {
		return &protocol.Command{Operation: &protocol.Command_Prewrite{Prewrite: &protocol.Prewrite{
			StartTs: startTS, PrimaryKey: primaryKey, ExpiryTs: uint64(writer.StartTS.Add(time.Hour)), StagedRun: run, Mutations: mvcc.AppendMutation(nil, mutation),
		}}}
	}
	run := &protocol.StagedRun{StagingId: startTS, VersionTs: uint64(f.GetTimestamp())}
	seal := &protocol.Command{Operation: &protocol.Command_EndStaging{EndStaging: &protocol.EndStaging{SealedStartTs: startTS}}}
	for _, row := range rows {
		change := mvcc.Mutation{Key: txntest.EncodeKey(row), Value: f.EncodeRow(1), ReadTS: writer.StartTS}
		require.Equal(f.T, mvcc.StatusOK, sendCommands(f, row, newPrewrite(run, change), seal)[0].GetStatus())
	}
	commit := &protocol.Command{Operation: &protocol.Command_Commit{Commit: &protocol.Commit{Transaction: writer.Ref(), CommitTs: uint64(f.GetTimestamp())}}}
	result := sendCommands(f, primaryRow, newPrewrite(nil, mvcc.Mutation{Key: primaryKey, Kind: mvcc.KindLock}), commit)[1]
	require.Equal(f.T, mvcc.StatusCommitted, result.GetStatus())
	resolve := &protocol.Resolve{Resolutions: []*protocol.Resolution{{StartTs: startTS, CommitTs: result.GetCommitTs()}}}
	for _, row := range resolvedRows {
		sendCommands(f, row, &protocol.Command{Operation: &protocol.Command_Resolve{Resolve: resolve}})
	}
	return protocol.Timestamp(result.GetCommitTs())
}

// K1104: a merge and a split copy a sealed staging into a region that the current round has accepted.
func TestOutcomeOutlastsAStagingThatIsCopiedDuringARound(t *testing.T) {
	const retention = 2 * time.Second
	primaryKey, leftKey, rightKey := txntest.EncodeKey(primaryRow), txntest.EncodeKey(txntest.LeftRow), txntest.EncodeKey(txntest.BoundaryRow)
	for name, test := range map[string]struct {
		rightRows        []int
		expectedCounters []int64
	}{
		"into a region without its rows": {nil, []int64{1, txntest.InitialCounter}},
		"into a region with its rows":    {[]int{txntest.RightRow}, []int64{1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var filter collectionFilter
			txntest.Run(t, testcluster.Options{Retention: retention, WrapDialed: filter.wrapConn}, func(f *txntest.Fixture) {
				defer filter.predicate.Store(nil)
				mergeRegions := func() { require.NoError(f.T, f.Meta.MergeRegion(f.T.Context(), f.FindRegion(leftKey).ID)) }
				// A request has all regions of one leader.
				separateLeaders := func() {
					for i, key := range []keys.Key{primaryKey, leftKey, rightKey} {
						require.NoError(f.T, f.Meta.TransferLeader(f.T.Context(), f.FindRegion(key).ID, f.ListNames("store")[i]))
					}
				}
				require.NoError(f.T, f.Meta.SplitAt(f.T.Context(), leftKey))
				time.Sleep(10 * time.Second) // Placement balances the leaders.
				filter.delayRequests(leftKey, 0)
				time.Sleep(retention)
				commitTS := commitStagedChanges(f, slices.Concat([]int{txntest.LeftRow}, test.rightRows), test.rightRows)
				time.Sleep(3 * retention)
				separateLeaders()

				// The first round above commitTS accepts the right region before the merge, and the left one after the split.
				filter.delayRequests(leftKey, commitTS)
				time.Sleep(2 * retention)
				nextSafePoint := f.GetTimestamp().Add(-retention)
				mergeRegions()
				require.NoError(f.T, f.Meta.SplitAt(f.T.Context(), rightKey))
				separateLeaders()

				// The next round collects the outcomes below the horizon, while the copy is still sealed.
				filter.delayRequests(rightKey, nextSafePoint)
				time.Sleep(3 * retention)
				require.Len(f.T, f.ListLocks(), 1, "the right region has a sealed staging")
				mergeRegions()
				// The left region's leader has the outcome in its cache.
				require.NoError(f.T, f.Meta.TransferLeader(f.T.Context(), f.FindRegion(leftKey).ID, f.ListNames("store")[2]))
				filter.predicate.Store(nil)
				f.WaitUntil("the staging is resolved", func() bool { return len(f.ListLocks()) == 0 })
				f.RequireCounters(f.GetTimestamp(), test.expectedCounters...)
			})
		})
	}
}
