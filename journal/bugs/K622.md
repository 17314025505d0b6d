# K622: A saturated triple of small machines stops most commits

Status: partly fixed

- **Found by:** the fleet profile of 0.4.0 on 972 machines at 200,000 transfers/s; also beside the history workload, on 90, 270 and 972
- **Symptom:** Three machines went from 50 to 76% busy to 100%, and stayed there for over two minutes, while the median machine was 36% busy. They sent three to seven times the usual packets. Every scan needs them, and their writers took all connections.
- **Cause:** [Reproduced on 90 machines](../saturated-triples.md#the-amplifiers): look-ups of outcomes, hedges and pings multiplied there, at a higher priority than the writes that they waited for. The history workload's exchanges made all stores dial each other.
- **Fix:** Those messages are bounded, and a saturated machine gives its leaders to a partner. No triple collapsed in the later runs on 483 and 471 machines; 972 were not run again. The hot regions of a triple that lacks the time [now move away](../shedding.md) within seconds. Open: cold regions follow only at one in 4 s, because a move costs what such a region does in a minute.
- **Tried:** One cold move a second, in the model. A triple that became 2.5 times as slow left saturation after about 2 minutes instead of 3, and was busier for the first 25 s. Not kept, because [frequent moves collapsed real machines](../shedding.md#the-first-version-made-it-worse).
- **Test:** `TestTripleWithoutHotRegionsLeavesSaturationWithinSeconds` in `internal/meta/placement` is an expected failure. `TestForwardedLookUpsShareCalls`, `TestStoresOfAnOwnerShareTheirAttemptsToDecide` and `TestSaturatedMachineHandsOverItsLeadersTogether` cover the fixes, and `TestSlowTriplesShedRegionsUntilNoneIsSaturated` the moves, on a model of the machines' costs.
