// Package snapshot moves the data of a region between nodes. A Streamer cuts it into chunks within the node's rate limit,
// and a Stager collects them in files that survive a crash. Package replication decides when to send and to install one.
package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/replication/codec"
	"tessel/internal/storage"
)

// ChunkSize is the size in bytes from which a chunk is sent, and the burst of the rate limit.
const ChunkSize = 1 << 20

var errComplete = errors.New("receiver needs no more chunks")

// SendFunc delivers a chunk, which it must not retain.
type SendFunc func(*protocol.SnapshotChunk) (*protocol.SnapshotChunkResponse, error)

// Streamer sends snapshots. It is safe for concurrent use.
type Streamer struct {
	limiter   *rate.Limiter
	chunkSize int
}

// NewStreamer takes the limit of all its streams. A chunkSize of 0 selects ChunkSize.
func NewStreamer(bytesPerSecond, chunkSize int) *Streamer {
	return &Streamer{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), ChunkSize), chunkSize: cmp.Or(chunkSize, ChunkSize)}
}

// Stream sends the records that view has in spans. It reads each chunk while the receiver stores the one before, and returns nil once that needs no more.
func (s *Streamer) Stream(ctx context.Context, header *protocol.SnapshotHeader, view pebble.Reader, spans []keys.Span, send SendFunc) error {
	var records []byte
	var sender errgroup.Group
	sent := &protocol.SnapshotChunk{Header: header}
	// takeRecords moves records to sent, once that is free.
	takeRecords := func() error {
		err := sender.Wait()
		sent.Records, records = records, sent.Records[:0]
		return err
	}
	var err error
	for spanIndex := 0; spanIndex < len(spans) && err == nil; spanIndex++ {
		err = storage.ScanSpan(view, spans[spanIndex], func(key, value []byte) error {
			if records = AppendRecord(records, spanIndex, key, value); len(records) < s.chunkSize {
				return nil
			} else if err := takeRecords(); err != nil {
				return err
			}
			sender.Go(func() error { return s.sendChunk(ctx, sent, send) })
			return nil
		})
	}
	if err = cmp.Or(takeRecords(), err); err == nil {
		sent.IsLast = true
		err = cmp.Or(s.sendChunk(ctx, sent, send), errors.New("receiver has not completed the snapshot after its last chunk"))
	}
	if errors.Is(err, errComplete) {
		return nil
	}
	return err
}

// sendChunk sends chunk, and gives it the session of the next one.
func (s *Streamer) sendChunk(ctx context.Context, chunk *protocol.SnapshotChunk, send SendFunc) error {
	for size := len(chunk.Records); size > 0; size -= ChunkSize {
		if err := s.limiter.WaitN(ctx, min(size, ChunkSize)); err != nil {
			return err
		}
	}
	response, err := send(chunk)
	if err != nil {
		return err
	} else if response.IsComplete {
		return errComplete
	}
	chunk.Header, chunk.SessionId = nil, response.SessionId
	return nil
}

// AppendRecord appends a key of the span at spanIndex, with its value, to the records of a chunk.
func AppendRecord(records []byte, spanIndex int, key, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUvarints(records, uint64(spanIndex)), key), value)
}

// VisitRecords decodes the records of a chunk, and checks that their keys are in spans.
func VisitRecords(records []byte, spans []keys.Span, compare pebble.Compare, visit func(spanIndex uint64, key, value []byte) error) error {
	for input := (codec.Decoder{Input: records}); len(input.Input) > 0; {
		spanIndex, key, value := input.ReadUvarint(), input.ReadBytes(), input.ReadBytes()
		if input.Err != nil {
			return input.Err
		}
		if spanIndex >= uint64(len(spans)) || compare(key, spans[spanIndex].Start) < 0 || compare(key, spans[spanIndex].End) >= 0 {
			return fmt.Errorf("snapshot key %s is outside engine span %d", keys.Format(key), spanIndex)
		}
		if err := visit(spanIndex, key, value); err != nil {
			return err
		}
	}
	return nil
}
