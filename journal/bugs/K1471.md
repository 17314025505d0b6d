# K1471: Equally slow disks cause elections without end

Status: fixed

- **Found by:** the control of a test for [K34](K34.md), which had slow disks and no other fault.
- **Symptom:** With syncs of 350 or 450 ms on all three stores, single commits took up to 20 s, on virtual time. Real processes of 0.5.2 took up to 10.7 s, and changed their leader.
- **Cause:** A leader yields if its sync is over 500 ms old and those of a majority are not. Now and then, a sync takes twice its usual time. That happens to each node at another moment, so each leader in turn was the only slow one, and its election took longer than that sync.
- **Fix:** The leader stays if the last completed syncs of all live voters took at least 250 ms and 40% of its own. Heartbeats have an optional field for that duration, and an older node counts as fast. The first version was too broad ([K1474](K1474.md)). The table is from that one; ten runs of the final one gave the same ranges, and at most one election.

| Sync, ms | Slowest commit of 15 s in five runs, s: before; after | Elections: before; after |
| --- | --- | --- |
| 250 | 1.5 to 2.0; 1.5 to 2.0 | 0; 0 |
| 350 | 2.8 to 17.5; 2.8 to 3.2 | 2 to 25; 0 |
| 450 | 3.2 to 19.6; 3.6 to 4.1 | 4 to 26; 0 |

- **Rejected:** Remembering for some seconds that a peer was slow needs no field. But a peer that has just recovered would then delay the failover of the next stalled disk. Keeping the flag itself set would also end the read barriers of its node at once.
- **Cost:** If all voters' syncs take 250 ms, a leader whose disk then stalls is replaced after 2 s instead of 0.5 s.
- **Test:** `TestEquallySlowDisksChangeNoLeader` in `internal/replication`.
