package expr

import (
	"encoding/binary"
	"math/bits"

	"tessel/internal/types"
)

// defineHashes defines the functions with which programs derive the key of an advisory lock from a name.
func (r *registry) defineHashes() {
	r.define("hashtext(text) int4", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInt(int64(int32(hashText(arguments[0].Text(), 0)))), nil
	})
	r.define("hashtextextended(text, int8) int8", func(_ *Call, arguments []datum) (datum, error) {
		return types.NewInt(int64(hashText(arguments[0].Text(), uint64(arguments[1].Int())))), nil
	})
}

// lookup3State is that of Bob Jenkins's hash function lookup3.
type lookup3State [3]uint32

func (s *lookup3State) addBlock(block [12]byte) {
	for i := range s {
		s[i] += binary.LittleEndian.Uint32(block[4*i:])
	}
}

func (s *lookup3State) mix() {
	for i, rotation := range [...]int{4, 6, 8, 16, 19, 4} {
		target, next, previous := &s[i%3], s[(i+1)%3], &s[(i+2)%3]
		*target = (*target - *previous) ^ bits.RotateLeft32(*previous, rotation)
		*previous += next
	}
}

// hashText returns the value of PostgreSQL on a little-endian machine.
func hashText(text string, seed uint64) uint64 {
	const initialValue = 0x9e3779b9 + 3923095
	var block [12]byte
	word := initialValue + uint32(len(text))
	state := lookup3State{word, word, word}
	if seed != 0 {
		state[0], state[1] = word+uint32(seed>>32), word+uint32(seed)
		state.mix()
	}
	for ; len(text) >= len(block); text = text[len(block):] {
		copy(block[:], text)
		state.addBlock(block)
		state.mix()
	}
	// The last block leaves the lowest byte of its third word empty.
	block = [12]byte{}
	copy(block[9:], text[copy(block[:8], text):])
	state.addBlock(block)
	for i, rotation := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		target, source := &state[(i+2)%3], state[(i+1)%3]
		*target = (*target ^ source) - bits.RotateLeft32(source, rotation)
	}
	return uint64(state[1])<<32 | uint64(state[2])
}
