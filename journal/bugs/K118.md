# K118: A store on an old disk skips a voter whose address another store took

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** After a power loss, one store returned on an old disk and a lagging one at the address of the third. The regions resumed without acknowledged rows.
- **Cause:** Any node at a store's address counted as proof that the store's disk was lost. Meta nodes counted one member at two addresses as two nodes.
- **Fix:** Only a store that first joins with that address, the same name and an empty disk declares the disk lost. The check of meta's state counts the other replaced stores too. Meta nodes count distinct peers.
- **Cost:** If an empty store has another name than the lost one, a region whose second replica has no proof waits for `tessel node abandon`. Not covered: a new, empty node with the address and name of a stopped one (any name, for a meta node) cannot be told from its replacement (K176).
- **Final fix:** No node at an address ends a wait; see [the rule](../abandonment.md).
- **Test:** `TestOldStoreDiskWaitsForVoterWhoseAddressWasTaken` in `internal/integration/recovery`
