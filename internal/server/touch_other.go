//go:build !amd64

package server

// touchAddress leaves the page fault to the first use of the address.
func touchAddress(uintptr) {}
