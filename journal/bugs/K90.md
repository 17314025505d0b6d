# K90: Column numbers count the hidden key

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** After `ADD COLUMN` on a table without a primary key, `ordinal_position` and `attnum` skipped a number.
- **Cause:** They were the column IDs, one of which the hidden key takes.
- **Fix:** `Table.GetAttributeNumber` leaves it out, for all catalogs and for RowDescription.
- **Cost:** None.
- **Test:** `TestAttributeNumbersOmitHiddenKey` in `internal/integration/ddl`

## RowDescription has no table or column number

- **Symptom:** Both were 0, so JDBC's result metadata was wrong.
- **Cause:** The planner did not record where a result column came from.
- **Fix:** It records that for the columns of tables and views, also through subqueries and grouping.
- **Cost:** None known.
- **Test:** `TestRowDescriptionNamesTheOriginOfEachColumn` in `internal/integration/protocol`
