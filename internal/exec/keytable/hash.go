package keytable

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"tessel/internal/types"
	"tessel/internal/vector"
)

// nullWord is the word that NULL contributes to a hash.
const nullWord = 0x2545F4914F6CDD1D

// mixWord returns hash extended by word.
func mixWord(hash uint64, word int64) uint64 {
	high, low := bits.Mul64(hash^uint64(word)^0xA0761D6478BD642F, 0xE7037ED1A0B428DB)
	return high ^ low
}

// hashWords extends each hash by one word.
func hashWords(hashes []uint64, words *vector.Vector) {
	if words.Dictionary == nil && words.Nulls == nil {
		for row, word := range words.Ints[:len(hashes)] {
			hashes[row] = mixWord(hashes[row], word)
		}
		return
	}
	for row := range hashes {
		word, _ := getWord(words, row)
		hashes[row] = mixWord(hashes[row], word)
	}
}

// HashKeys fills hashes with one hash per row of keys. Equal keys have equal hashes
// in any layout and in any process, so the hashes can partition rows. It fails only if monitor, which may be nil, does.
func HashKeys(hashes []uint64, keys []*vector.Vector, monitor types.Monitor) error {
	clear(hashes)
	meter := types.WorkMeter{Monitor: monitor}
	for _, key := range keys {
		if key.Type.Class() == types.ClassInt && !key.IsConstant {
			hashWords(hashes, key)
			continue
		}
		values := key.Values()
		hashValue := newValueHasher(values, &meter)
		switch {
		case key.IsConstant:
			for row, word := 0, hashValue(0); row < len(hashes); row++ {
				hashes[row] = mixWord(hashes[row], word)
			}
		case len(key.Strings) > 0 && key.Nulls == nil:
			for row, text := range key.Strings[:len(hashes)] {
				hashes[row] = mixWord(hashes[row], hashText(text))
			}
		case key.Dictionary == nil:
			for row := range hashes {
				hashes[row] = mixWord(hashes[row], hashValue(row))
			}
		case values.Length > len(hashes)/2:
			for row, code := range key.Codes[:len(hashes)] {
				hashes[row] = mixWord(hashes[row], hashValue(int(code)))
			}
		default:
			words := make([]int64, values.Length)
			for code := range words {
				words[code] = hashValue(code)
			}
			for row, code := range key.Codes[:len(hashes)] {
				hashes[row] = mixWord(hashes[row], words[code])
			}
		}
	}
	return meter.Err
}

// newValueHasher returns the function that gives the word of a physical value of values. The words are invalid once meter has an Err.
func newValueHasher(values *vector.Vector, meter *types.WorkMeter) func(index int) int64 {
	class, storage := values.Type.Class(), values.Storage()
	var encoded []byte
	return func(index int) (word int64) {
		switch {
		case values.Nulls != nil && values.Nulls[index]:
			return nullWord
		case storage == vector.StorageStrings:
			return hashText(values.Strings[index])
		case class == types.ClassInt:
			return values.Ints[index]
		case storage == vector.StorageInts:
			return hashFixed(values.Ints[index], values.Scale)
		}
		if value := values.Get(index); meter.AddValue(value) == nil {
			word, encoded = hashDatum(value.Normalize(), class, encoded)
		}
		return word
	}
}

func hashText(text string) int64 {
	if first, last, isShort := vector.LoadShortText(text); isShort {
		return int64(mixWord(mixWord(0, int64(first))+uint64(len(text)), int64(last)))
	}
	return int64(xxhash.Sum64String(text))
}

// hashFixed returns a hash that trailing fractional zeros do not change.
func hashFixed(coefficient int64, scale int) int64 {
	for scale > 0 && coefficient%10 == 0 {
		coefficient, scale = coefficient/10, scale-1
	}
	return int64(mixWord(uint64(scale)<<56, coefficient))
}

// hashDatum returns the hash of a normalized value, and buffer for reuse.
func hashDatum(value types.Datum, class types.Class, buffer []byte) (int64, []byte) {
	if class == types.ClassNumeric {
		if coefficient, scale, isFixed := value.Numeric().Fixed(); isFixed {
			return hashFixed(coefficient, scale), buffer
		}
	}
	buffer = types.AppendDatum(buffer[:0], value)
	return int64(xxhash.Sum64(buffer)), buffer
}
