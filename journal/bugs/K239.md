# K239: A paused gateway counts as knowing of no later sync

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** An old disk resumed beside an empty one while the gateway that knew of the lost writes was paused.
- **Cause:** The fix of K176 took a missing answer for a negative one.
- **Fix:** The store asks again until each gateway has answered, has been replaced or has left `tessel.nodes`.
- **Cost:** After a power loss with one lost disk, a gateway that stays down delays those regions by its lease of 30 s. One that is silent for longer counts as lost (K176).
- **Test:** `TestEmptyNodeWithNameOfStoppedStoreLosesNoRows` in `internal/integration/recovery`
