package replication

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/storage"
)

// The counter machine stores each key under two prefixes, to exercise several engine spans.
const (
	counterPrefix = storage.MinStateMachinePrefix
	paddingPrefix = storage.MinStateMachinePrefix + 1
)

// counter is the value of a key: how often it was incremented, and the last increment's commit timestamp.
type counter struct {
	count    uint64
	commitTS protocol.Timestamp
}

func decodeCounter(value []byte) counter {
	return counter{binary.BigEndian.Uint64(value), protocol.Timestamp(binary.BigEndian.Uint64(value[8:]))}
}

func makeKey(number int) keys.Key { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

// encodeIncrement returns a command that increments key and stores paddingSize bytes beside it, followed by the content of its file.
func encodeIncrement(key keys.Key, paddingSize int) []byte {
	return append(codec.AppendBytes(nil, key), make([]byte, paddingSize)...)
}

func getCounter(reader pebble.Reader, key keys.Key) (counter, error) {
	value, closer, err := reader.Get(append([]byte{counterPrefix}, key...))
	if errors.Is(err, pebble.ErrNotFound) {
		return counter{}, nil
	} else if err != nil {
		return counter{}, err
	}
	return decodeCounter(value), closer.Close()
}

// counterStore is a StateMachine whose machines copy their counters in memory.
type counterStore struct{ engine *storage.Engine }

func (counterStore) EngineSpans(span keys.Span) (spans []keys.Span) {
	for _, prefix := range []byte{counterPrefix, paddingPrefix} {
		spans = append(spans, keys.Span{Start: append([]byte{prefix}, span.Start...), End: append([]byte{prefix}, span.End...)})
	}
	return spans
}

func (s counterStore) Load(region *protocol.RegionDescriptor, machineState []byte) (RegionMachine, error) {
	machine := &counterMachine{counters: make(map[string]counter), loadedState: machineState}
	err := storage.ScanSpan(s.engine.DB, s.EngineSpans(region.Span())[0], func(key, value []byte) error {
		machine.counters[string(key[1:])] = decodeCounter(value)
		return nil
	})
	machine.Publish()
	return machine, err
}

type counterMachine struct {
	counters  map[string]counter
	published atomic.Pointer[map[string]counter]
	// loadedState is the key of the last increment before Load.
	loadedState []byte
}

func (m *counterMachine) Apply(batch *ApplyBatch, command Command) (any, error) {
	if len(command.File.Content) > 0 && !batch.Empty() {
		return nil, errors.New("a command with a file shares its batch with earlier commands")
	}
	input := codec.Decoder{Input: command.Data}
	key := input.ReadBytes()
	if !batch.Region.Span().ContainsKey(key) {
		return nil, errors.New("key is outside the region")
	}
	value, err := getCounter(batch, key)
	value = counter{value.count + 1, command.MinCommitTimestamp}
	m.counters[string(key)], batch.Attributes.MachineState = value, key
	batch.Attributes.SizeBytes += int64(len(command.Data))
	batch.Attributes.GCSafePoint = max(batch.Attributes.GCSafePoint, command.MinCommitTimestamp)
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, value.count), uint64(value.commitTS))
	return value, errors.Join(err, batch.Set(append([]byte{counterPrefix}, key...), encoded, nil),
		batch.Set(append([]byte{paddingPrefix}, key...), slices.Concat(input.Input, command.File.Content), nil))
}

func (*counterMachine) FinishBatch(*ApplyBatch) error { return nil }

func (m *counterMachine) Publish() { m.published.Store(new(maps.Clone(m.counters))) }

func (m *counterMachine) Split(_ *ApplyBatch, regions []*protocol.RegionDescriptor) ([]RegionMachine, error) {
	var children []RegionMachine
	for _, region := range slices.Backward(regions[1:]) {
		child := &counterMachine{counters: make(map[string]counter)}
		for key, value := range m.counters {
			if region.Span().ContainsKey([]byte(key)) {
				child.counters[key] = value
				delete(m.counters, key)
			}
		}
		children = append(children, child)
	}
	slices.Reverse(children)
	return children, nil
}

func (m *counterMachine) Merge(_ *ApplyBatch, _ *protocol.RegionDescriptor, right RegionMachine) error {
	maps.Copy(m.counters, right.(*counterMachine).counters)
	return nil
}

func (m *counterMachine) Discard() error { return nil }
