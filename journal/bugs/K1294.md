# K1294: A store of a zone that is wholly down cannot be decommissioned

Status: open

- **Found by:** reading. The manual said that a decommission ends the wait of 15 minutes for a lost zone.
- **Symptom:** With fewer than three other zones, the command is refused: "it is the last active store of the zone".
- **Cause:** `checkDecommission` refuses whatever makes replicas share a zone, also for a store that is down and would be repaired in that way later.
- **Tried:** On paper only. The check is part of meta's state machine, so a meta node of 0.5.1 would refuse a command that the others accept, and its versions of nodes and routes would differ from then on. The fix is a field in the command that skips the check for a store that is down, and needs a new cluster version. Ending the wait in the leader's memory alone would show the store as `down`, and be lost with that leader.
- **Workaround:** Add a store in that zone or in a new one first. Otherwise the repair starts after 15 minutes.
- **Test:** `TestStoreOfALostZoneCanBeDecommissioned` in `internal/meta`, an expected failure.
