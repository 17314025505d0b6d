# L7: A range stays unavailable after an abandonment

Status: open

- **Found by:** the simulation, and again by independent testing of 0.5.1 on 18 stores.
- **Symptom:** One store was down for some seconds while tables were created, and its two partners were then lost. Their ranges stayed unavailable after `tessel node abandon`.
- **Cause:** The last replica predates a split and a move, so no store has a replica of the present region.
- **Tried:** Nothing new. [Abandonment](../abandonment.md) has the reason why older replicas are not used.
- **Test:** `TestAbandonmentWithLoss` in `internal/simulation` tolerates it. There is no expected failure.
