# K1470: An open transaction stays charged for the buffers of its last import

Status: fixed

- **Found by:** the work on [K1287](K1287.md).
- **Symptom:** A few idle transactions that had each finished a small import filled a gateway's pool, and other large statements failed with 53200.
- **Cause:** A transaction's charge was updated only after a row, and no row follows the end of a staging.
- **Fix:** The end of a staging reduces the charge to that of the write buffer.
- **Test:** `TestFinishedImportsReturnTheirMemory` in `internal/integration/memory`.
