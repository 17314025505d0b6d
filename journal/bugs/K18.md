# K18: One SELECT exhausts the memory of all stores

Status: fixed

- **Found by:** independent testing of resource limits
- **Symptom:** A join that repeated a value of 512 kB took each store in turn past twice its limit. A look-up of 1,200 rows of 1 MB did that to the gateway.
- **Cause:** Batches, pages and look-ups were bounded by rows. Rows can share one value, which is copied for each when it is encoded.
- **Fix:** Operators that repeat values emit parts of 1 MiB. A page that exceeds a quarter of the store's pool is computed again from a few rows at a time. Look-ups are charged, and shrink when they exceed 16 MiB. `RETURNING` and `COPY` end their batches by size.
- **Cost:** Such a scan does not use segments. With limits of 1,024 MiB (gateway) and 1,280 MiB (stores), the join peaked at 180 and 263 MiB, and the look-up at 578 and 1,264 MiB, in one run each.
- **Test:** `TestJoinThatRepeatsALongValueReturnsItInPages` in `internal/integration/memory`. `TestLookUpOfLongRowsReadsThemInParts` checks only the result, and also passes without the fix.
