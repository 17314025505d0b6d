package keytable

import (
	"math"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

const (
	// referenceToID subtracts 1 when it is added, which turns the reference 0 into NotFound.
	referenceToID = math.MaxUint32
	// unknownID is the ID of a combination that is not cached. A cache entry is an ID
	// minus unknownID, so that zeroed memory is an empty cache.
	unknownID = NotFound - 1
	// maxCodeCombinationCount keeps a codeCache in the level 2 cache.
	maxCodeCombinationCount = 1 << 17
	// combinationsPerRow is how many entries may be cleared for each row that has used the dictionaries.
	combinationsPerRow = 64
)

// CountCodeCombinations returns an upper bound of the distinct keys in all batches
// with the dictionaries of keys. isSmall is false if a key has no dictionary, or if
// the bound is too large for an array.
func CountCodeCombinations(keys []*vector.Vector) (count int, isSmall bool) {
	count = 1
	for _, key := range keys {
		if key.Dictionary == nil {
			return 0, false
		}
		count = min(count*key.Dictionary.Length, maxCodeCombinationCount+1)
	}
	return count, len(keys) > 0 && count <= maxCodeCombinationCount
}

// codeCache remembers the ID of each combination of codes while all key columns keep
// their dictionaries. A batch without a new combination then needs only SIMD passes.
type codeCache struct {
	// dictionaries is those of the latest batch, and rowCount the rows seen with them.
	dictionaries []*vector.Vector
	rowCount     int
	// entries is empty until rowCount justifies it.
	entries []uint32

	// indexes has the combination of each row of the current batch.
	indexes, indexBuffer []uint32
	ids, missingRows     []uint32
	missingKeys          []*vector.Vector
}

// computeIndexes reports whether the cache applies to keys, and if so sets indexes.
func (c *codeCache) computeIndexes(keys []*vector.Vector, rowCount int) (isApplicable bool) {
	combinationCount, isSmall := CountCodeCombinations(keys)
	if !isSmall || rowCount == 0 {
		return false
	}
	c.dictionaries = vector.ResizeSlice(c.dictionaries, len(keys))
	for i, key := range keys {
		if c.dictionaries[i] != key.Dictionary {
			c.dictionaries[i], c.rowCount, c.entries = key.Dictionary, 0, c.entries[:0]
		}
	}
	if c.rowCount += rowCount; len(c.entries) == 0 {
		if combinationCount > combinationsPerRow*c.rowCount {
			return false
		}
		c.entries = resizeAndClear(c.entries, combinationCount)
	}
	c.indexes, c.indexBuffer = keys[0].Codes[:rowCount], vector.ResizeSlice(c.indexBuffer, rowCount)
	for _, key := range keys[1:] {
		kernel.CombineCodes(c.indexBuffer, c.indexes, key.Codes, uint32(key.Dictionary.Length))
		c.indexes = c.indexBuffer
	}
	return true
}

// findIDs returns the IDs of the batch of computeIndexes. It passes the first row of
// each unknown combination, which it lists in missingRows, to resolve.
func (c *codeCache) findIDs(
	keys []*vector.Vector, monitor types.Monitor, resolve func(keys []*vector.Vector, rowCount int, monitor types.Monitor) ([]uint32, error),
) ([]uint32, error) {
	c.ids, c.missingRows = vector.ResizeSlice(c.ids, len(c.indexes)), vector.ResizeSlice(c.missingRows, len(c.indexes))
	kernel.GatherCodes(c.ids, c.entries, c.indexes, unknownID)
	_, maxID := kernel.FindCodeBounds(c.ids)
	isComplete := maxID < unknownID || len(kernel.SelectNotEqual(c.missingRows, c.ids, unknownID)) == len(c.ids)
	if c.missingRows = c.missingRows[:0]; isComplete {
		return c.ids, nil
	}
	for row, id := range c.ids {
		if entry := &c.entries[c.indexes[row]]; id == unknownID && *entry == 0 {
			*entry, c.missingRows = 1, append(c.missingRows, uint32(row))
		}
	}
	for i, key := range keys {
		if i == len(c.missingKeys) {
			c.missingKeys = append(c.missingKeys, new(vector.Vector))
		}
		c.missingKeys[i].Reset(key.Type)
		c.missingKeys[i].AppendRows(key, c.missingRows)
	}
	ids, err := resolve(c.missingKeys, len(c.missingRows), monitor)
	if err != nil {
		clear(c.entries) // Those of missingRows hold no ID.
		return nil, err
	}
	for i, id := range ids {
		c.entries[c.indexes[c.missingRows[i]]] = id - unknownID
	}
	kernel.GatherCodes(c.ids, c.entries, c.indexes, unknownID)
	return c.ids, nil
}
