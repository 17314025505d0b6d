package storage

// #include <malloc.h>
import "C"

// EmptyBlockCache evicts all blocks, and returns their memory to the operating system.
func (e *Engine) EmptyBlockCache() {
	e.Options.Cache.Reserve(int(e.Options.CacheSize))()
	C.malloc_trim(0)
}
