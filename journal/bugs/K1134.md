# K1134: With `copy_data = false`, a slot that is replaced before the first start is not noticed

Status: fixed

- **Found by:** independent testing.
- **Symptom:** After `CREATE SUBSCRIPTION ... WITH (copy_data = false, enabled = false)`, a commit and a new slot of the same name, the row was missing in the state `streaming`.
- **Cause:** The slot's position was compared only with an applied LSN, and there was none yet.
- **Fix:** With [K1027](K1027.md): `CREATE SUBSCRIPTION` stores the slot's first LSN.
- **Cost:** None.
- **Test:** `TestSlotThatIsReplacedBeforeTheFirstStartStops` in `internal/integration/subscription`.
