package catalog

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"tessel/internal/keys"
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
)

// Counters hands out the values of sequences, hidden keys and IDs, and owns the blocks that the gateway has reserved.
type Counters struct {
	services
	// counters holds a *counter for each keys.TableID.
	counters    sync.Map
	poolBatcher *poolBatcher
}

// counter is what a gateway knows of one stored counter.
type counter struct {
	// refillCount counts the gateway's attempts to add a block to the counter's pool.
	refillCount atomic.Uint64
	// lastCount is the number of values that the last statement has used. usualCount is that if the one before used as many, or else 0.
	lastCount, usualCount atomic.Uint64
	// permit guards the following fields. It is held while a block is reserved.
	permit       syncutil.Semaphore
	blockSize    uint64
	reservedTime time.Time
	// next and end delimit the gateway's own block. Only rowIDCounter has one.
	next, end uint64
}

// planBlockSize returns the size of a block that is reserved now. The caller holds permit.
func (c *counter) planBlockSize() uint64 {
	if c.blockSize = min(c.blockSize*blockGrowth, maxBlockSize); time.Since(c.reservedTime) >= blockGrowthTime {
		c.blockSize = minBlockSize
	}
	c.reservedTime = time.Now()
	return c.blockSize
}

func (c *counter) recordUsedCount(count uint64) {
	if c.lastCount.Swap(count) != count {
		count = 0
	}
	c.usualCount.Store(count)
}

// advanceCounter adds getCount(first) to a stored counter, in a transaction of its own, and returns its old value first.
func (cs *Counters) advanceCounter(ctx context.Context, id keys.TableID, getCount func(first uint64) uint64) (first uint64, err error) {
	err = cs.runReservation(ctx, func(transaction *txn.Transaction) (err error) {
		if first, err = readCounter(ctx, transaction, id); err != nil {
			return err
		}
		return writeCounter(transaction, id, first, getCount(first))
	})
	return first, err
}

// runReservation runs reserve, which advances counters, in a transaction of its own.
func (cs *Counters) runReservation(ctx context.Context, reserve func(*txn.Transaction) error) error {
	err := cs.transactions.RunTransaction(ctx, reserve)
	if unknown, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		// The caller's own transaction has not committed, whatever became of this one.
		return sqlerror.New(sqlerror.SystemError, "cannot reserve values of a sequence: %v", unknown.Cause)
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

func (cs *Counters) getCounter(id keys.TableID) *counter {
	entry, isFound := cs.counters.Load(id)
	if !isFound {
		entry, _ = cs.counters.LoadOrStore(id, &counter{permit: syncutil.NewSemaphore(1)})
	}
	return entry.(*counter)
}

// discardRowIDs makes NextRowID reserve a new block.
func (cs *Counters) discardRowIDs() { cs.counters.Delete(rowIDCounter) }

// NextRowID returns a unique hidden key. The keys of one gateway increase.
func (cs *Counters) NextRowID(ctx context.Context) (int64, error) {
	local := cs.getCounter(rowIDCounter)
	if err := local.permit.Acquire(ctx); err != nil {
		return 0, err
	}
	defer local.permit.Release()
	// No cluster takes 2^32 keys a second, so each timeline starts above those of all earlier ones. A reservation can wait for a new one.
	for local.next >= local.end || local.next < cs.getTimeline()<<32 {
		size := local.planBlockSize()
		block, err := cs.reserveBlock(ctx, &Sequence{CounterID: rowIDCounter, MinIndex: cs.getTimeline() << 32}, func(uint64) uint64 { return size })
		if err != nil {
			return 0, err
		}
		local.next, local.end = block.First, block.End
	}
	local.next++
	return int64(local.next - 1), nil
}
