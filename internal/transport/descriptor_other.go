//go:build !linux || race

package transport

import (
	"errors"
	"syscall"
)

// The race detector learns from these calls that a write precedes the read of its data.

func readDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Read(int(descriptor), buffer))
}

func writeDescriptor(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return extractErrno(syscall.Write(int(descriptor), data))
}

func extractErrno(count int, err error) (int, syscall.Errno) {
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}
