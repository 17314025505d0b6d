//go:build !linux

package pgwire

import "net"

func isClosedByPeer(net.Conn) bool { return false }
