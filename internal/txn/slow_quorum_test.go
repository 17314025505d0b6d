package txn_test

import (
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/txn/txntest"
)

// throttledConn takes a time for each byte that the host with throttledName reads.
type throttledConn struct {
	net.Conn
	throttledName *atomic.Pointer[string]
	byteDuration  time.Duration
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 1024)])
	if name := c.throttledName.Load(); name != nil && strings.HasPrefix(c.LocalAddr().String(), *name) {
		time.Sleep(time.Duration(count) * c.byteDuration)
	}
	return count, err
}

// K1284: the leader's early reports released the credits, so the follower's queue grew until the members timed out and were sent again.
func TestSlowQuorumCausesNoRepeatedPrewrites(t *testing.T) {
	const belowSmallestWindow = "smallest window outlasts the timeout"
	for name, byteDuration := range map[string]time.Duration{
		"slow follower": 10 * time.Microsecond, "first window outlasts the timeout": 25 * time.Microsecond,
		// K1287: each repetition of the first window had its full size, so none was answered in time.
		"first answer follows the timeout": 80 * time.Microsecond, belowSmallestWindow: 400 * time.Microsecond,
	} {
		t.Run(name, func(t *testing.T) {
			if name != belowSmallestWindow {
				t.Parallel()
			} else if knownbug.ExpectFailure(t, "K1287", "is unavailable") {
				return
			}
			var throttledName atomic.Pointer[string]
			options := testcluster.Options{WrapConn: func(conn net.Conn) net.Conn { return throttledConn{conn, &throttledName, byteDuration} }}
			txntest.Run(t, options, func(f *txntest.Fixture) {
				rowCount := int(6 * time.Second / (200 * byteDuration))
				f.IsPlacementPaused.Store(true)
				const regionCount, regionRowCount = 16, 10_000
				for i := 1; i < regionCount; i++ {
					require.NoError(f.T, f.Meta.SplitAt(f.T.Context(), txntest.EncodeKey(i*regionRowCount)))
				}
				leaderName := f.GetStoreName(f.FindRegionWithLeader(txntest.EncodeKey(txntest.LeftRow)).Leader)
				followerNames := slices.DeleteFunc(f.ListNames("store"), func(name string) bool { return name == leaderName })
				f.Crash(followerNames[0])
				client, recording := f.NewRecordedClient("writer")
				time.Sleep(5 * time.Second)
				throttledName.Store(&followerNames[1])
				defer throttledName.Store(nil)
				var writers sync.WaitGroup
				random := rand.NewChaCha8([32]byte{})
				for row := range rowCount {
					time.Sleep(200 * time.Microsecond)
					padding := make([]byte, 150)
					_, _ = random.Read(padding) // It cannot fail.
					writers.Go(func() {
						writer := f.Begin(client.Transactions)
						assert.NoError(f.T, writer.Insert(append(txntest.EncodeKey(row%regionCount*regionRowCount+10+row), padding...), f.EncodeRow(1)))
						_, err := writer.Commit(f.T.Context(), nil)
						assert.NoError(f.T, err)
					})
				}
				writers.Wait()
				// Before its first late answer, a queue looks like a stall.
				const firstWindowRowCount = 1024
				assert.LessOrEqual(f.T, countPrewrittenRows(f, recording), rowCount+firstWindowRowCount)
			})
		})
	}
}

func countPrewrittenRows(f *txntest.Fixture, recording *testcluster.Recording) (rowCount int) {
	for _, request := range testcluster.ListRequests(recording, protocol.StoreWriteBatches, f.ListNames("store")...) {
		for _, prewrite := range request.Prewrites {
			mutations, err := mvcc.ParseMutationList(prewrite.Mutations)
			require.NoError(f.T, err)
			for i := range mutations.Len() {
				if mutations.Get(i).Kind != mvcc.KindLock {
					rowCount++
				}
			}
		}
	}
	return rowCount
}
