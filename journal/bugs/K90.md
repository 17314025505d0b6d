# K90: Column numbers count the hidden key

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** After `ADD COLUMN` on a table without a primary key, `ordinal_position` and `attnum` skipped a number.
- **Cause:** They were the column IDs, one of which the hidden key takes.
- **Fix:** `Table.GetAttributeNumber` leaves it out, for all catalogs and for RowDescription.
- **Cost:** None.
- **Test:** `TestAttributeNumbersOmitHiddenKey` in `internal/gateway`
