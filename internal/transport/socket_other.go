//go:build !linux

package transport

import "syscall"

// limitRetransmissions does nothing: only Linux has the option.
func limitRetransmissions(string, string, syscall.RawConn) error { return nil }
