package faultinject

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"tessel/internal/server"
	"tessel/internal/transport"
)

// runWithFaults calls test as a node. setFaults returns once the node follows the new faults.
func runWithFaults(t *testing.T, test func(config server.Config, setFaults func(Faults))) {
	path := filepath.Join(t.TempDir(), "faults")
	require.NoError(t, RunNode(t.Context(), path, server.Config{}, func(_ context.Context, config server.Config) error {
		test(config, func(faults Faults) {
			faults.ClockOffset = config.GetClockOffset() + 1
			require.NoError(t, faults.Save(path))
			require.Eventually(t, func() bool { return config.GetClockOffset() == faults.ClockOffset }, time.Minute, pollInterval)
		})
		return nil
	}))
}

func TestFullDiskCoversReusedFiles(t *testing.T) {
	runWithFaults(t, func(config server.Config, setFaults func(Faults)) {
		path := filepath.Join(t.TempDir(), "log")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		file, err := config.FS.ReuseForWrite(path, path+"2", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		setFaults(Faults{IsDiskFull: true})
		_, err = file.Write([]byte{1})
		require.ErrorIs(t, err, syscall.ENOSPC)
		setFaults(Faults{})
		_, err = file.Write([]byte{1})
		require.NoError(t, err)
		require.NoError(t, file.Close())
	})
}

func TestOneWayPartitionDeliversAfterHealing(t *testing.T) {
	runWithFaults(t, func(config server.Config, setFaults func(Faults)) {
		network := config.WrapPeerNetwork(transport.TCP{})
		listener, err := network.Listen("127.0.0.1:0")
		require.NoError(t, err)
		dialed, err := network.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		transfer := func(source, destination net.Conn) error {
			go func() { _, _ = source.Write([]byte{1}) }() // The read reports a failure.
			_, err := destination.Read(make([]byte, 1))
			return err
		}

		setFaults(Faults{Links: map[string]Link{listener.Addr().String(): {IsSendBlocked: true}}})
		require.NoError(t, transfer(accepted, dialed))
		require.NoError(t, accepted.SetReadDeadline(time.Now().Add(5*pollInterval)))
		require.ErrorIs(t, transfer(dialed, accepted), os.ErrDeadlineExceeded)
		setFaults(Faults{})
		require.NoError(t, accepted.SetReadDeadline(time.Time{}))
		_, err = io.ReadFull(accepted, make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, dialed.Close())
		require.NoError(t, accepted.Close())
	})
}

func TestMalformedFaultFileIsAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults")
	require.NoError(t, os.WriteFile(path, []byte("{"), 0o600))
	require.ErrorContains(t, RunNode(t.Context(), path, server.Config{}, nil), path)
}
