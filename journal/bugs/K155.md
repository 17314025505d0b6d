# K155: Old disks from before a move supersede the current replicas

Status: fixed

- **Found by:** independent testing of the cluster
- **Symptom:** The only meta node and two stores returned on disks from before their regions had moved away, and the third store on an empty one, or was abandoned. The three current replicas saved their rows and were replaced when their stores started.
- **Cause:** The old replicas skip the third store, and since the fix of K126 their new timeline outranks the current descriptor. The routing table that should show them stale is old too.
- **Fix:** A gateway that kept running shows the disks old, and they wait (K176). Otherwise the moved region wins when the two meet. A descriptor records the epoch and the voters at which its timeline began. A replica that has continued from there, with a quorum of other stores, refuses its removal and every snapshot, ignores those voters, and enters a still later timeline. The resumed replicas then save their rows and are replaced, and the gateways read the catalog again.
- **Cause of the race:** With two moved replicas, the third store is a member of both groups. It took a term of the resumed one and passed it on, so both entered the same timeline, with equal epochs. 24 of 370 test runs failed.
- **Second fix:** A replica takes no term of a later timeline before it has compared its descriptor with the sender's. On a lost branch it stops and waits for a snapshot instead. Reports name a timeline that is still starting, and a fork that is to be superseded. A descriptor keeps all its forks, so a second resumption changes nothing. A resumed region is split at the bounds of the moved ones before they supersede it, so its other keys stay available.
- **Also found:** Random orders and delays of the starts failed in 32 of 400 runs before that fix, and then showed three more causes. A moved replica went on ignoring a store that had joined its region anew. The balancer moved a region back to the old stores before it had superseded them. A gateway cached one group's catalog under the other's version.
- **Third fix:** Two races were left, which 2 of 1,200 runs with random starts showed. In one, the balancer moved a replica back to an old store that had just acknowledged the first entry of the new timeline. The other old store completed the resumption, against a single moved replica. Such a store now refuses the snapshot and names the fork, also after its own replica is removed, and the moved region supersedes that first. In the other, the second old store advanced the fork by one timeline, which was the one that the moved region had chosen. Resumptions now use odd timelines, and supersessions even ones.
- **Failed attempts:** Refusing only a sender outside the fork failed in 24 of 40 runs, because the common store can lead the moved region; it now hands over the leadership. Not counting a disk as lost while its counter is unverified passed the test. But a power loss of the whole cluster with one lost disk leaves exactly the same disks, and then waited for an operator: `TestSimulation -faults crash-several,disk` failed in 1 of 80 seeds (40). It was undone. Letting a single moved replica drop the old voters and win passed its test. But it then deletes every write since the resumption, which is K126: both move variants of that test failed in 10 of 10 runs. It was undone too.
- **Rejected:** Keeping each resumed region that has taken a write. Busy regions would keep the old history beside idle ones with the current one.
- **Cost:** Writes to the resumed replicas before the meeting end up in `replaced/`. A store of the moved region takes no replica of its keys until a majority of the others has started, or it is emptied. A stale replica that learns of its removal in a later timeline waits for the next audit. A descriptor grows by about 40 bytes with each resumption. A replica that learns of a new timeline from a peer needs one more tick and call. A moved region waits up to 5 s for the split, and its stores start no move meanwhile. Timelines follow the clock in steps of 2 s instead of 1 s. The response to a snapshot has two more fields; a leader of 0.2.1 ignores them, so its move to such a store fails.
- **Impossible:** Until a store that knows of the move starts, the disks equal those after a power loss with one lost disk, which must resume. So answers in that time lack the later rows. If both histories then have acknowledged writes, to one row for example, no state satisfies both.
- **Not covered:** If only one replica has moved, the resumed region still wins, and that replica saves its rows. If the resumed region has no leader for the split, its unmoved part stays unavailable. That history has the same descriptors as K126, where the resumed region must win. A move back still leaves a single replica if its target knows nothing of the resumption: it is the skipped store, or has restarted since. Both groups can also resume in the same timeline. If the common store drops its replica as merged into the resumed region, and that is superseded before the other moved replicas have seen it, one of them can wait for that store without end; no row is lost. This last case was 1 of 1,400 runs after the third fix, and the others were none. It is older than that fix: its start times fail in most runs with and without it. In both builds, one of those runs also kept exchanging messages without virtual time advancing; the cause is unknown, so the case has no test. A store of 0.2.0 still passes on terms.
- **Final fix:** The old disks wait. After `tessel node abandon`, each store that has not reported is refused with its data intact, so the histories never meet; see [the rule](../abandonment.md). All of the above is deleted.
- **Test:** `TestOldDisksDoNotSupersedeMovedRegion` and `TestStoreThatHasNotReportedCannotRejoin` in `internal/integration/isolation`
