# K1352: The feed omits rows that the conversion of a key moves across a row filter

Status: open

- **Found by:** independent testing of 0.5.1.
- **Symptom:** `ALTER id TYPE int USING id + 1` under the filter `id % 2 = 0` sends nothing. The subscriber converts the rows that it has, so it keeps those that have left the filter, and lacks those that have entered it.
- **Cause:** The conversion of a key is left to the subscriber ([K1034](K1034.md)), and nothing pairs a row's two keys.
- **Considered, not built:** A delete for each converted row, and an insert for the selected ones: that also deletes the rows which the subscriber has from another filter. Comparing the counts of selected rows misses this very example. An exact stop needs the statement to evaluate each filter on both forms of each row, also the filter of a publication that is created later.
- **Workaround:** Copy the table again after such a conversion.
- **Test:** `TestSubscriberLearnsOfRowsThatAConversionMovesAcrossItsFilter` in `internal/integration/changefeed`, an expected failure.
