package exec

import (
	"encoding/binary"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// wireVersion is the version of fragment messages, including their plans, and of pages.
const wireVersion = 1

// fragmentMessage is what a gateway sends to a store, as CBOR.
type fragmentMessage struct {
	Version     int               `cbor:"1,keyasint"`
	Plan        []byte            `cbor:"2,keyasint"`
	Environment *expr.Environment `cbor:"3,keyasint"`
	// Broadcasts holds the encoded batches of each broadcast input.
	Broadcasts [][]byte `cbor:"4,keyasint,omitempty"`
	// CountsRows requests the row counts of EXPLAIN ANALYZE.
	CountsRows bool `cbor:"5,keyasint,omitempty"`
}

func (m *fragmentMessage) encode() ([]byte, error) { return cbor.Marshal(m) }

func (m *fragmentMessage) decode(data []byte) error {
	if err := cbor.Unmarshal(data, m); err != nil {
		return fmt.Errorf("decoding a fragment message: %w", err)
	}
	if m.Version != wireVersion || m.Environment == nil {
		return fmt.Errorf("fragment message has version %d, expected version %d with an environment", m.Version, wireVersion)
	}
	return nil
}

// A page is the result of a fragment. All integers are 64-bit little endian:
//
//	page  = versionByte nodeCount rowCount* chunk*
//	chunk = byteLength partitionByte encodedBatch*
//
// The row counts belong to the fragment's nodes from its root along first inputs.
// Chunks let the gateway distribute a page over goroutines without decoding it.
const wireIntSize = 8

// chunk is encoded batches whose rows all belong to one partition, or are not partitioned.
type chunk struct {
	partition uint8
	batches   []byte
}

// notPartitioned is the partition of a chunk with arbitrary rows.
const notPartitioned = partitionCount

func appendPageHeader(page []byte, rowCounts []int64) []byte {
	page = binary.LittleEndian.AppendUint64(append(page, wireVersion), uint64(len(rowCounts)))
	for _, rowCount := range rowCounts {
		page = binary.LittleEndian.AppendUint64(page, uint64(rowCount))
	}
	return page
}

func appendChunk(page []byte, partition uint8, batch *vector.Batch) []byte {
	start := len(page) + wireIntSize
	page = batch.AppendEncoded(append(binary.LittleEndian.AppendUint64(page, 0), partition))
	binary.LittleEndian.PutUint64(page[start-wireIntSize:], uint64(len(page)-start))
	return page
}

// cutField splits data after a count and that many elements of elementSize bytes.
func cutField(data []byte, elementSize int) (field, rest []byte, err error) {
	if len(data) >= wireIntSize {
		count, rest := binary.LittleEndian.Uint64(data), data[wireIntSize:]
		if count <= uint64(len(rest)/elementSize) {
			return rest[:int(count)*elementSize], rest[int(count)*elementSize:], nil
		}
	}
	return nil, nil, sqlerror.New(sqlerror.DataCorrupted, "fragment page is truncated, %d bytes remain", len(data))
}

// readPage records the row counts of a page of fragment, and returns its chunks.
func (x *execution) readPage(fragment *plan.Node, page []byte) (chunks []byte, err error) {
	if len(page) == 0 || page[0] != wireVersion {
		return nil, sqlerror.New(sqlerror.DataCorrupted, "fragment page does not start with version %d", wireVersion)
	}
	rowCounts, chunks, err := cutField(page[1:], wireIntSize)
	for node := fragment; len(rowCounts) > 0 && x.statistics != nil; node = node.Inputs[0] {
		x.statistics.getNode(node).rowCount.Add(int64(binary.LittleEndian.Uint64(rowCounts)))
		if rowCounts = rowCounts[wireIntSize:]; node.Scan != nil {
			break
		}
	}
	return chunks, err
}

// visitChunks passes each chunk in data to visit.
func visitChunks(data []byte, visit func(chunk) error) error {
	for len(data) > 0 {
		field, rest, err := cutField(data, 1)
		if err != nil {
			return err
		}
		if len(field) == 0 || field[0] > notPartitioned {
			return sqlerror.New(sqlerror.DataCorrupted, "chunk of %d bytes has no valid partition", len(field))
		}
		if err := visit(chunk{partition: field[0], batches: field[1:]}); err != nil {
			return err
		}
		data = rest
	}
	return nil
}
