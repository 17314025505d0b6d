// Package txntest runs tests of transactions on a cluster in virtual time, over one table of counters.
package txntest

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/mvcc/mvcctest"
	"tessel/internal/protocol"
	"tessel/internal/routing"
	"tessel/internal/testcluster"
	"tessel/internal/txn"
)

// The rows that Run creates, each in its own region and with the counter InitialCounter.
const (
	LeftRow        = 1
	RightRow       = 2_000_000
	InitialCounter = 100
	// BoundaryRow is the first row of RightRow's region.
	BoundaryRow = 1_000_000
)

// Fixture is a cluster with the table. Its methods fail the test on any error.
type Fixture struct {
	*testcluster.Cluster
	mvcctest.CounterCodec
	T *testing.T
}

// Run calls test in a synctest bubble, with a message delay of 200 µs.
func Run(t *testing.T, options testcluster.Options, test func(f *Fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &Fixture{Cluster: testcluster.Start(t, options), CounterCodec: mvcctest.NewCounterCodec(), T: t}
		f.Network.SetDelay(func(string, string) time.Duration { return 200 * time.Microsecond })
		require.NoError(t, f.Meta.SplitAt(t.Context(), keys.TablePrefix(keys.FirstUserTableID), EncodeKey(BoundaryRow)))
		f.Commit(f.BeginPut(f.Transactions, InitialCounter, LeftRow, RightRow))
		f.WaitUntil("the initial locks are resolved", func() bool { return len(f.ListLocks()) == 0 })
		test(f)
	})
}

// EncodeKey returns the key of a row.
func EncodeKey(row int) keys.Key {
	return binary.BigEndian.AppendUint64(keys.TablePrefix(keys.FirstUserTableID), uint64(row))
}

// GetTableSpan returns the span of all rows.
func GetTableSpan() keys.Span { return keys.TableSpan(keys.FirstUserTableID) }

// GetTimestamp returns a fresh timestamp.
func (f *Fixture) GetTimestamp() protocol.Timestamp {
	ts, err := f.Meta.GetTimestamp(f.T.Context())
	require.NoError(f.T, err)
	return ts
}

// Begin starts a transaction of client.
func (f *Fixture) Begin(client *txn.Client) *txn.Transaction {
	transaction, err := client.Begin(f.T.Context())
	require.NoError(f.T, err)
	return transaction
}

// BeginPut starts a transaction of client that sets the rows to counter.
func (f *Fixture) BeginPut(client *txn.Client, counter int64, rows ...int) *txn.Transaction {
	transaction := f.Begin(client)
	for _, row := range rows {
		require.NoError(f.T, transaction.Put(EncodeKey(row), f.EncodeRow(counter)))
	}
	return transaction
}

// Commit commits transaction and returns its commit timestamp.
func (f *Fixture) Commit(transaction *txn.Transaction) protocol.Timestamp {
	commitTS, err := transaction.Commit(f.T.Context(), nil)
	require.NoError(f.T, err)
	return commitTS
}

// ListCounters returns the counters of all rows that transaction sees, in key order.
func (f *Fixture) ListCounters(transaction *txn.Transaction) []int64 {
	rows, err := transaction.Scan(f.T.Context(), GetTableSpan())
	require.NoError(f.T, err)
	counters := make([]int64, len(rows))
	for i, row := range rows {
		counters[i] = f.DecodeRow(row.Value)
	}
	return counters
}

// RequireCounters checks the counters of all rows at readTS, on leaders and on followers.
func (f *Fixture) RequireCounters(readTS protocol.Timestamp, expected ...int64) {
	f.T.Helper()
	for _, replicaRead := range []protocol.ReplicaRead{protocol.ReplicaRead_REPLICA_READ_FOLLOWER, protocol.ReplicaRead_REPLICA_READ_LEADER} {
		transaction, err := f.Transactions.BeginAt(readTS)
		require.NoError(f.T, err)
		transaction.ReplicaRead = replicaRead
		require.Equal(f.T, expected, f.ListCounters(transaction), replicaRead)
		transaction.Close()
	}
}

// FindRegionWithLeader returns the region of key once the routing table names its leader.
func (f *Fixture) FindRegionWithLeader(key keys.Key) (region *routing.Region) {
	f.WaitUntil("the region has a leader", func() bool {
		region = f.FindRegion(key)
		return region.Leader != 0
	})
	return region
}

// ListLocks returns the table's locks.
func (f *Fixture) ListLocks() []txn.Lock {
	locks, err := f.Transactions.ListLocks(f.T.Context(), GetTableSpan(), f.GetTimestamp())
	require.NoError(f.T, err)
	return locks
}

// PausedCommit is a commit that holds all its locks and its oracle timestamp.
type PausedCommit struct {
	// OracleCommitTS is valid after WaitUntilPaused.
	OracleCommitTS protocol.Timestamp

	paused, finished chan struct{}
	verdict          chan error
	commitTS         protocol.Timestamp
	err              error
}

// StartCommit starts to commit transaction, and pauses it before it sends the primary's commit.
func (f *Fixture) StartCommit(transaction *txn.Transaction) *PausedCommit {
	c := &PausedCommit{paused: make(chan struct{}), finished: make(chan struct{}), verdict: make(chan error, 1)}
	go func() {
		defer close(c.finished)
		c.commitTS, c.err = transaction.Commit(f.T.Context(), func(ctx context.Context, oracleCommitTS protocol.Timestamp) error {
			if c.OracleCommitTS != 0 {
				return nil // The result of the first call has expired.
			}
			c.OracleCommitTS = oracleCommitTS
			close(c.paused)
			select {
			case err := <-c.verdict:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	f.T.Cleanup(func() { <-c.finished })
	return c
}

// WaitUntilPaused waits until the commit has paused or failed, and returns c.
func (c *PausedCommit) WaitUntilPaused() *PausedCommit {
	select {
	case <-c.paused:
	case <-c.finished:
	}
	return c
}

// Resume continues the commit, or rolls it back if verdict is not nil, and returns its result.
func (c *PausedCommit) Resume(verdict error) (protocol.Timestamp, error) {
	c.verdict <- verdict
	<-c.finished
	return c.commitTS, c.err
}
