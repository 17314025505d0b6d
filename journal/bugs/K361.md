# K361: A lock outlives its bound while stores that have just started lead its region

Status: fixed

- **Found by:** `TestAbandonment`, in 1 of about 570 runs (seed 365163). 124 replays passed.
- **Symptom:** All nodes lost power, and a meta node its disk. The lock of a transaction from before that was still listed about 11 s after the meta group had resumed, the last 5 s of them without clients. P5 allows 5 s. No result was wrong.
- **Cause:** A store that had just started expired no lock for 2.5 s ([K36](K36.md)), and each further one that took the leadership of the primary's region renewed that. The test shows this, but nothing proves that it caused the run above, which has not recurred.
- **Fix:** The grace period is in the log. A leader that has had an expired lock for less than 2.5 s proposes an ordinary extension in place of the rollback, with all logical bits of the new expiry set. No leader extends such an expiry again, and a live writer's next extension replaces it. The period is the rest of those 2.5 s, but at most 1.25 s plus the time since the expiry, so a writer has the full time after an outage. This also replaces the rule for snapshots of [K184](K184.md). No format changes: to 0.5.1 the entry is an extension like any other.
- **Result:** On real processes, with one store after another restarted and given the leadership, a lock stayed for 3.9 and 4.0 s. With 0.5.1 it was still there after 15 s.
- **Rejected:** A period that ignored how long the replica had had the lock also delayed ordinary expiries by 1.25 s, because a gateway computes the expiry before the prewrite arrives. A fixed period of 2.5 s exceeds the bound if a restarted store leads at the expiry. The gateways' report of row locks could list their commits, but it waits only 0.5 s for a silent one. A new field in the lock would need a cluster version.
- **Cost:** One log entry for such a lock. A live writer gets 40001 if a second outage begins before its first extension or notice after the first one, and no leader has heard from it when the grace period has ended.
- **Test:** `TestAbandonedLockExpiresWhileRestartedStoresLead` in `internal/integration/isolation`; `TestLiveWriterKeepsItsLocksThroughARestartOfAllStores` in `internal/store` for the other side.
