# K11: A rerun does not restore currval

Status: fixed

- **Found by:** independent testing of concurrent transactions
- **Symptom:** A row referred to an order that did not exist.
- **Cause:** A rerun kept the results of `currval` that the first attempt had left.
- **Fix:** As in K44: a rerun starts from a copy of the whole state.
- **Cost:** None known.
- **Test:** `TestRerunRestoresCurrval` in `internal/integration/isolation`
