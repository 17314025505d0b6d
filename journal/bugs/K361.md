# K361: A lock outlives its bound while stores that have just started lead its region

Status: open

- **Found by:** `TestAbandonment`, in 1 of about 570 runs (seed 365163). 124 replays passed.
- **Symptom:** All nodes lost power, and a meta node its disk. The lock of a transaction from before that was still listed about 11 s after the meta group had resumed, the last 5 s of them without clients. P5 allows 5 s. No result was wrong. The check ends there, so it is unknown whether the lock would have gone.
- **Cause:** A store that has just started expires no lock for 2.5 s ([K36](K36.md)), and each further one that takes the leadership of the primary's region renews that. The test shows this, but nothing proves that it caused the run above, which has not recurred. In about 170 runs of only that fault the longest lock stayed 4.1 s, and in 160 more without clients 3.2 s. Moves do not renew the protection ([K184](K184.md)), as was first guessed.
- **Fix:** None. The new leader cannot tell whether its predecessor has served for long enough that a live writer would have extended the lock. That would have to be in the log.
- **Test:** `TestAbandonedLockExpiresWhileRestartedStoresLead` in `internal/integration/isolation`; `TestAbandonment` in `internal/simulation`, which lists the locks of a failed seed.
