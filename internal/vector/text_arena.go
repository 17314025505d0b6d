package vector

import "unsafe"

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
