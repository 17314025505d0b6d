# K1171: Commits stall for 200 to 450 ms now and then on one machine

Status: open

- **Found by:** comparing 0.5.0 with 0.4.0 at 10,000 transfers/s beside dashboards (`scripts/compare-releases small`).
- **Symptom:** In about half of the runs the commit p99 is over 100 ms. Before the fixes of lost data it was 71, 248, 80, 131, 28, 186 and 78 ms, against 78, 28, 48 and 30 for 0.4.0.
  After them it was 133, 454 and 17, against 52, 24 and 29. The scan of 30,000 regions has a p99 of 188, 63 and 169 ms, against 81, 73 and 54 for 0.2.2, perhaps for the same reason.
- **Cause:** Unknown.
- **Tried:** `GOGC=300`, which turns off the collection pacer, and a `backgroundNice` of 0 (271, 249, 334 ms) do not remove it. Moves and splits of hot regions are an untested suspect.
- **Test:** None: it needs an idle machine and the real clock.
