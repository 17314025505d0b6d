// Package sequencepool hands out the values of sequences in ascending order, from the memory of the meta leader.
//
// The catalog's counter of a sequence is its durable state. A gateway that finds a pool empty reserves a block of
// that counter and adds it. Each term starts without pools, so a failover skips the values that were left.
//
// A value that is requested after another was returned is larger, also across terms:
//   - A pool only moves up, except that the last take can return values that nobody has used.
//   - A pool accepts only a block that was reserved after its ID was issued. That block lies above every block
//     that an earlier pool has used.
//   - The leader confirms its term before it sends a result, so no earlier pool answers after a later one.
package sequencepool

import (
	"math/rand/v2"
	"sync"

	"tessel/internal/protocol"
)

// maxPoolCount bounds the memory. Nothing reports a dropped sequence, so all pools are discarded at this count.
const maxPoolCount = 100_000

// Pools holds the pools of one term. The zero value is ready to use, and is safe for concurrent use.
type Pools struct {
	mutex       sync.Mutex
	byCounterID map[uint32]*pool
}

// pool holds the values [next, end).
type pool struct {
	id        uint64
	next, end uint64
	// takeID changes with next. It starts at a random value, so that it also tells pools apart.
	takeID uint64
}

// Run applies commands in order.
func (p *Pools) Run(commands []*protocol.PoolCommand) []*protocol.PoolResult {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	results := make([]*protocol.PoolResult, len(commands))
	for i, command := range commands {
		target := p.getPool(command.CounterId)
		results[i] = &protocol.PoolResult{PoolId: target.id}
		switch kind := command.Kind.(type) {
		case *protocol.PoolCommand_Take:
			results[i].Values = target.takeValues(kind.Take)
			results[i].TakeId = target.takeID
		case *protocol.PoolCommand_Return:
			if kind.Return.TakeId == target.takeID {
				target.next = kind.Return.First
				target.takeID++
			}
		case *protocol.PoolCommand_Release:
			results[i].Values = &protocol.CounterRange{First: target.next, End: target.end}
			delete(p.byCounterID, command.CounterId)
		}
	}
	return results
}

func (p *Pools) getPool(counterID uint32) *pool {
	if found := p.byCounterID[counterID]; found != nil {
		return found
	}
	if p.byCounterID == nil || len(p.byCounterID) == maxPoolCount {
		p.byCounterID = map[uint32]*pool{}
	}
	p.byCounterID[counterID] = &pool{id: rand.Uint64(), takeID: rand.Uint64()}
	return p.byCounterID[counterID]
}

// takeValues returns nil if the pool needs a block.
func (p *pool) takeValues(take *protocol.TakeValues) *protocol.CounterRange {
	minCount := take.Count
	if block := take.Block; block != nil {
		// A block below end is a duplicate, or was overtaken by a later one.
		if take.PoolId == p.id && block.First >= p.end {
			if block.First > p.end {
				p.next = block.First
				p.takeID++ // The values between the blocks are not the pool's, so none can be returned across them.
			}
			p.end = block.End
		}
		minCount = 1
	}
	first := min(max(p.next, take.MinValue), p.end)
	count := min(take.Count, p.end-first)
	if count < minCount {
		return nil
	}
	p.next = first + count
	p.takeID++
	return &protocol.CounterRange{First: first, End: p.next}
}
