package segment

import (
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"tessel/internal/keys"
	"tessel/internal/mvcc"
	"tessel/internal/protocol"
)

// A new chunk has 1/chunkGrowthDivisor of the list's size, within these bounds in bytes, so little of the list is spare capacity.
const minChunkSize, maxChunkSize, chunkGrowthDivisor = 256, 16 << 10, 4

// versionList is an append-only sequence of versions, in the encoding of appendVersion. A copy of the value is an immutable
// prefix. A version takes about 20 bytes besides its key and value, and has no pointer for the garbage collector to follow.
type versionList struct {
	// Each chunk has its full length from the start, so that appending changes no element of the slice.
	chunks    [][]byte
	locations []versionLocation
	// freeBytes are unused at the end of the last chunk. chunkBytes is the size of all chunks.
	freeBytes, chunkBytes int
}

type versionLocation struct{ chunkIndex, offset uint32 }

func (l versionList) count() int { return len(l.locations) }

// getPrefix returns the first count versions. Nothing may be added to the result.
func (l *versionList) getPrefix(count int) versionList {
	return versionList{chunks: l.chunks, locations: l.locations[:count]}
}

// countThrough returns the length of the shortest prefix that has all versions at or below ts.
func (l *versionList) countThrough(ts protocol.Timestamp) int {
	count := l.count()
	for count > 0 && l.getCommitTS(count-1) > ts {
		count--
	}
	return count
}

func (l *versionList) getMemorySize() int64 {
	return int64(l.chunkBytes + cap(l.chunks)*int(unsafe.Sizeof([]byte{})) + cap(l.locations)*int(unsafe.Sizeof(versionLocation{})))
}

// addVersion appends a copy of version.
func (l *versionList) addVersion(version *mvcc.Version) {
	if maxSize := changeHeaderLength + protowire.SizeBytes(len(version.Key)) + protowire.SizeBytes(len(version.Value)); maxSize > l.freeBytes {
		l.freeBytes = max(maxSize, min(max(l.chunkBytes/chunkGrowthDivisor, minChunkSize), maxChunkSize))
		l.chunks, l.chunkBytes = append(l.chunks, make([]byte, l.freeBytes)), l.chunkBytes+l.freeBytes
	}
	chunk := l.chunks[len(l.chunks)-1]
	offset := len(chunk) - l.freeBytes
	l.freeBytes -= len(appendVersion(chunk[offset:offset], version))
	l.locations = append(l.locations, versionLocation{uint32(len(l.chunks) - 1), uint32(offset)})
}

// getEncoded returns the bytes from the start of the version at index to the end of its chunk.
func (l *versionList) getEncoded(index int) []byte {
	location := l.locations[index]
	return l.chunks[location.chunkIndex][location.offset:]
}

func (l *versionList) getCommitTS(index int) protocol.Timestamp {
	return protocol.Timestamp(binary.LittleEndian.Uint64(l.getEncoded(index)[1:]))
}

func (l *versionList) getKey(index int) keys.Key {
	key, _ := protowire.ConsumeBytes(l.getEncoded(index)[changeHeaderLength:])
	return key[:len(key):len(key)]
}

// getVersion returns a version that references the list.
func (l *versionList) getVersion(index int) mvcc.Version {
	version, _, _ := decodeChange(l.getEncoded(index))
	return version
}
