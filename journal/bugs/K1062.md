# K1062: DISCARD ALL fails in a read-only session, and EXPLAIN of LIKE is not UTF-8

Status: fixed

- **Found by:** independent testing of 0.4.0
- **Symptom:** After a temporary table and a read-only, serializable or past default, `DISCARD ALL` failed and reset nothing. `EXPLAIN` of `LIKE 'ab%'` on a key printed the byte 0xff.
- **Cause:** The drop of the temporary schema was checked against the settings that the statement discards. The upper bound of a prefix was printed like any text.
- **Fix:** The drop runs with the reset settings and the default transaction modes. The bound is printed as `E'ab\xff'`.
- **Cost:** None.
- **Test:** `TestDiscardAllDropsTemporaryTablesInEveryMode` and `TestExplainEscapesTheBoundOfAPattern` in `internal/integration/protocol`.
