package subscription

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyConsecutiveSmallPacketsPauseTheReader(t *testing.T) {
	for name, c := range map[string]struct {
		packetSizes             []int
		bufferBytes, pauseCount int
	}{
		"small packets":              {[]int{100, 100, 100, 100, 100, 100, 100, 100, 100}, 8192, 2},
		"full packets between small": {[]int{100, 100, 100, 1448, 100, 100, 100, 1448}, 8192, 0},
		"a small buffer, as for TLS": {[]int{5120}, 512, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			source, receiver := net.Pipe()
			go func() {
				for _, size := range c.packetSizes {
					_, _ = source.Write(make([]byte, size))
				}
				_ = source.Close()
			}()
			conn, buffer, startTime := &coalescingConn{Conn: receiver}, make([]byte, c.bufferBytes), time.Now()
			var err error
			for err == nil {
				_, err = conn.Read(buffer)
			}
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, time.Duration(c.pauseCount)*readPause, time.Since(startTime), name)
		})
	}
}
