package pgwire

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosedByPeer reports whether the end of the connection has arrived, also behind unread input.
func isClosedByPeer(socket net.Conn) (isClosed bool) {
	descriptorOwner, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	if raw, err := descriptorOwner.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a socket that this process has closed.
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
			for err = unix.EINTR; err == unix.EINTR; { //nolint:errorlint // A system call returns its errno unwrapped.
				_, err = unix.Poll(polled, 0)
			}
			isClosed = polled[0].Revents != 0
		})
	}
	return isClosed
}
