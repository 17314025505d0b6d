package catalog

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"sync/atomic"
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
	// timelineCounter has the last timeline in which relationIDCounter has advanced.
	timelineCounter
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
	// recoveryPermit lets one caller of getBound at a time ask the gateways.
	recoveryPermit syncutil.Semaphore
	// usedEnd exceeds each value that the gateway has returned. So does the stored counter, unless the catalog has lost writes.
	// Only a write needs permit.
	usedEnd atomic.Uint64
	// permit guards the following fields. It is held while a block is reserved.
	permit       syncutil.Semaphore
	next, end    uint64
	blockSize    uint64
	reservedTime time.Time
	// isOversized is set if the block exceeds the bound of minBlockCount.
	isOversized bool
	// previousID is 0, or the PreviousCounter in which the block is also reserved.
	previousID keys.TableID
}

// advanceCounter adds getCount(first) to a stored counter, in a transaction of its own, and returns its old value first.
func (c *Catalog) advanceCounter(ctx context.Context, id keys.TableID, getCount func(first uint64) uint64) (first uint64, err error) {
	err = c.runReservation(ctx, func(transaction *txn.Transaction) (err error) {
		if first, err = readCounter(ctx, transaction, id); err != nil {
			return err
		}
		return writeCounter(transaction, id, first, getCount(first))
	})
	return first, err
}

// runReservation runs reserve, which advances counters, in a transaction of its own.
func (c *Catalog) runReservation(ctx context.Context, reserve func(*txn.Transaction) error) error {
	err := c.runTransaction(ctx, reserve)
	if unknown, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		// The caller's own transaction has not committed, whatever became of this one.
		return sqlerror.New(sqlerror.SerializationFailure, "cannot reserve values of a sequence: %v", unknown.Cause)
	}
	return err
}

func readCounter(ctx context.Context, transaction *txn.Transaction, id keys.TableID) (reservedCount uint64, err error) {
	err = readValue(ctx, transaction, newSystemKey(countersTableID, id), &reservedCount)
	return reservedCount, err
}

// writeCounter stores first+count.
func writeCounter(transaction *txn.Transaction, id keys.TableID, first, count uint64) error {
	end, carry := bits.Add64(first, count, 0)
	if carry != 0 {
		return sqlerror.New(sqlerror.SequenceGeneratorLimitExceeded, "counter %d has reached its limit at %d", id, first)
	}
	return writeValue(transaction, newSystemKey(countersTableID, id), end)
}

func (c *Catalog) getBlock(id keys.TableID) *counter {
	entry, isFound := c.counters.Load(id)
	if !isFound {
		entry, _ = c.counters.LoadOrStore(id, &counter{permit: syncutil.NewSemaphore(1), recoveryPermit: syncutil.NewSemaphore(1)})
	}
	return entry.(*counter)
}

// acquireBlock returns the gateway's block of a counter. The caller must release its permit.
func (c *Catalog) acquireBlock(ctx context.Context, id keys.TableID) (*counter, error) {
	block := c.getBlock(id)
	return block, block.permit.Acquire(ctx)
}

// releaseBlock ends an acquired block, and returns the stored counter. If the block is the last one, its unused values are reserved no more.
func (c *Catalog) releaseBlock(ctx context.Context, id keys.TableID, block *counter) (reservedCount uint64, err error) {
	end := block.end
	block.end, block.isOversized = block.next, false
	rewindCounter := func(transaction *txn.Transaction, id keys.TableID) (uint64, error) {
		stored, err := readCounter(ctx, transaction, id)
		if err != nil || stored != end || block.next == end {
			return stored, err
		}
		bound, err := readBound(ctx, transaction, id)
		if err != nil {
			return 0, err
		}
		stored = max(block.next, bound.MinIndex)
		return stored, writeCounter(transaction, id, stored, 0)
	}
	err = c.runTransaction(ctx, func(transaction *txn.Transaction) (err error) {
		if reservedCount, err = rewindCounter(transaction, id); err == nil && block.previousID != 0 {
			_, err = rewindCounter(transaction, block.previousID)
		}
		return err
	})
	return max(reservedCount, block.usedEnd.Load()), txn.HideUnknownOutcome(err)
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

// findUnusedValue returns the lowest known value, at least minValue, from which on no gateway had returned one at some time during the call.
// The last block counts as used if its gateway has restarted or does not answer.
func (c *Catalog) findUnusedValue(ctx context.Context, id keys.TableID, minValue uint64) (uint64, error) {
	if _, err := c.getBound(ctx, id, c.getTimeline()); err != nil {
		return 0, err
	}
	reservedCount, err := c.ReleaseCounter(ctx, id)
	// The first value of each block is used.
	if err != nil || reservedCount <= minValue || minValue == 0 || reservedCount-minValue >= maxBlockSize {
		return max(reservedCount, minValue), err
	}
	response, err := metaclient.Call(ctx, c.meta, protocol.CallGateways, &protocol.GatewayCall{ReleasedCounterId: uint32(id)})
	for _, answer := range response.GetAnswers() {
		if answer.ReservedCount != nil {
			reservedCount = min(reservedCount, *answer.ReservedCount)
		}
	}
	if err == nil && reservedCount > minValue {
		// A gateway that the call has missed must not return the values that count as used.
		err = c.raiseBound(ctx, id, counterBound{MinIndex: reservedCount})
	}
	return max(reservedCount, minValue), err
}

// reserveBlock replaces an acquired block with up to getSize(first) values of the counter of sequence, of which first is the lowest.
func (c *Catalog) reserveBlock(ctx context.Context, sequence *Sequence, block *counter, getSize func(first uint64) uint64) error {
	var first, size uint64
	var previousID keys.TableID
	err := c.runReservation(ctx, func(transaction *txn.Transaction) error {
		stored, err := readCounter(ctx, transaction, sequence.CounterID)
		if err != nil {
			return err
		}
		first, previousID = max(stored, sequence.MinIndex), 0
		switch previous := sequence.Previous; {
		case previous.ID == 0:
			size = getSize(first)
		case first < previous.SharedIndex:
			size = min(getSize(first), previous.SharedIndex-first)
		default:
			if stored, err = readCounter(ctx, transaction, previous.ID); err != nil {
				return err
			}
			first, previousID = max(first, stored), previous.ID
			size = getSize(first)
			if err := writeCounter(transaction, previous.ID, first, size); err != nil {
				return err
			}
		}
		return writeCounter(transaction, sequence.CounterID, first, size)
	})
	if err == nil {
		block.next, block.end, block.blockSize, block.reservedTime, block.previousID = first, first+size, getSize(first), time.Now(), previousID
	}
	return err
}

// takeValue returns a value of the counter of sequence, from its MinIndex on, that no gateway has returned before. Values above lastValue are of no use
// to the caller, which has taken takenCount values in its statement.
func (c *Catalog) takeValue(ctx context.Context, sequence *Sequence, lastValue, takenCount uint64) (uint64, error) {
	block, err := c.acquireBlock(ctx, sequence.CounterID)
	if err != nil {
		return 0, err
	}
	defer block.permit.Release()
	if block.next = min(max(block.next, sequence.MinIndex), block.end); block.next == block.end {
		maxSize := min(block.blockSize*blockGrowth, maxBlockSize)
		if time.Since(block.reservedTime) >= blockGrowthTime {
			maxSize = minBlockSize
		}
		getSize := func(first, takenCount uint64) uint64 {
			remainingCount := lastValue - min(first, lastValue)
			return min(maxSize, 1+max(remainingCount/minBlockCount, min(remainingCount, takenCount)/minBurstBlockCount))
		}
		if err := c.reserveBlock(ctx, sequence, block, func(first uint64) uint64 { return getSize(first, takenCount) }); err != nil {
			return 0, err
		}
		block.isOversized = block.end-block.next > getSize(block.next, 0)
	}
	block.next++
	block.usedEnd.Store(max(block.usedEnd.Load(), block.next))
	return block.next - 1, nil
}

// NextRowID returns a unique hidden key. The keys of one gateway increase.
func (c *Catalog) NextRowID(ctx context.Context) (int64, error) {
	// No cluster takes 2^32 keys a second, so each timeline starts above those of all earlier ones.
	value, err := c.takeValue(ctx, &Sequence{CounterID: rowIDCounter, MinIndex: c.getTimeline() << 32}, math.MaxUint64, 0)
	return int64(value), err
}
