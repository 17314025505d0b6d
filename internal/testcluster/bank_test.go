package testcluster_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/testcluster"
	"tessel/internal/timeutil"
	"tessel/internal/txn"
)

const accountTable keys.TableID = 100

const (
	accountCount = 64
	workerCount  = 2
)

func getRowKey(table keys.TableID, index int) keys.Key {
	return binary.BigEndian.AppendUint32(keys.TablePrefix(table), uint32(index))
}

// loadRows writes rows 0 to rowCount-1 of table, each with valueSize zero bytes, in one transaction.
func loadRows(t *testing.T, cluster *testcluster.Cluster, table keys.TableID, rowCount, valueSize int) {
	t.Helper()
	transaction, err := cluster.Transactions.Begin(t.Context())
	require.NoError(t, err)
	for i := range rowCount {
		require.NoError(t, transaction.Put(getRowKey(table, i), make([]byte, valueSize)))
	}
	_, err = transaction.Commit(t.Context(), nil)
	require.NoError(t, err)
}

// bank moves amounts between accounts whose balances sum to 0. Each transfer also increments its
// worker's counter, the row after the accounts, so that a lost commit shows.
type bank struct {
	t       *testing.T
	cluster *testcluster.Cluster
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// commitCounts and longestGaps belong to their worker until stop.
	commitCounts [workerCount]int64
	longestGaps  [workerCount]time.Duration
}

func startBank(t *testing.T, cluster *testcluster.Cluster) *bank {
	loadRows(t, cluster, accountTable, accountCount+workerCount, 8)
	ctx, cancel := context.WithCancel(t.Context())
	started := &bank{t: t, cluster: cluster, cancel: cancel}
	t.Cleanup(started.workers.Wait)
	for worker := range workerCount {
		started.workers.Go(func() {
			for lastCommit := time.Now(); timeutil.Sleep(ctx, 50*time.Millisecond); {
				err := started.transfer(t.Context(), worker)
				if _, isConflict := errors.AsType[*txn.ConflictError](err); err == nil {
					started.commitCounts[worker]++
					started.longestGaps[worker], lastCommit = max(started.longestGaps[worker], time.Since(lastCommit)), time.Now()
				} else if !isConflict {
					t.Errorf("worker %d: %v", worker, err)
					return
				}
			}
		})
	}
	return started
}

// transfer checks all rows on a random kind of replica, and then commits one transfer.
func (b *bank) transfer(ctx context.Context, worker int) error {
	transaction, err := b.cluster.Transactions.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Close()
	transaction.ReplicaRead = protocol.ReplicaRead(rand.N(3))
	rowKeys := make([]keys.Key, accountCount+workerCount)
	for i := range rowKeys {
		rowKeys[i] = getRowKey(accountTable, i)
	}
	values, err := transaction.BatchGet(ctx, rowKeys)
	if err != nil {
		return err
	}
	var sum int64
	numbers := make([]int64, len(values))
	for i, value := range values {
		if len(value) != 8 {
			return fmt.Errorf("row %d has the value %x", i, value)
		}
		if numbers[i] = int64(binary.BigEndian.Uint64(value)); i < accountCount {
			sum += numbers[i]
		}
	}
	if counter := numbers[accountCount+worker]; sum != 0 || counter != b.commitCounts[worker] {
		return fmt.Errorf("the sum is %d, and the counter is %d after %d commits", sum, counter, b.commitCounts[worker])
	}
	accounts := rand.Perm(accountCount)
	for index, change := range map[int]int64{accounts[0]: -5, accounts[1]: 5, accountCount + worker: 1} {
		err = errors.Join(err, transaction.Put(rowKeys[index], binary.BigEndian.AppendUint64(nil, uint64(numbers[index]+change))))
	}
	if err == nil {
		_, err = transaction.Commit(ctx, nil)
	}
	return err
}

// stop checks the rows once more, and returns the longest time that a worker went without a commit.
func (b *bank) stop() (longestGap time.Duration) {
	b.t.Helper()
	b.cancel()
	b.workers.Wait()
	for worker := range workerCount {
		require.Positive(b.t, b.commitCounts[worker])
		require.NoError(b.t, b.transfer(b.t.Context(), worker))
		longestGap = max(longestGap, b.longestGaps[worker])
	}
	return longestGap
}
