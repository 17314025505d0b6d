package mvcc

import "iter"

// minHashSlotCount is a power of two.
const minHashSlotCount = 256

// hashMultiset holds 32 bits of each added hash, with linear probing. Each row of a hot region is added, looked up
// and removed once on each replica, for which a Go map took a tenth of the row's CPU time. The zero value is empty.
type hashMultiset struct {
	// slots is at most half full, and its length is a power of two. 0 marks a free slot.
	slots []uint32
	count int
}

func convertToTag(hash uint64) uint32 { return max(uint32(hash), 1) }

// probeFrom yields the indexes of the slots from index on, up to the first free one.
func (s *hashMultiset) probeFrom(index uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		mask := uint32(len(s.slots) - 1)
		for index &= mask; s.slots[index] != 0 && yield(index); {
			index = (index + 1) & mask
		}
	}
}

func (s *hashMultiset) add(hash uint64) {
	if s.count++; 2*s.count > len(s.slots) {
		previous := s.slots
		s.slots = make([]uint32, max(2*len(previous), minHashSlotCount))
		for _, tag := range previous {
			if tag != 0 {
				s.insert(tag)
			}
		}
	}
	s.insert(convertToTag(hash))
}

func (s *hashMultiset) insert(tag uint32) {
	mask := uint32(len(s.slots) - 1)
	index := tag & mask
	for s.slots[index] != 0 {
		index = (index + 1) & mask
	}
	s.slots[index] = tag
}

func (s *hashMultiset) find(hash uint64) (index uint32, isFound bool) {
	if tag := convertToTag(hash); s.count > 0 {
		for index := range s.probeFrom(tag) {
			if s.slots[index] == tag {
				return index, true
			}
		}
	}
	return 0, false
}

// mayContain is true for each hash that was added more often than removed.
func (s *hashMultiset) mayContain(hash uint64) bool {
	_, isFound := s.find(hash)
	return isFound
}

// remove undoes one add of hash.
func (s *hashMultiset) remove(hash uint64) {
	gap, isFound := s.find(hash)
	if !isFound {
		return
	} else if s.count--; s.count == 0 {
		s.slots = nil
		return
	}
	// A later tag moves into the gap if its probes pass that.
	mask := uint32(len(s.slots) - 1)
	for index := range s.probeFrom(gap + 1) {
		if tag := s.slots[index]; (index-tag)&mask >= (index-gap)&mask {
			s.slots[gap], gap = tag, index
		}
	}
	s.slots[gap] = 0
}
