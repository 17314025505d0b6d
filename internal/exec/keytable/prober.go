package keytable

import (
	"math"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// smallDictionaryLength is the size up to which a dictionary is converted at first
// sight. A larger one is converted once as many rows as entries have used it.
const smallDictionaryLength = 256

// columnReader converts the values of one key column to words.
type columnReader struct {
	// words holds the words of the current batch, flat or with dictionaryWords.
	words *vector.Vector

	flattened, converted, encoded vector.Vector
	// dictionary is the latest dictionary, and rowCount the rows seen with it.
	dictionary *vector.Vector
	rowCount   int
	// dictionaryWords is nil until dictionary is converted.
	dictionaryWords     *vector.Vector
	convertedDictionary vector.Vector
	// packedEntries has the packed bits of each entry, and entryUnion their OR. They
	// are valid if layoutVersion equals that of the table.
	packedEntries []uint64
	entryUnion    uint64
	// narrowEntries has the low halves of packedEntries.
	narrowEntries []uint32
	layoutVersion int
}

func (r *columnReader) read(c *column, source *vector.Vector, shouldIntern bool, monitor types.Monitor) (err error) {
	if dictionary := source.Dictionary; dictionary != nil {
		if dictionary != r.dictionary {
			r.dictionary, r.rowCount, r.dictionaryWords, r.layoutVersion = dictionary, 0, nil, 0
		}
		r.rowCount += source.Length
		if r.dictionaryWords == nil && dictionary.Length <= max(r.rowCount, smallDictionaryLength) {
			if r.dictionaryWords, err = c.convertToWords(dictionary, &r.convertedDictionary, shouldIntern, monitor); err != nil {
				return err
			}
		}
		if r.dictionaryWords != nil {
			r.encoded.Type, r.encoded.Length = types.Int8, source.Length
			r.encoded.Codes, r.encoded.Dictionary = source.Codes, r.dictionaryWords
			r.words = &r.encoded
			return nil
		}
	}
	r.words, err = c.convertToWords(source.Flatten(&r.flattened), &r.converted, shouldIntern, monitor)
	return err
}

// packEntries returns the packed bits of each entry of the current dictionary.
func (r *columnReader) packEntries(c *column, layoutVersion int) []uint64 {
	if r.layoutVersion != layoutVersion {
		r.packedEntries = vector.ResizeSlice(r.packedEntries, r.dictionaryWords.Length)
		clear(r.packedEntries)
		r.entryUnion, r.layoutVersion = c.pack(r.packedEntries, r.dictionaryWords), layoutVersion
		r.narrowEntries = vector.ResizeSlice(r.narrowEntries, len(r.packedEntries))
		for i, entry := range r.packedEntries {
			r.narrowEntries[i] = uint32(entry)
		}
	}
	return r.packedEntries
}

// Prober looks up keys in a Table. Any number of probers may run concurrently,
// but they are invalid once the table is modified.
type Prober struct {
	table                   *Table
	readers                 []columnReader
	codeCache               codeCache
	packed                  []uint64
	ids, offsets, foundRows []uint32
	probes                  []probe
	// plainWords has an element for each column, or none if one has a dictionary or NULLs.
	plainWords []wordColumns
	// filterSkipCount is the number of further batches that do not use the filter of the table.
	filterSkipCount int
	// prefetched is the result of hashedIndex.prefetch, which keeps its loads from being eliminated.
	prefetched uint64
}

// wordColumns holds one key column of the current batch and of the table.
type wordColumns struct{ batch, stored []int64 }

// NewProber returns a prober for one goroutine.
func (t *Table) NewProber() *Prober {
	return &Prober{table: t, readers: make([]columnReader, len(t.columns))}
}

// Reset makes p valid again after its table has been modified.
func (p *Prober) Reset() {
	for i := range p.readers {
		p.readers[i].dictionary = nil
	}
	p.codeCache.rowCount, p.codeCache.entries = 0, p.codeCache.entries[:0]
}

func (p *Prober) read(keys []*vector.Vector, rowCount int, shouldIntern bool, monitor types.Monitor) error {
	p.plainWords = p.plainWords[:0]
	for i := range p.readers {
		r, c := &p.readers[i], &p.table.columns[i]
		if err := r.read(c, keys[i], shouldIntern, monitor); err != nil {
			return err
		}
		if r.words.Dictionary == nil && r.words.Nulls == nil && c.words.Nulls == nil {
			p.plainWords = append(p.plainWords, wordColumns{batch: r.words.Ints, stored: c.words.Ints})
		}
	}
	if len(p.plainWords) < len(p.readers) {
		p.plainWords = p.plainWords[:0]
	}
	p.packed, p.ids = vector.ResizeSlice(p.packed, rowCount), vector.ResizeSlice(p.ids, rowCount)
	return nil
}

// pack fills packed for the current batch, and reports whether every word is in range.
func (p *Prober) pack() (isInRange bool) {
	t, packed := p.table, p.packed
	clear(packed)
	var union uint64
	for i := range p.readers {
		r, c := &p.readers[i], &t.columns[i]
		switch {
		case t.isWide:
			hashWords(packed, r.words)
		case r.words.Dictionary == nil:
			union |= c.pack(packed, r.words)
		default:
			mergeEntries(packed, r.words.Codes, r.packEntries(c, t.layoutVersion))
			union |= r.entryUnion
		}
	}
	return union&outOfRange == 0
}

func mergeEntries(packed []uint64, codes []uint32, entries []uint64) {
	for row, code := range codes[:len(packed)] {
		packed[row] |= entries[code]
	}
}

// Find returns the ID of each of the rowCount keys, or NotFound. The result is
// valid until the next call. It fails only if monitor, which may be nil, does.
func (p *Prober) Find(keys []*vector.Vector, rowCount int, monitor types.Monitor) ([]uint32, error) {
	if p.codeCache.computeIndexes(keys, rowCount) {
		return p.codeCache.findIDs(keys, monitor, p.findWords)
	}
	return p.findWords(keys, rowCount, monitor)
}

func (p *Prober) findWords(keys []*vector.Vector, rowCount int, monitor types.Monitor) ([]uint32, error) {
	if err := p.read(keys, rowCount, false, monitor); err != nil {
		return nil, err
	}
	if p.table.bitmap.bitCount > 0 {
		p.findInBitmap()
		return p.ids, nil
	}
	if p.findSingleWords() || p.findDirect() {
		return p.ids, nil
	}
	p.pack()
	if p.table.isDirect {
		findPacked(p.ids, p.packed, p.table.direct)
	} else {
		p.findHashed()
	}
	return p.ids, nil
}

// findSingleWords fills ids if the key is one flat column without NULLs and the index is direct.
func (p *Prober) findSingleWords() (isDone bool) {
	t := p.table
	if !t.isDirect || len(p.readers) != 1 || p.readers[0].words.Dictionary != nil || p.readers[0].words.Nulls != nil {
		return false
	}
	// A word out of range gets the offset of NULL, whose entry must therefore be empty.
	c := t.columns[0].packing
	if c.nullOffset() > math.MaxUint32 || t.direct[c.nullOffset()] != 0 {
		return false
	}
	kernel.ComputeOffsets(p.ids, p.readers[0].words.Ints[:len(p.ids)], c.base, uint32(c.nullOffset()))
	kernel.GatherCodes(p.ids, t.direct, p.ids, referenceToID)
	return true
}

// findDirect fills offsets with the packed keys and ids with their entries of a direct index, in SIMD passes
// over 32-bit lanes. It declines a flat column with NULLs, and a word that is out of range.
func (p *Prober) findDirect() (isDone bool) {
	t, rowCount := p.table, len(p.ids)
	if !t.isDirect || len(t.direct) > math.MaxInt32 || rowCount == 0 || len(p.readers) == 0 {
		return false
	}
	p.offsets = vector.ResizeSlice(p.offsets, rowCount)
	for i := range p.readers {
		r, c := &p.readers[i], &t.columns[i]
		// ids is free until the last pass.
		parts, factor := p.ids, uint32(1)
		if i == 0 {
			parts = p.offsets
		}
		if r.words.Dictionary != nil {
			if r.packEntries(c, t.layoutVersion); r.entryUnion&outOfRange != 0 {
				return false
			}
			kernel.GatherCodes(parts, r.narrowEntries, r.words.Codes[:rowCount], 0)
		} else if factor <<= c.shift; !c.computeOffsets(parts, r.words) {
			return false
		}
		if i > 0 {
			kernel.CombineCodes(p.offsets, parts, p.offsets, factor)
		}
	}
	kernel.GatherCodes(p.ids, t.direct, p.offsets, referenceToID)
	return true
}

func findPacked(ids []uint32, packed []uint64, direct []uint32) {
	last := uint64(len(direct) - 1)
	for row, key := range packed[:len(ids)] {
		ids[row] = direct[min(key, last)] - 1
	}
}

// isEqual reports whether row of the current batch has the key with the given ID.
// During an Insert, that key may be an earlier row of the batch.
func (p *Prober) isEqual(row int, id uint32) bool {
	t := p.table
	if len(p.plainWords) > 0 && int(id) < t.count {
		for _, words := range p.plainWords {
			if words.batch[row] != words.stored[id] {
				return false
			}
		}
		return true
	}
	for i := range p.readers {
		words := p.readers[i].words
		other, otherRow := &t.columns[i].words, int(id)
		if otherRow >= t.count {
			other, otherRow = words, int(t.newRows[otherRow-t.count])
		}
		word, isNull := getWord(words, row)
		if otherWord, isOtherNull := getWord(other, otherRow); word != otherWord || isNull != isOtherNull {
			return false
		}
	}
	return true
}

// getWord returns the word of row, which is nullWord for NULL.
func getWord(words *vector.Vector, row int) (word int64, isNull bool) {
	if words.Dictionary != nil {
		words, row = words.Dictionary, int(words.Codes[row])
	}
	if words.Nulls != nil && words.Nulls[row] {
		return nullWord, true
	}
	return words.Ints[row], false
}
