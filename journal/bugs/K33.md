# K33: A partial partition stalls clients for over 1.5 s

Status: fixed

- **Found by:** a review of the tests' history
- **Symptom:** The bound in `TestFailover` had been raised from 1.5 s to 3 s. Of about 175 partial partitions, 3 exceeded 1.5 s, and a replay of seed 122 took 3.25 s.
- **Cause:** Traces of all slow calls showed three. A follower that was cut off from its leader held every read for 128 ms, which added up over the reruns of a contended row. A node tried its paths to meta one after another, at 500 ms each. A store asked a peer that it already suspected for outcomes, for 150 ms.
- **Fix:** Such a follower rejects reads after one round of the barrier. The other paths to meta are probed while the first is pending. A store prefers replicas that it does not suspect. The bound is 1.5 s again. In 20 replays of the six worst seeds (80 partitions), the longest wait was 1.42 s. The three were not measured apart.
- **Cost:** A slow path to meta causes a probe of each other meta node.
- **Test:** `TestFailover` in `internal/simulation`, `TestFollowerCutOffFromItsLeaderRejectsReadsAtOnce` in `internal/replication`, `TestFindReachablePath` in `internal/metaclient`
