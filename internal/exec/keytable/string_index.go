package keytable

import (
	"hash/maphash"
	"math"
	"unsafe"

	"tessel/internal/vector"
)

const (
	// stringChunkLength is the number of rows whose cache misses overlap.
	stringChunkLength = 64
)

// stringIndex numbers distinct strings. Unlike a map, it looks up a batch in
// passes, so that the processor waits for many cache misses at once.
type stringIndex struct {
	seed maphash.Seed
	// slots is empty, or has a power of two length and is at most half full. A slot
	// has the high half of a string's hash and its number plus 1, or is 0.
	slots    []uint64
	strings  []string
	texts    vector.TextArena
	textSize int64
}

func (x *stringIndex) reset() {
	clear(x.slots)
	x.strings, x.textSize = x.strings[:0], 0
}

func (x *stringIndex) getMemorySize() int64 {
	return x.textSize + int64(8*len(x.slots)+int(unsafe.Sizeof(""))*cap(x.strings))
}

// findWords sets words to the number of each string of source that is not NULL. An
// unknown string is added if shouldIntern, and otherwise gets absentWord.
func (x *stringIndex) findWords(words []int64, source *vector.Vector, shouldIntern bool) {
	var hashes, homeSlots [stringChunkLength]uint64
	for start := 0; start < len(words); start += stringChunkLength {
		texts := source.Strings[start:min(start+stringChunkLength, len(words))]
		if shouldIntern {
			x.reserve(len(texts))
		} else if len(x.slots) == 0 {
			for i := range texts {
				words[start+i] = absentWord
			}
			continue
		}
		for i, text := range texts {
			hashes[i] = maphash.String(x.seed, text) &^ math.MaxUint32
		}
		for i := range texts {
			homeSlots[i] = x.slots[x.getHomeIndex(hashes[i])]
		}
		for i, text := range texts {
			switch slot := homeSlots[i]; {
			case slot != 0 && slot&^math.MaxUint32 == hashes[i] && x.strings[uint32(slot)-1] == text:
				words[start+i] = int64(uint32(slot) - 1)
			case source.Nulls == nil || !source.Nulls[start+i]:
				words[start+i] = x.findWord(text, hashes[i], shouldIntern)
			}
		}
	}
}

func (x *stringIndex) getHomeIndex(slot uint64) int { return int(slot>>32) & (len(x.slots) - 1) }

func (x *stringIndex) findWord(text string, hash uint64, shouldIntern bool) int64 {
	index := x.getHomeIndex(hash)
	for ; x.slots[index] != 0; index = (index + 1) & (len(x.slots) - 1) {
		if slot := x.slots[index]; slot&^math.MaxUint32 == hash && x.strings[uint32(slot)-1] == text {
			return int64(uint32(slot) - 1)
		}
	}
	if !shouldIntern {
		return absentWord
	}
	x.strings, x.textSize = append(x.strings, x.texts.AddString(text)), x.textSize+int64(len(text))
	x.slots[index] = hash | uint64(len(x.strings))
	return int64(len(x.strings) - 1)
}

// reserve makes room for addedCount more strings, at most stringChunkLength.
func (x *stringIndex) reserve(addedCount int) {
	if 2*(len(x.strings)+addedCount) <= len(x.slots) {
		return
	}
	oldSlots := x.slots
	if len(oldSlots) == 0 {
		x.seed = maphash.MakeSeed()
	}
	x.slots = make([]uint64, max(4*len(oldSlots), 2*stringChunkLength))
	for _, slot := range oldSlots {
		if slot != 0 {
			index := x.getHomeIndex(slot)
			for x.slots[index] != 0 {
				index = (index + 1) & (len(x.slots) - 1)
			}
			x.slots[index] = slot
		}
	}
}
