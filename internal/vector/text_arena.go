package vector

import (
	"encoding/binary"
	"unsafe"
)

// maxTextChunkSize bounds the memory that one retained string keeps alive.
const maxTextChunkSize = 16 << 10

// TextArena copies strings into shared chunks, which takes few allocations and keeps
// them close together. The copies are ordinary immutable strings. The zero value is ready.
type TextArena struct {
	// chunk is append-only.
	chunk []byte
}

// AddBytes returns a copy of text.
func (a *TextArena) AddBytes(text []byte) string {
	if len(text) > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, max(len(text), min(2*cap(a.chunk)+64, maxTextChunkSize)))
	}
	start := len(a.chunk)
	a.chunk = append(a.chunk, text...)
	return unsafe.String(unsafe.SliceData(a.chunk[start:]), len(text))
}

// AddString returns a copy of text, which does not keep the allocation of text alive.
func (a *TextArena) AddString(text string) string {
	return a.AddBytes(unsafe.Slice(unsafe.StringData(text), len(text)))
}

// LoadShortText returns the first and the last 8 bytes of text, little endian, if they cover it. Copying
// or hashing these needs no branch on the exact length, which would be mispredicted.
func LoadShortText(text string) (first, last uint64, isShort bool) {
	if len(text) < 8 || len(text) > 16 {
		return 0, 0, false
	}
	data := unsafe.Slice(unsafe.StringData(text), len(text))
	return binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[len(data)-8:]), true
}
