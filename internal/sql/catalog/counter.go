package catalog

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/bits"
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
)

// A gateway reserves counter values in blocks. A block that lasts less than
// blockGrowthTime is followed by a larger one.
const (
	minBlockSize    = 32
	maxBlockSize    = 1 << 16
	blockGrowth     = 4
	blockGrowthTime = time.Second
	// A gateway never returns unused values, so a block has at most 1/minBlockCount of those that remain.
	minBlockCount = 1024
)

// counter is a gateway's reserved block [next, end) of one stored counter.
type counter struct {
	// permit guards the other fields. It is held while a block is reserved.
	permit       syncutil.Semaphore
	next, end    uint64
	blockSize    uint64
	reservedTime time.Time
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

// takeValue returns a value of the counter that no gateway has returned before. Values above lastValue are of no use to the caller.
func (c *Catalog) takeValue(ctx context.Context, id keys.TableID, lastValue uint64) (uint64, error) {
	entry, isFound := c.counters.Load(id)
	if !isFound {
		entry, _ = c.counters.LoadOrStore(id, &counter{permit: syncutil.NewSemaphore(1)})
	}
	block := entry.(*counter)
	if err := block.permit.Acquire(ctx); err != nil {
		return 0, err
	}
	defer block.permit.Release()
	if block.next == block.end {
		maxSize := uint64(minBlockSize)
		if time.Since(block.reservedTime) < blockGrowthTime {
			maxSize = min(block.blockSize*blockGrowth, maxBlockSize)
		}
		getSize := func(first uint64) uint64 { return min(maxSize, 1+(lastValue-min(first, lastValue))/minBlockCount) }
		first, err := c.advanceCounter(ctx, id, getSize)
		if err != nil {
			return 0, err
		}
		size := getSize(first)
		block.next, block.end, block.blockSize, block.reservedTime = first, first+size, size, time.Now()
	}
	block.next++
	return block.next - 1, nil
}

// NextRowID returns a unique hidden key. The keys of one gateway increase.
func (c *Catalog) NextRowID(ctx context.Context) (int64, error) {
	value, err := c.takeValue(ctx, rowIDCounter, math.MaxUint64)
	return int64(value), err
}

// NextValue returns an unused value of a sequence. Values are in order on each gateway, and may have gaps.
func (c *Catalog) NextValue(ctx context.Context, relation *Relation) (int64, error) {
	sequence := relation.Sequence
	// Unsigned arithmetic holds any distance between two int64 values.
	step, distance := uint64(sequence.Increment), uint64(sequence.Maximum-sequence.Origin)
	if sequence.Increment < 0 {
		step, distance = -step, uint64(sequence.Origin-sequence.Minimum)
	}
	lastIndex := distance / step
	index, err := c.takeValue(ctx, sequence.CounterID, lastIndex)
	if err != nil {
		return 0, err
	}
	if sequence.IsOriginUsed {
		index++
	}
	if index > lastIndex {
		return 0, sqlerror.New(sqlerror.SequenceGeneratorLimitExceeded, "nextval: reached the limit of sequence %q", relation.Name)
	}
	return sequence.Origin + int64(index)*sequence.Increment, nil
}

// RestartSequence stores a sequence that continues from origin. A new counter voids the blocks of
// all gateways. An ID of 0 creates the relation.
func (e *Editor) RestartSequence(ctx context.Context, relation Relation, origin int64, isOriginUsed bool) (err error) {
	sequence := *relation.Sequence
	if origin < sequence.Minimum || origin > sequence.Maximum {
		return sqlerror.New(sqlerror.NumericValueOutOfRange, "value %d is out of bounds for sequence %q (%d..%d)",
			origin, relation.Name, sequence.Minimum, sequence.Maximum)
	}
	if sequence.CounterID, err = e.AllocateID(ctx); err != nil {
		return err
	}
	sequence.Origin, sequence.IsOriginUsed = origin, isOriginUsed
	relation.ID, relation.Sequence = cmp.Or(relation.ID, sequence.CounterID), &sequence
	return e.Put(relation)
}
