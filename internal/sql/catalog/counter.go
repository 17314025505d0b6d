package catalog

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"
	"time"

	"tessel/internal/keys"
	"tessel/internal/metaclient"
	"tessel/internal/protocol"
	"tessel/internal/sqlerror"
	"tessel/internal/syncutil"
	"tessel/internal/txn"
)

// The counters that belong to no sequence.
const (
	relationIDCounter keys.TableID = iota + 1
	rowIDCounter
)

// A gateway reserves counter values in blocks. A block that lasts less than
// blockGrowthTime is followed by a larger one.
const (
	minBlockSize    = 32
	maxBlockSize    = 1 << 16
	blockGrowth     = 4
	blockGrowthTime = time.Second
	// The unused values of a block are lost, so it has at most 1/minBlockCount of those that remain.
	minBlockCount = 1024
	// A statement may instead reserve 1/minBurstBlockCount of what it has taken, and of what remains. It releases the rest.
	minBurstBlockCount = 16
)

// counter is a gateway's reserved block [next, end) of one stored counter.
type counter struct {
	// permit guards the other fields. It is held while a block is reserved.
	permit       syncutil.Semaphore
	next, end    uint64
	blockSize    uint64
	reservedTime time.Time
	// isOversized is set if the block exceeds the bound of minBlockCount.
	isOversized bool
}

// reserveValues advances a stored counter by count, and returns its old value.
func (c *Catalog) reserveValues(ctx context.Context, id keys.TableID, count uint64) (first uint64, err error) {
	return c.advanceCounter(ctx, id, func(uint64) uint64 { return count })
}

// advanceCounter adds getCount(first) to a stored counter, in a transaction of its own, and returns its old value first.
func (c *Catalog) advanceCounter(ctx context.Context, id keys.TableID, getCount func(first uint64) uint64) (first uint64, err error) {
	key := newSystemKey(countersTableID, id)
	err = c.runTransaction(ctx, func(transaction *txn.Transaction) error {
		encoded, err := transaction.Get(ctx, key)
		if err != nil {
			return err
		}
		if err := decodeValue(encoded, &first); err != nil {
			return err
		}
		end, carry := bits.Add64(first, getCount(first), 0)
		if carry != 0 {
			return sqlerror.New(sqlerror.SequenceGeneratorLimitExceeded, "counter %d has reached its limit at %d", id, first)
		}
		if encoded, err = encodeValue(end); err != nil {
			return err
		}
		return transaction.Put(key, encoded)
	})
	if unknown, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		// The caller's own transaction has not committed, whatever became of this one.
		return 0, sqlerror.New(sqlerror.SerializationFailure, "cannot reserve values of a sequence: %v", unknown.Cause)
	}
	return first, err
}

// acquireBlock returns the gateway's block of a counter. The caller must release its permit.
func (c *Catalog) acquireBlock(ctx context.Context, id keys.TableID) (*counter, error) {
	entry, isFound := c.counters.Load(id)
	if !isFound {
		entry, _ = c.counters.LoadOrStore(id, &counter{permit: syncutil.NewSemaphore(1)})
	}
	block := entry.(*counter)
	return block, block.permit.Acquire(ctx)
}

// releaseBlock ends an acquired block, and returns the stored counter. If the block is the last one, its unused values are reserved no more.
func (c *Catalog) releaseBlock(ctx context.Context, id keys.TableID, block *counter) (reservedCount uint64, err error) {
	key, end := newSystemKey(countersTableID, id), block.end
	block.end, block.isOversized = block.next, false
	err = c.runTransaction(ctx, func(transaction *txn.Transaction) error {
		if err := readValue(ctx, transaction, key, &reservedCount); err != nil || reservedCount != end || block.next == end {
			return err
		}
		reservedCount = block.next
		return writeValue(transaction, key, reservedCount)
	})
	return reservedCount, txn.HideUnknownOutcome(err)
}

// ReleaseCounter is releaseBlock for this gateway's block of the counter with id.
func (c *Catalog) ReleaseCounter(ctx context.Context, id keys.TableID) (reservedCount uint64, err error) {
	block, err := c.acquireBlock(ctx, id)
	if err != nil {
		return 0, err
	}
	defer block.permit.Release()
	return c.releaseBlock(ctx, id, block)
}

// isUnusedFrom reports whether, at some time during the call, no gateway had returned a value of the counter from minValue on.
// The last block counts as used if its gateway has restarted or does not answer.
func (c *Catalog) isUnusedFrom(ctx context.Context, id keys.TableID, minValue uint64) (bool, error) {
	reservedCount, err := c.ReleaseCounter(ctx, id)
	// The first value of each block is used.
	if err != nil || reservedCount <= minValue || minValue == 0 || reservedCount-minValue >= maxBlockSize {
		return reservedCount <= minValue, err
	}
	response, err := metaclient.Call(ctx, c.meta, protocol.CallGateways, &protocol.GatewayCall{ReleasedCounterId: uint32(id)})
	return slices.ContainsFunc(response.GetAnswers(), func(answer *protocol.GatewayAnswer) bool {
		return answer.ReservedCount != nil && *answer.ReservedCount <= minValue
	}), err
}

// takeValue returns a value of the counter from minValue on that no gateway has returned before. Values above lastValue are of no use to the caller,
// which has taken takenCount values in its statement.
func (c *Catalog) takeValue(ctx context.Context, id keys.TableID, minValue, lastValue, takenCount uint64) (uint64, error) {
	block, err := c.acquireBlock(ctx, id)
	if err != nil {
		return 0, err
	}
	defer block.permit.Release()
	if block.next = min(max(block.next, minValue), block.end); block.next == block.end {
		maxSize := min(block.blockSize*blockGrowth, maxBlockSize)
		if time.Since(block.reservedTime) >= blockGrowthTime {
			maxSize = minBlockSize
		}
		getSize := func(first, takenCount uint64) uint64 {
			remainingCount := lastValue - min(first, lastValue)
			return min(maxSize, 1+max(remainingCount/minBlockCount, min(remainingCount, takenCount)/minBurstBlockCount))
		}
		first, err := c.advanceCounter(ctx, id, func(stored uint64) uint64 {
			first := max(stored, minValue)
			return first - stored + getSize(first, takenCount)
		})
		if err != nil {
			return 0, err
		}
		first = max(first, minValue)
		size := getSize(first, takenCount)
		block.next, block.end, block.blockSize, block.reservedTime = first, first+size, size, time.Now()
		block.isOversized = size > getSize(first, 0)
	}
	block.next++
	return block.next - 1, nil
}

// NextRowID returns a unique hidden key. The keys of one gateway increase.
func (c *Catalog) NextRowID(ctx context.Context) (int64, error) {
	value, err := c.takeValue(ctx, rowIDCounter, 0, math.MaxUint64, 0)
	return int64(value), err
}
