# K361: A lock outlived its bound after a power loss of all nodes

Status: open

- **Found by:** `TestAbandonment`, in 1 of about 570 runs (seed 365163). 124 replays passed.
- **Symptom:** All nodes lost power, and a meta node its disk. The lock of a transaction from before that was still listed about 11 s after the meta group had resumed, the last 5 s of them without clients. P5 allows 5 s. No result was wrong. The check ends there, so it is unknown whether the lock would have gone.
- **Cause:** Unknown, and it has not recurred. About 170 runs of only that fault timed each lock: the longest stayed 4.1 s, and nearly all others under 3.1 s. Of that, 2.5 s are by design, because a restarted replica expires no lock that it has had for less than the TTL ([K36](K36.md)). Moves do not renew that protection ([K184](K184.md)), as was first guessed. A store that restarts later than the others and then takes the leadership does renew it, but in the traced runs all stores started within 200 ms.
- **Test:** `TestAbandonment` in `internal/simulation`. It no longer lets this violation pass, and a failed seed lists its locks. [K40](K40.md) has the number of seeds.
