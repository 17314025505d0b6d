package keytable

import (
	"math"

	"tessel/internal/kernel"
	"tessel/internal/vector"
)

const (
	// referenceToID subtracts 1 when it is added, which turns the reference 0 into NotFound.
	referenceToID = math.MaxUint32
	// maxCodeCombinationCount keeps a codeCache in the level 1 cache, and makes misses end soon.
	maxCodeCombinationCount = 4096
)

// codeCache remembers the ID of each combination of codes while all key columns keep
// their dictionaries. A batch without a new combination then needs only SIMD passes.
type codeCache struct {
	dictionaries []*vector.Vector
	// references has the ID plus 1 of each combination, or 0 if that is unknown.
	references []uint32
	// indexes has the combination of each row of the current batch.
	indexes          []uint32
	indexBuffer, ids []uint32
}

// computeIndexes reports whether the cache applies to keys, and if so sets indexes.
func (c *codeCache) computeIndexes(keys []*vector.Vector, rowCount int) (isApplicable bool) {
	combinationCount, isSame := 1, len(c.dictionaries) == len(keys)
	for i, key := range keys {
		if key.Dictionary == nil {
			return false
		}
		combinationCount = min(combinationCount*key.Dictionary.Length, maxCodeCombinationCount+1)
		isSame = isSame && c.dictionaries[i] == key.Dictionary
	}
	if len(keys) == 0 || rowCount == 0 || combinationCount > maxCodeCombinationCount {
		return false
	}
	if !isSame {
		c.dictionaries, c.references = c.dictionaries[:0], resizeAndClear(c.references, combinationCount)
		for _, key := range keys {
			c.dictionaries = append(c.dictionaries, key.Dictionary)
		}
	}
	c.indexes, c.indexBuffer = keys[0].Codes[:rowCount], vector.ResizeSlice(c.indexBuffer, rowCount)
	for _, key := range keys[1:] {
		kernel.CombineCodes(c.indexBuffer, c.indexes, key.Codes, uint32(key.Dictionary.Length))
		c.indexes = c.indexBuffer
	}
	return true
}

func (c *codeCache) findIDs() (ids []uint32, isComplete bool) {
	c.ids = vector.ResizeSlice(c.ids, len(c.indexes))
	kernel.GatherCodes(c.ids, c.references, c.indexes, referenceToID)
	_, maxID := kernel.FindCodeBounds(c.ids)
	return c.ids, maxID != NotFound
}

func (c *codeCache) storeIDs(ids []uint32) {
	for row, index := range c.indexes {
		c.references[index] = ids[row] + 1
	}
}
