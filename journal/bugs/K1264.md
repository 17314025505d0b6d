# K1264: The history workload beside the full load slows all commits

Status: open

- **Found by:** the run with power losses on [471 machines](../where-the-time-goes.md#faults-and-overload).
- **Symptom:** Commits were slow from the first second, before any fault: p50 1,624 ms against 198. The mean timestamp took 67 ms against 13, and the mean decision 172 against 52. 1.17 million members were excluded from their batches in 70 s.
- **Cause:** Not traced. The history workload was the only difference then, and its schema changes are the suspect. A run with the schema changes alone would show it.
- **Workaround:** Change schemas outside the peak load.
- **Test:** None. It has not been reproduced on fewer machines.
