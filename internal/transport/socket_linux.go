package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

func limitRetransmissions(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(retransmissionTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
