package malloc

// #include <malloc.h>
import "C"

// thresholdBytes is the size from which malloc maps a block separately, and the free space that an arena may keep at its end.
const thresholdBytes = 1 << 20

// FixThresholds stops glibc from raising its thresholds after it frees a large block. The arena of each
// thread that has parsed a long statement would keep up to 64 MiB at its end, which malloc_trim does not release.
func FixThresholds() {
	C.mallopt(C.M_MMAP_THRESHOLD, thresholdBytes)
	C.mallopt(C.M_TRIM_THRESHOLD, thresholdBytes)
}

// ReleaseFreeMemory returns the free pages within malloc's arenas to the kernel.
func ReleaseFreeMemory() { C.malloc_trim(0) }
