package transport

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewerWireFormatIsRefused(t *testing.T) {
	newer := []byte(handshake)
	newer[len(newer)-1]++
	conn, _ := net.Pipe()
	require.ErrorIs(t, newFrameReader(bytes.NewReader(newer), requestBufferSize).readHandshake(conn), errWireVersion)
}
