# K361: A lock outlived its bound after a power loss of all nodes

Status: open

- **Found by:** `TestAbandonment`, in 1 of about 570 runs (seed 365163). 124 replays passed.
- **Symptom:** All nodes lost power, and a meta node its disk. The lock of a transaction from before that was still listed about 11 s after the meta group had resumed, the last 5 s of them without clients. P5 allows 5 s. No result was wrong. The check ends there, so it is unknown whether the lock would have gone.
- **Cause:** Unknown. A replica expires no lock that it has had for less than the TTL ([K36](K36.md)), so moves of the primary's region may have renewed its protection.
