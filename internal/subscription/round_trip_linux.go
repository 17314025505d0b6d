package subscription

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// hasShortRoundTrip uses the kernel's measurement of the handshake, which a busy gateway does not prolong.
func hasShortRoundTrip(conn *net.TCPConn) (isShort bool) {
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			isShort = err == nil && time.Duration(info.Rtt)*time.Microsecond <= maxRoundTripTime
		})
	}
	return isShort
}
