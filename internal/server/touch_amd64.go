package server

// touchAddress makes the page of a writable address resident. It writes a byte atomically without changing
// it, so other threads may use that byte. Go code cannot do this: a pointer to free heap memory is invalid.
// MADV_POPULATE_WRITE would hold the process's mmap lock during the page fault.
func touchAddress(address uintptr)
