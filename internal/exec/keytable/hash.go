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
// in any layout and in any process, so the hashes can partition rows.
func HashKeys(hashes []uint64, keys []*vector.Vector) {
	clear(hashes)
	var encoded []byte
	for _, key := range keys {
		class := key.Type.Class()
		if class == types.ClassInt && !key.IsConstant {
			hashWords(hashes, key)
			continue
		}
		if class == types.ClassString && !key.IsConstant {
			hashStrings(hashes, key)
			continue
		}
		for row := range hashes {
			var word int64
			switch value := key.Get(row); {
			case value.IsNull():
				word = nullWord
			case class == types.ClassInt:
				word = value.Int()
			case class == types.ClassString:
				word = int64(xxhash.Sum64String(value.Text()))
			default:
				word, encoded = hashDatum(value.Normalize(), class, encoded)
			}
			hashes[row] = mixWord(hashes[row], word)
		}
	}
}

// hashStrings extends each hash by one string. It hashes each entry of a short dictionary only once.
func hashStrings(hashes []uint64, key *vector.Vector) {
	values := key.Values()
	hashValue := func(index int) int64 {
		if values.Nulls != nil && values.Nulls[index] {
			return nullWord
		}
		return int64(xxhash.Sum64String(values.Strings[index]))
	}
	switch {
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

// hashDatum returns the hash of a normalized value, and buffer for reuse.
func hashDatum(value types.Datum, class types.Class, buffer []byte) (int64, []byte) {
	if class == types.ClassNumeric {
		if coefficient, scale, isFixed := value.Numeric().Fixed(); isFixed {
			return int64(mixWord(uint64(scale)<<56, coefficient)), buffer
		}
	}
	buffer = types.AppendDatum(buffer[:0], value)
	return int64(xxhash.Sum64(buffer)), buffer
}
