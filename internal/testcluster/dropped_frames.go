package testcluster

import (
	"net"
	"slices"

	"tessel/internal/transport"
)

// DropFrames returns an Options.WrapDialed that drops the frames that satisfy isDropped.
func DropFrames(isDropped func(transport.Frame) bool) func(net.Conn) net.Conn {
	return func(conn net.Conn) net.Conn { return &droppingConn{conn, isDropped} }
}

type droppingConn struct {
	net.Conn
	isDropped func(transport.Frame) bool
}

func (c *droppingConn) Write(written []byte) (int, error) {
	frames := transport.SplitFrames(written)
	if frames == nil {
		return c.Conn.Write(written)
	}
	_, err := c.Conn.Write(slices.Concat(slices.DeleteFunc(frames, c.isDropped)...))
	return len(written), err
}
