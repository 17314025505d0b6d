# K1045: A returning store exceeds its memory limit while it catches up

Status: open

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** After 250 to 600 MB of missed writes in 60 to 200 regions, a store with a limit of 650 MiB took 1,157 to 1,582 MiB.
- **Cause:** By reading: the limit on appends in flight is for each region, and a follower acknowledges whatever it has yet to apply.
- **Tried:** Nothing yet. Each pair of nodes needs one budget, which applied entries return.
- **Test:** None.
