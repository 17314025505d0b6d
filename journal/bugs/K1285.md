# K1285: A transaction that writes to two overloaded stores can wait for credits without end

Status: fixed

- **Found by:** reading, while [credits were extended](../credit-lanes.md) to large commits
- **Symptom:** In the model, it moved from one store's queue to the other's at each answer.
- **Cause:** It needed room at both in the same tick, and the writers of one store took all room at once.
- **Fix:** After one such move it may overdraw the other windows, unless their latest grant has done so.
- **Cost:** A window can be exceeded by one more grant.
- **Test:** `TestMemberOfTwoOverloadedStoresIsNotStarved` in `internal/txn/batch`
