# K155: Old disks from before a move supersede the current replicas

Status: partly fixed

- **Found by:** independent testing of the cluster
- **Symptom:** The only meta node and two stores returned on disks from before their regions had moved away, and the third store on an empty one, or was abandoned. The three current replicas saved their rows and were replaced when their stores started.
- **Cause:** The old replicas skip the third store, and since the fix of K126 their new timeline outranks the current descriptor. The routing table that should show them stale is old too.
- **Fix:** A gateway that kept running shows the disks old, and they wait (K176). Otherwise the moved region wins when the two meet. A descriptor records the epoch and the voters at which its timeline began. A replica that has continued from there, with a quorum of other stores, refuses its removal and every snapshot, ignores those voters, and enters a still later timeline. The resumed replicas then save their rows and are replaced, and the gateways read the catalog again.
- **Failed attempts:** Not counting a disk as lost while its counter is unverified passed the test. But a power loss of the whole cluster with one lost disk leaves exactly the same disks, and then waited for an operator: `TestSimulation -faults crash-several,disk` failed in 1 of 80 seeds (40). It was undone.
- **Rejected:** Keeping each resumed region that has taken a write. Busy regions would keep the old history beside idle ones with the current one.
- **Cost:** Writes to the resumed replicas before the meeting end up in `replaced/`. If the lost history has split a region and moved only one part, the other part stays unavailable, since no replica of it is left. A store of the moved region takes no replica of its keys until a majority of the others has started, or it is emptied. A stale replica that learns of its removal in a later timeline waits for the next audit. A descriptor has one more field.
- **Impossible:** Until a store that knows of the move starts, the disks equal those after a power loss with one lost disk, which must resume. So answers in that time lack the later rows. If both histories then have acknowledged writes, to one row for example, no state satisfies both.
- **Not covered:** If only one replica has moved, or the old disks have resumed twice, the resumed region still wins, and the others save their rows. With two moved replicas and an abandoned store that returns, 24 of 370 test runs on 32 processors failed, and none of 255 on two: the resumed catalog won, a range had no route, or the replicas differed. The reason is unknown. That variant is marked as a race.
- **Test:** `TestOldDisksDoNotSupersedeMovedRegion` in `internal/gateway`; `TestOldDisksDoNotSupersedeSingleMovedReplica`, marked
