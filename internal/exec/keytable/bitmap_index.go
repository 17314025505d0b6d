package keytable

import (
	"math/bits"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// Up to denseValuesPerKey possible values for each key, a direct index is faster than a bitmap.
	denseValuesPerKey = 2
	// A bitmap of quickBitsPerKey bits for each key is built faster than a hashed index. For many probes, it may
	// have bitsPerKey, which is about the memory of that index, and up to maxCachedBitCount bits, cachedBitsPerKey.
	quickBitsPerKey   = 64
	bitsPerKey        = 256
	cachedBitsPerKey  = 4096
	maxCachedBitCount = 1 << 24
)

// bitmapIndex has a bit for each integer in the range of the keys. It rejects an absent key with one
// load and no hash, and sorted probes read it in order.
type bitmapIndex struct {
	base int64
	// bitCount is 0 if the index is not in use. The bit at bitCount exists, and is 0.
	bitCount uint64
	words    []uint64
	// ranks has the number of keys before each word.
	ranks []uint32
	// references has the ID plus 1 of each key in ascending order.
	references []uint32
}

// InsertSparse is Insert for all keys of an empty table, which is then read-only until Reset. It appends the
// IDs to ids. It declines unless values are flat integers without NULL whose range suits a bitmap.
func (t *Table) InsertSparse(ids []uint32, values *vector.Vector, hasManyProbes bool) (_ []uint32, isInserted bool) {
	if len(t.columns) != 1 || values.Type.Class() != types.ClassInt || !values.IsFlat() || values.Nulls != nil || values.Length == 0 {
		return ids, false
	}
	minimum, maximum := kernel.FindIntBounds(values.Ints)
	extent, count := uint64(maximum-minimum), uint64(values.Length)
	maxBitCount := quickBitsPerKey * count
	if hasManyProbes {
		maxBitCount = max(bitsPerKey*count, min(cachedBitsPerKey*count, maxCachedBitCount))
	}
	if extent < max(minDirectLength, denseValuesPerKey*count) || extent >= maxBitCount {
		return ids, false
	}
	b := &t.bitmap
	b.base, b.bitCount = minimum, extent+1
	b.words = resizeAndClear(b.words, int(b.bitCount/64+1))
	for _, value := range values.Ints {
		offset := uint64(value - minimum)
		b.words[offset/64] |= 1 << (offset % 64)
	}
	b.ranks = vector.ResizeSlice(b.ranks, len(b.words))
	keyCount := 0
	for i, word := range b.words {
		b.ranks[i] = uint32(keyCount)
		keyCount += bits.OnesCount64(word)
	}
	b.references = resizeAndClear(b.references, keyCount)
	for _, value := range values.Ints {
		reference := &b.references[b.findRank(uint64(value-minimum))]
		if *reference == 0 {
			t.count++
			*reference = uint32(t.count)
		}
		ids = append(ids, *reference-1)
	}
	return ids, true
}

// findRank returns the number of keys below base+offset.
func (b *bitmapIndex) findRank(offset uint64) uint32 {
	return b.ranks[offset/64] + uint32(bits.OnesCount64(b.words[offset/64]&(1<<(offset%64)-1)))
}

// selectInBitmap sets foundRows, and returns the flat words of the batch.
func (p *Prober) selectInBitmap() []int64 {
	b, r := &p.table.bitmap, &p.readers[0]
	words := r.words.Flatten(&r.flattened)
	values := words.Ints[:len(p.ids)]
	p.foundRows = kernel.SelectInBitmap(vector.ResizeSlice(p.foundRows, len(values)), values, b.words, b.base, b.bitCount)
	if words.Nulls != nil {
		count := 0
		for _, row := range p.foundRows {
			if p.foundRows[count] = row; !words.Nulls[row] {
				count++
			}
		}
		p.foundRows = p.foundRows[:count]
	}
	return values
}

func (p *Prober) findInBitmap() {
	b, values, ids := &p.table.bitmap, p.selectInBitmap(), p.ids
	for row := range ids {
		ids[row] = NotFound
	}
	for _, row := range p.foundRows {
		ids[row] = b.references[b.findRank(uint64(values[row]-b.base))] - 1
	}
}

// SelectFound returns the rows for which Find returns an ID. The result is valid until the next call of either.
func (p *Prober) SelectFound(keys []*vector.Vector, rowCount int, monitor types.Monitor) ([]uint32, error) {
	if p.table.bitmap.bitCount > 0 {
		if err := p.read(keys, rowCount, false, monitor); err != nil {
			return nil, err
		}
		p.selectInBitmap()
		return p.foundRows, nil
	}
	ids, err := p.Find(keys, rowCount, monitor)
	if err != nil {
		return nil, err
	}
	p.foundRows = kernel.SelectNotEqual(vector.ResizeSlice(p.foundRows, rowCount), ids, NotFound)
	return p.foundRows, nil
}
