package keytable

import (
	"tessel/internal/kernel"
	"tessel/internal/vector"
)

const (
	// filterBitCountPerSlot is the logarithm of the bits of the filter for each slot of the index.
	filterBitCountPerSlot = 3
	// After a batch of which the filter has passed most rows, skippedFilterCount batches do without it.
	skippedFilterCount = 15
)

// BuildFilter speeds up the search for absent keys, until the next Insert or Reset.
// It builds a Bloom filter with one hash function, an eighth of the size of the index.
func (t *Table) BuildFilter() {
	if t.isDirect || t.bitmap.bitCount > 0 {
		return
	}
	bitCount := t.hashed.referenceBitCount + filterBitCountPerSlot
	t.filter = resizeAndClear(t.filter, max(1<<bitCount/64, 1))
	t.visitStored(func(packed []uint64, _ int) {
		for _, key := range packed {
			bit, _ := locate(key, bitCount)
			t.filter[bit/64] |= 1 << (bit % 64)
		}
	})
}

// probe is a row whose search continues at the slot index.
type probe struct{ row, index uint32 }

// startProbes lists the first probe of each row that the filter does not rule out.
func (p *Prober) startProbes() []probe {
	p.probes = vector.ResizeSlice(p.probes, len(p.ids))
	probes, filter, referenceBitCount := p.probes, p.table.filter, p.table.hashed.referenceBitCount
	if p.filterSkipCount > 0 || len(filter) == 0 {
		p.filterSkipCount = max(p.filterSkipCount-1, 0)
		for row, key := range p.packed[:len(probes)] {
			index, _ := locate(key, referenceBitCount)
			probes[row] = probe{row: uint32(row), index: uint32(index)}
		}
		return probes
	}
	count := 0
	for row, key := range p.packed[:len(probes)] {
		bit, _ := locate(key, referenceBitCount+filterBitCountPerSlot)
		p.ids[row], probes[count] = NotFound, probe{row: uint32(row), index: uint32(bit >> filterBitCountPerSlot)}
		count += int(filter[bit/64] >> (bit % 64) & 1)
	}
	if 2*count > len(probes) {
		p.filterSkipCount = skippedFilterCount
	}
	return probes[:count]
}

// findTags sets the ID of each of probes from the next slot that is empty or has its tag.
//
// It makes one pass per probe step, which keeps the rows that are not decided. A pass has no branch
// on what it loads, so nothing is mispredicted and its cache misses overlap.
func (p *Prober) findTags(probes []probe) {
	slots, referenceBitCount, packed, ids := p.table.hashed.slots, p.table.hashed.referenceBitCount, p.packed, p.ids
	mask := uint64(len(slots) - 1)
	for len(probes) > 0 {
		remainingCount := 0
		for _, next := range probes {
			_, tag := locate(packed[next.row], referenceBitCount)
			// reference is at most mask exactly if the tags are equal.
			slot := slots[next.index]
			reference := slot ^ tag
			if slot == 0 {
				reference = 0
			}
			ids[next.row] = uint32(reference - 1)
			probes[remainingCount] = probe{row: next.row, index: (next.index + 1) & uint32(mask)}
			var increment int
			if reference > mask {
				increment = 1
			}
			remainingCount += increment
		}
		probes = probes[:remainingCount]
	}
}

func (p *Prober) findHashed() {
	probes := p.startProbes()
	p.findTags(probes)
	if !p.table.isWide || p.areAllEqual() {
		return
	}
	for row := range p.ids {
		// The tag of a wide key is only a hash, so the search goes on past a different key.
		for id := p.ids[row]; id != NotFound && !p.isEqual(row, id); id = p.ids[row] {
			p.findTags(append(probes[:0], probe{row: uint32(row), index: p.findSlotAfter(row, id)}))
		}
	}
}

// areAllEqual reports whether every row that has an ID is known to have that ID's key. Its
// loop has no branch on what it loads, so that its cache misses overlap.
func (p *Prober) areAllEqual() bool {
	p.foundRows = kernel.SelectNotEqual(vector.ResizeSlice(p.foundRows, len(p.ids)), p.ids, NotFound)
	var difference int64
	for _, words := range p.plainWords {
		for _, row := range p.foundRows {
			difference |= words.batch[row] ^ words.stored[p.ids[row]]
		}
	}
	return difference == 0 && len(p.plainWords) > 0
}

// findSlotAfter returns the index that follows the slot of id, which is in the probe sequence of row.
func (p *Prober) findSlotAfter(row int, id uint32) uint32 {
	h := &p.table.hashed
	index, tag := locate(p.packed[row], h.referenceBitCount)
	mask := uint64(len(h.slots) - 1)
	for h.slots[index] != tag|uint64(id+1) {
		index = (index + 1) & mask
	}
	return uint32((index + 1) & mask)
}
