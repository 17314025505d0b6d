# K281: A dead store that is decommissioning raises no alert

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** `TesselNodesDown` did not count a silent store that still had replicas to give away.
- **Cause:** The metric took the state of `tessel.nodes`, in which `decommissioning` precedes `down`.
- **Fix:** The metric counts a silent store with replicas as `down`. `tessel.nodes` keeps its state, which `tessel node decommission` follows.
- **Cost:** None.
- **Test:** `TestDeadStoreCountsAsDownWhileItIsDecommissioning` in `internal/integration/operations`
