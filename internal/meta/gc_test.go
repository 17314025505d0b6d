package meta

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"tessel/internal/keys"
	"tessel/internal/protocol"
	"tessel/internal/storage"
)

func TestDropWritesOnlyItself(t *testing.T) {
	const dropCount = 1000
	engine, err := storage.Open(storage.Config{FS: vfs.NewMem(), Directory: "meta", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	s := newTestState()
	for i := range dropCount {
		batch := engine.NewIndexedBatch()
		s.writer = recordWriter{batch: batch}
		s.applyDrop(&protocol.DropSpanRequest{Span: protocol.NewSpan(keys.TableSpan(keys.TableID(100 + 2*i))), DropTimestamp: uint64(i + 1)})
		require.Less(t, batch.Len(), 100)
		if i == dropCount/2 {
			s.applySafePoint(dropCount / 4)
		}
		require.NoError(t, errors.Join(s.writer.err, batch.Commit(pebble.NoSync), batch.Close()))
		if i%300 == 0 {
			require.NoError(t, engine.Flush())
		}
	}
	loaded, err := stateMachine{engine: engine}.Load(nil, nil)
	require.NoError(t, err)
	require.Len(t, s.gc.PendingDrops, dropCount*3/4)
	require.True(t, proto.Equal(s.gc, loaded.(*state).gc))
}
