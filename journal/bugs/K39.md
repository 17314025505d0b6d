# K39: The test of a waiting meta group fails

Status: not reproduced on this code

- **Found by:** the tests of the unreleased commit `4dbd9b3`
- **Symptom:** `TestEachErrorOfWaitingMetaGroupNamesAwaitedNode/lost` failed at that commit.
- **Cause:** Not established for that commit.
- **Fix:** The test came with the fix of K3, and passes on this code.
- **Cost:** None.
- **Test:** That test, in `internal/integration`
