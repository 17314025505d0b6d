package server

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

// fallbackMemorySize is assumed of a system that does not report its memory.
const fallbackMemorySize = 8 << 30

// FindAvailableMemory returns the bytes of the machine, or the lowest limit of the process's control group and its ancestors.
func FindAvailableMemory() (int64, error) {
	available, err := memlimit.FromSystem()
	if err != nil {
		available = fallbackMemorySize
	}
	for _, findLimit := range []func() (uint64, error){memlimit.FromCgroup, findThrottlingLimit} {
		switch limit, err := findLimit(); {
		case errors.Is(err, memlimit.ErrCgroupsNotSupported), errors.Is(err, memlimit.ErrNoCgroup):
			return int64(available), nil
		case err == nil:
			available = min(available, limit)
		case !errors.Is(err, memlimit.ErrNoLimit):
			return 0, fmt.Errorf("read the memory limit of the control group, which --memory-limit would replace: %w", err)
		}
	}
	return int64(available), nil
}

// findThrottlingLimit returns the lowest memory.high of the process's version 2 control group and its
// ancestors. Above it, the kernel all but stops the process. memlimit reads only memory.max.
func findThrottlingLimit() (uint64, error) {
	process, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	groups, groupsErr := process.Cgroups()
	mounts, mountsErr := process.MountInfo()
	if err := errors.Join(groupsErr, mountsErr); err != nil {
		return 0, err
	}
	lowest := uint64(math.MaxUint64)
	index := slices.IndexFunc(groups, func(group procfs.Cgroup) bool { return group.HierarchyID == 0 })
	for _, mount := range mounts {
		if index < 0 || mount.FSType != "cgroup2" {
			continue
		}
		// The mount may show only a part of the hierarchy, which need not include the group.
		directory, err := filepath.Rel(mount.Root, groups[index].Path)
		for isDone := err != nil || !filepath.IsLocal(directory); !isDone; directory, isDone = filepath.Dir(directory), directory == "." {
			limit, err := readLimitFile(filepath.Join(mount.MountPoint, directory, "memory.high"))
			if err != nil {
				return 0, err
			}
			lowest = min(lowest, limit)
		}
	}
	return lowest, nil
}

// readLimitFile returns math.MaxUint64 for no limit. The file is missing in the root group, and without the memory controller.
func readLimitFile(path string) (uint64, error) {
	content, err := os.ReadFile(path)
	text := strings.TrimSpace(string(content))
	if errors.Is(err, fs.ErrNotExist) || text == "max" {
		return math.MaxUint64, nil
	} else if err != nil {
		return 0, err
	}
	limit, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("parse %s: %w", path, err)
	}
	return limit, nil
}
