# K23: A nested control group's memory limit is missed

Status: fixed

- **Found by:** independent testing of resource limits
- **Symptom:** Under systemd's `MemoryMax`, the default `--memory-limit` was half of the machine.
- **Cause:** Only `/sys/fs/cgroup/memory.max` was read, which is the root group's.
- **Fix:** `automemlimit` finds the lowest limit of the process's group and its ancestors. `tessel cluster start` uses it too.
- **Cost:** One more dependency.
- **Test:** `TestAvailableMemoryFollowsNestedControlGroups` in `internal/server`, on files that imitate version 2 control groups. It needs the privilege to change its root directory. The fix was not run under a real nested limit.
