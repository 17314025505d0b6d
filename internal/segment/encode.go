package segment

import (
	"slices"

	"tessel/internal/kernel"
	"tessel/internal/types"
	"tessel/internal/vector"
)

// minRowsPerEntry is how often values must repeat for a dictionary of one segment.
const minRowsPerEntry = 8

// columnEncoder holds the buffers that encoding reuses.
type columnEncoder struct {
	data []byte
	// integers has one entry per row of the column, and scratch per row of a block.
	integers, scratch []int64
	texts             []string
	isRepeated        []bool
	codes             map[string]int64
	// refusesPrivateDictionary is set if the store has no memory for one, which could not be evicted.
	refusesPrivateDictionary bool
	// skipsDictionary is set if the values are expected to repeat too rarely for one.
	skipsDictionary bool
}

// encode fills c from values, which are flat or have codes of shared.
func (e *columnEncoder) encode(c *column, values *vector.Vector, shared *sharedDictionary) {
	c.valueType, c.scale = values.Type, values.Scale
	c.blocks = vector.ResizeSlice(c.onlyBlock[:0], countBlocks(values.Length))
	integers, texts := e.convertValues(c, values, shared)
	e.data = e.data[:0]
	for i := range c.blocks {
		b, start, end := &c.blocks[i], i*blockSize, min((i+1)*blockSize, values.Length)
		var nulls []bool
		if values.Nulls != nil && c.encoding != encodingDictionary && slices.Contains(values.Nulls[start:end], true) {
			nulls = values.Nulls[start:end]
			e.appendNulls(b, nulls)
		}
		if texts != nil {
			e.appendTexts(b, texts[start:end])
		} else {
			e.appendIntegers(b, integers[start:end], nulls)
		}
	}
	data := make([]byte, len(e.data)+kernel.Padding)
	copy(data, e.data)
	c.size = len(data)
	c.data.Store(&data[0])
}

// convertValues chooses the encoding of c and returns either integers or texts.
func (e *columnEncoder) convertValues(c *column, values *vector.Vector, shared *sharedDictionary) (integers []int64, texts []string) {
	e.integers = vector.ResizeSlice(e.integers, values.Length)
	switch values.Storage() {
	case vector.StorageInts:
		c.encoding = encodingInteger
		return values.Ints, nil
	case vector.StorageFloats:
		c.encoding = encodingFloat
		for i, value := range values.Floats {
			e.integers[i] = encodeFloat(value)
		}
		return e.integers, nil
	case vector.StorageStrings:
		if c.dictionary = e.buildDictionary(values, shared); c.dictionary != nil {
			c.encoding = encodingDictionary
			return e.integers, nil
		}
		c.encoding, e.texts = encodingString, append(e.texts[:0], values.Strings...)
		for row, isNull := range values.Nulls {
			if isNull {
				e.texts[row] = ""
			}
		}
		return nil, e.texts
	}
	c.encoding, e.texts = encodingDatum, vector.ResizeSlice(e.texts, values.Length)
	var encoded []byte
	for row := range e.texts {
		start := len(encoded)
		encoded = types.AppendDatum(encoded, values.Get(row))
		e.texts[row] = viewString(encoded[start:])
	}
	return nil, e.texts
}

// buildDictionary sets e.integers to the codes of values in the dictionary that it
// returns. It returns nil if values repeat too rarely.
func (e *columnEncoder) buildDictionary(values *vector.Vector, shared *sharedDictionary) *dictionary {
	if values.Dictionary != nil {
		for row, code := range values.Codes {
			e.integers[row] = int64(code)
		}
		return &shared.dictionary
	}
	if e.skipsDictionary {
		return nil
	}
	maxPrivateCount := values.Length / minRowsPerEntry
	entries := e.listDistinctValues(values)
	if entries.Length == 0 {
		return nil
	}
	if sharedCodes, fits := shared.extendCodes(nil, entries); fits {
		for row, code := range e.integers {
			e.integers[row] = int64(sharedCodes[code])
		}
		return &shared.dictionary
	}
	if entries.Length > maxPrivateCount || e.refusesPrivateDictionary {
		return nil
	}
	var arena vector.TextArena
	for i, text := range entries.Strings {
		entries.Strings[i] = arena.AddString(text)
	}
	return newDictionary(entries)
}

// listDistinctValues sets e.integers to indexes into its result. The result is empty
// if too few values repeat, in all rows or already in the first ones.
func (e *columnEncoder) listDistinctValues(values *vector.Vector) *vector.Vector {
	// In a sample of 130,000 equally likely values, 64 repeat on average.
	const sampleEntryCount, minRepeatedInSample = 4096, 32
	// Counting entries, not rows, rejects a column of unique values and one frequent default.
	const maxEntriesPerRepeated = 8
	if e.codes == nil {
		e.codes = map[string]int64{}
	}
	defer clear(e.codes)
	entries, nullCode, repeatedCount := vector.New(values.Type), int64(-1), 0
	e.isRepeated = e.isRepeated[:0]
	for row, text := range values.Strings {
		isNull := values.Nulls != nil && values.Nulls[row]
		code, isKnown := nullCode, nullCode >= 0
		if !isNull {
			code, isKnown = e.codes[text]
		}
		switch {
		case isKnown && !e.isRepeated[code]:
			e.isRepeated[code] = true
			repeatedCount++
		case isKnown:
		case entries.Length == sampleEntryCount && repeatedCount < minRepeatedInSample:
			return vector.New(values.Type)
		default:
			code, e.isRepeated = int64(entries.Length), append(e.isRepeated, false)
			if entries.AppendDatum(values.Get(row)); isNull {
				nullCode = code
			} else {
				e.codes[text] = code
			}
		}
		e.integers[row] = code
	}
	if entries.Length > maxEntriesPerRepeated*repeatedCount {
		return vector.New(values.Type)
	}
	return entries
}

func (e *columnEncoder) appendNulls(b *block, nulls []bool) {
	e.scratch = vector.ResizeSlice(e.scratch, len(nulls))
	for i, isNull := range nulls {
		if e.scratch[i] = 0; isNull {
			e.scratch[i] = 1
		}
	}
	b.hasNulls, b.nullsOffset = true, uint32(len(e.data))
	e.data = kernel.AppendPacked(e.data, e.scratch, 0, 1)
}

func (e *columnEncoder) appendIntegers(b *block, integers []int64, nulls []bool) {
	if nulls != nil {
		// A NULL takes the value of another row, so that it does not widen the bounds.
		substitute := integers[max(slices.Index(nulls, false), 0)]
		e.scratch = append(e.scratch[:0], integers...)
		integers = e.scratch
		for i, isNull := range nulls {
			if isNull {
				integers[i] = substitute
			}
		}
	}
	b.minimum, b.maximum = vector.FindBounds(integers)
	b.width, b.packedOffset = kernel.ChooseWidth(uint64(b.maximum-b.minimum)), uint32(len(e.data))
	e.data = kernel.AppendPacked(e.data, integers, b.minimum, b.width)
}

func (e *columnEncoder) appendTexts(b *block, texts []string) {
	minLength := len(texts[0])
	for _, text := range texts {
		minLength = min(minLength, len(text))
	}
	e.scratch = append(e.scratch[:0], 0)
	for i, text := range texts {
		e.scratch = append(e.scratch, e.scratch[i]+int64(len(text)-minLength))
	}
	e.appendIntegers(b, e.scratch, nil)
	b.minLength, b.textOffset = uint32(minLength), uint32(len(e.data))
	for _, text := range texts {
		e.data = append(e.data, text...)
	}
}
