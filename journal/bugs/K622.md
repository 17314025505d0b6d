# K622: A saturated triple of small machines stops most commits

Status: partly fixed

- **Found by:** the fleet profile of 0.4.0 on 972 machines at 200,000 transfers/s; also beside the history workload, on 90, 270 and 972
- **Symptom:** Three machines went from 50 to 76% busy to 100%, and stayed there for over two minutes, while the median machine was 36% busy. They sent three to seven times the usual packets. Every scan needs them, and their writers took all connections.
- **Cause:** [Reproduced on 90 machines](../saturated-triples.md#the-amplifiers): look-ups of outcomes, hedges and pings multiplied there, at a higher priority than the writes that they waited for. The history workload's exchanges made all stores dial each other.
- **Fix:** Those messages are bounded, and a saturated machine gives its leaders to a partner. No triple collapsed in the later runs on 483 and 471 machines; 972 were not run again. Open: the regions of a triple that really lacks the time do not move away, so its writers still take their clients' connections.
- **Test:** `TestForwardedLookUpsShareCalls`, `TestStoresOfAnOwnerShareTheirAttemptsToDecide` and `TestSaturatedMachineHandsOverItsLeadersTogether` cover the fixes. The open part has none: virtual time has no CPU cost.
