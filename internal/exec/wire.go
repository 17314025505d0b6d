package exec

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"tessel/internal/expr"
	"tessel/internal/plan"
	"tessel/internal/sqlerror"
	"tessel/internal/vector"
)

// wireVersion is the version of fragment messages, including their plans, and of pages.
const wireVersion = 2

// fragmentMessage is what a gateway sends to a store, as CBOR.
type fragmentMessage struct {
	Version     int               `cbor:"1,keyasint"`
	Plan        []byte            `cbor:"2,keyasint"`
	Environment *expr.Environment `cbor:"3,keyasint"`
	// Broadcasts holds the encoded batches of each broadcast input.
	Broadcasts [][]byte `cbor:"4,keyasint,omitempty"`
	// CountsRows requests the row counts of EXPLAIN ANALYZE.
	CountsRows bool `cbor:"5,keyasint,omitempty"`
	// Partitioning is that of the stage that receives the output. It has no keys if the gateway does.
	Partitioning partitioning `cbor:"6,keyasint,omitzero"`
	RowFilters   []rowFilter  `cbor:"7,keyasint,omitempty"`
	// Partitions is nil unless the fragment scans a partitioned table.
	Partitions *partitionList `cbor:"12,keyasint,omitempty"`
}

// encodeFragment returns the message for a Gather or a Stage node.
func (x *execution) encodeFragment(node *plan.Node, broadcasts [][]byte, output partitioning, partitions *partitionList) (encoded []byte, err error) {
	message := fragmentMessage{Version: wireVersion, Broadcasts: broadcasts, CountsRows: x.statistics != nil, Partitioning: output, Partitions: partitions}
	if node.Kind == plan.KindGather {
		message.RowFilters = x.rowFilters[node.FindScan()]
		x.annotateRowFilters(node)
	}
	if message.Plan, err = node.EncodeFragment(); err != nil {
		return nil, err
	}
	readings := node.ListFragmentClockReadings()
	for _, filter := range message.RowFilters {
		readings |= filter.Key.ListClockReadings()
	}
	for _, key := range output.Keys {
		readings |= key.ListClockReadings()
	}
	if message.Environment, err = x.environment.FixTimes(readings); err != nil {
		return nil, err
	}
	return cbor.Marshal(&message)
}

func (m *fragmentMessage) decode(data []byte) error {
	if err := plan.DecodeDeep(data, m); err != nil {
		return fmt.Errorf("decoding a fragment message: %w", err)
	}
	if m.Version != wireVersion || m.Environment == nil {
		return fmt.Errorf("fragment message has version %d, expected version %d with an environment", m.Version, wireVersion)
	}
	return nil
}

// A page is the result of a fragment. Integers are little endian, with 16 bits for a
// partition and otherwise 64:
//
//	page  = versionByte counterCount counter* chunk*
//	chunk = byteLength partition encodedBatch*
//
// The counters, if requested, are the output rows of each of plan.Node.ListNodes, and then the spilled bytes.
// Chunks let the gateway distribute a page over goroutines without decoding it.
const (
	wireIntSize       = 8
	wirePartitionSize = 2
)

// chunk is encoded batches whose rows all belong to one partition, or are not partitioned.
type chunk struct {
	partition int
	// encoded is the whole chunk, of which batches is the end.
	encoded, batches []byte
}

// notPartitioned is the partition of a chunk with arbitrary rows.
const notPartitioned = PartitionCount

func appendPageHeader(page []byte, counters []atomic.Int64) []byte {
	page = binary.LittleEndian.AppendUint64(append(page, wireVersion), uint64(len(counters)))
	for i := range counters {
		page = binary.LittleEndian.AppendUint64(page, uint64(counters[i].Load()))
	}
	return page
}

func appendChunk(page []byte, partition int, batch *vector.Batch) []byte {
	start := len(page) + wireIntSize
	page = batch.AppendEncoded(binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(page, 0), uint16(partition)))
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

func splitPage(page []byte) (counters, chunks []byte, err error) {
	if len(page) == 0 || page[0] != wireVersion {
		return nil, nil, sqlerror.New(sqlerror.DataCorrupted, "fragment page does not start with version %d", wireVersion)
	}
	return cutField(page[1:], wireIntSize)
}

// readPage records the row counts of a page of fragment, and passes its chunks to receive.
func (x *execution) readPage(fragment *plan.Node, page []byte, receive func(chunks []byte) error) (err error) {
	defer recoverAsError(&err)
	counters, chunks, err := splitPage(page)
	if err != nil {
		return err
	}
	if x.statistics != nil && len(counters) > 0 {
		nodes := fragment.ListNodes()
		for i, node := range nodes {
			if node.Kind != plan.KindBroadcast { // The gateway has counted its input.
				x.statistics.getNode(node).rowCount.Add(int64(binary.LittleEndian.Uint64(counters[i*wireIntSize:])))
			}
		}
		x.statistics.getNode(fragment).spilledSize.Add(int64(binary.LittleEndian.Uint64(counters[len(nodes)*wireIntSize:])))
	}
	return receive(chunks)
}

// visitChunks passes each chunk in data to visit.
func visitChunks(data []byte, visit func(chunk) error) error {
	for len(data) > 0 {
		field, rest, err := cutField(data, 1)
		if err != nil {
			return err
		}
		if len(field) < wirePartitionSize || binary.LittleEndian.Uint16(field) > notPartitioned {
			return sqlerror.New(sqlerror.DataCorrupted, "chunk of %d bytes has no valid partition", len(field))
		}
		c := chunk{partition: int(binary.LittleEndian.Uint16(field)), encoded: data[:len(data)-len(rest)], batches: field[wirePartitionSize:]}
		if err := visit(c); err != nil {
			return err
		}
		data = rest
	}
	return nil
}
