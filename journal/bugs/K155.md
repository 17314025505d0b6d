# K155: Old disks from before a move supersede the current replicas

Status: open

- **Found by:** independent testing of the cluster
- **Symptom:** The only meta node and two stores returned on disks from before their regions had moved away, and the third store on an empty one, or was abandoned. The three current replicas saved their rows and were replaced when their stores started.
- **Cause:** The old replicas skip the third store, and since the fix of K126 their new timeline outranks the current descriptor. The routing table that should show them stale is old too.
- **Fix:** None yet. When the two histories meet, the one whose replicas were not skipped should win.
- **Failed attempts:** Not counting a disk as lost while its counter is unverified passed the test. But a power loss of the whole cluster with one lost disk leaves exactly the same disks, and then waited for an operator: `TestSimulation -faults crash-several,disk` failed in 1 of 80 seeds (40). It was undone.
- **Cost:** None.
- **Test:** `TestOldDisksDoNotSupersedeMovedRegion` in `internal/gateway`, marked
