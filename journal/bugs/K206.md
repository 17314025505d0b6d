# K206: A single meta node on an old disk forgets drops and drains

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** The rows and regions of a dropped table stayed for ever, and a drained store became active.
- **Cause:** Only meta had the pending drops and the modes of the stores. The catalog deleted its record of a drop as soon as meta had it.
- **Fix:** The catalog keeps a record until the safe point has passed the drop, and then tells meta again. A store keeps its last change of mode on its disk, and repeats it in each heartbeat. The later change wins.
- **Cost:** Two more catalog writes and one more call of meta for each dropped table or index. A new system table, and new fields in the node's identity and in meta's record. A change of mode that the store has not yet received is still forgotten, and so is a drop whose rows were already deleted.
- **Test:** `TestOldMetaDiskCollectsDroppedTable` and `TestOldMetaDiskKeepsModesOfStores` in `internal/integration/recovery`
