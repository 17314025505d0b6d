package subscription

import (
	"context"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// A receive buffer of receiveBufferBytes allows over 30 MB/s up to maxRoundTripTime. A more distant source keeps the kernel's default.
	receiveBufferBytes = 64 << 10
	maxRoundTripTime   = 2 * time.Millisecond
	// After smallReadLimit consecutive reads of less than a full packet, the next one waits for readPause.
	fullPacketBytes, smallReadLimit = 1200, 4
	readPause                       = 20 * time.Millisecond
)

// coalescingConn closes its receive window while the source sends small packets. PostgreSQL writes each change by itself, and
// spends over half of its sender's time on those packets unless its kernel has to queue and join them. See journal/subscriptions.md.
type coalescingConn struct {
	net.Conn
	smallReadCount int
}

// wrapCoalescing makes dial return a coalescingConn for a TCP connection with a short round trip.
func wrapCoalescing(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcpConn, isTCP := conn.(*net.TCPConn); isTCP && hasShortRoundTrip(tcpConn) && tcpConn.SetReadBuffer(receiveBufferBytes) == nil {
			return &coalescingConn{Conn: conn}, nil
		}
		return conn, err
	}
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if c.smallReadCount == smallReadLimit {
		c.smallReadCount = 0
		time.Sleep(readPause)
	}
	length, err := c.Conn.Read(buffer)
	if c.smallReadCount++; length >= min(fullPacketBytes, len(buffer)) {
		c.smallReadCount = 0
	}
	return length, err
}
