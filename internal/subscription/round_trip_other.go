//go:build !linux

package subscription

import "net"

func hasShortRoundTrip(*net.TCPConn) bool { return false }
