package storage

import (
	"bytes"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/knownbug"
)

func TestCompactionOfLargeValuesStaysWithinMemory(t *testing.T) {
	if knownbug.AllowFailure(t, "K283", "peak resident size") {
		return
	}
	// A store of 512 MiB has this cache, and this reserve for all its uncounted buffers.
	const cacheBytes, reserveBytes, valueCount = 88 << 20, 160 << 20, 24
	engine, err := Open(Config{FS: vfs.Default, Directory: t.TempDir(), CacheSize: cacheBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	value := bytes.Repeat([]byte{1}, 8<<20)
	for index := range byte(valueCount) {
		require.NoError(t, engine.Set([]byte{ReplicationPrefix, index}, value, pebble.NoSync))
		require.NoError(t, engine.Set([]byte{MinStateMachinePrefix, index}, value, pebble.NoSync))
	}
	require.NoError(t, engine.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.NoError(t, engine.Close())
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	require.Less(t, int(usage.Maxrss)<<10, cacheBytes+reserveBytes, "peak resident size in bytes")
}

func TestWriteToFailingDiskReturnsError(t *testing.T) {
	if knownbug.ExpectFailure(t, "K294", "panic: .*input/output error") {
		return
	}
	fault := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO })}
	engine, err := Open(Config{FS: errorfs.Wrap(vfs.NewMem(), fault), Directory: "store", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	fault.On()
	require.ErrorIs(t, engine.Set([]byte{MinStateMachinePrefix}, nil, pebble.Sync), syscall.EIO)
}
