//go:build linux && !race

package transport

import (
	"syscall"
	"unsafe"
)

// A socket does not block, so its calls need not tell the scheduler. That would wake the monitor
// thread of an idle process, which then hands the processor to a third thread if the call is slow.

func readDescriptor(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(count), errno
}

func writeDescriptor(descriptor uintptr, data []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(count), errno
}
