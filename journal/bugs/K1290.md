# K1290: A copied catalog shows the tables that a subscription is still copying

Status: fixed

- **Found by:** reading the code for [K149](K149.md).
- **Symptom:** A gateway that had copied the catalog from another answered from a subscription's incomplete table, in place of waiting or failing with 55000. A read of the catalog that takes 200 ms starts such a copy, as in any failover of its region. The gateway kept it until the next change of the catalog.
- **Cause:** The list of incomplete tables was added to the snapshot, but not to the message with the copy.
- **Fix:** The message has it. A copy without it, from an older release, is not used.
- **Cost:** During a rolling upgrade, a new gateway cannot copy from an old one.
- **Test:** `TestCopiedCatalogHidesTheIncompleteTablesOfASubscription` in `internal/integration/recovery`.
