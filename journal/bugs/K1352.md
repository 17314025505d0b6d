# K1352: The feed omits rows that the conversion of a key moves across a row filter

Status: fixed

- **Found by:** independent testing of 0.5.1.
- **Symptom:** `ALTER id TYPE int USING id + 1` under the filter `id % 2 = 0` sends nothing. The subscriber converts the rows that it has, so it keeps those that have left the filter, and lacks those that have entered it.
- **Cause:** The conversion of a key is left to the subscriber ([K1034](K1034.md)), and nothing pairs a row's two keys.
- **Fix:** The row that retires the table's former prefix has each bound conversion, with its time zone and date order. If a filter reads a converted column, the stream repeats the conversions on the former rows, and sends an insert or a delete for each row that crosses. If that needs a value that it cannot repeat, it ends with 55000.
- **Rejected:** A delete for each converted row, and an insert for the selected ones: that also deletes the rows which the subscriber has from another filter. Comparing the counts of selected rows misses this very example. Evaluating the filters in the statement misses a publication that is created later.
- **Cost:** Such a stream reads the table once. Up to 64 KiB for each converted column until the former prefix is collected.
- **Test:** `TestSubscriberLearnsOfRowsThatAConversionMovesAcrossItsFilter` and `TestRandomChangesKeepASubscriberEqual` in `internal/integration/changefeed`.
