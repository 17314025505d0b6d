package server

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxHugePageBytes bounds the part of the heap that gets huge pages. Go keeps 1 MiB of metadata for each GiB.
const maxHugePageBytes = 12 << 30

// adviseHugePages asks for transparent huge pages in the next sizeBytes of the Go heap. A node touches
// thousands of replicas and segments once each, and with small pages each touch also misses the TLB.
//
// Go gives no such advice itself, and many kernels wait for it. So the heap grows once, without
// touching its pages, and keeps that address range and its advice for later allocations.
// The caller then runs a collection, which frees the range.
func adviseHugePages(sizeBytes int64) (addressRange, error) {
	reserved := make([]byte, min(sizeBytes, maxHugePageBytes))
	pageOffset := -int(uintptr(unsafe.Pointer(&reserved[0]))) & (unix.Getpagesize() - 1)
	advised := addressRange{start: uintptr(unsafe.Pointer(&reserved[0])), sizeBytes: int64(len(reserved))}
	return advised, unix.Madvise(reserved[pageOffset:], unix.MADV_HUGEPAGE)
}
