# K1243: Balancing by count saturates a busy small machine

Status: fixed

- **Found by:** a run on 90 machines at 45,000 transfers/s, with 150 such moves in 46 s. Three machines sent 1,200 to 1,300 packets a second instead of 450. The moves were not traced to those machines, and an experiment with larger heaps confounded that run.
- **Cause:** A move costs a one-core machine [a tenth of a second](../shedding.md#the-first-version-made-it-worse). A saturated store took part in one at a time, but the next began at once, and a machine has three stores.
- **Fix:** Among triples, a machine takes part in one move for the balance of counts or sizes at a time while at most half a core is idle. It starts at most one a second, and one in 4 s from 70% busy. Repairs are not paced.
- **Cost:** A busy cluster of small machines fills new stores more slowly if its regions are small.
- **Test:** `TestBalancingByCountPausesBetweenTheMovesOfABusyMachine` in `internal/meta/placement`.
