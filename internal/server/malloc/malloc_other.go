//go:build !linux

package malloc

// FixThresholds does nothing, because only glibc has the thresholds.
func FixThresholds() {}

// ReleaseFreeMemory does nothing, because only glibc has malloc_trim.
func ReleaseFreeMemory() {}

// UseHugePages does nothing, because only Linux has transparent huge pages.
func UseHugePages() {}
