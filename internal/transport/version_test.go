package transport

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"tessel/internal/clusterversion"
)

func TestHandshakeAcceptsOnlyCompatibleVersions(t *testing.T) {
	for version, expectedErr := range map[clusterversion.Version]error{
		clusterversion.Oldest - 1: errWireVersion, clusterversion.Oldest: nil, clusterversion.Newest + 1: nil, clusterversion.Newest + 2: errWireVersion,
	} {
		received := []byte(handshake)
		received[len(received)-1] = byte(version)
		conn, _ := net.Pipe()
		require.ErrorIs(t, newFrameReader(bytes.NewReader(received), requestBufferSize).readHandshake(conn), expectedErr, "version %d", version)
	}
}
