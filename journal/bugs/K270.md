# K270: A wide row or the text of an array exhausts a node

Status: fixed

- **Found by:** independent testing of the limits
- **Symptom:** One value of 2 MB in 1,500 columns, an array of `char(1000000)` or of `1e-16000`, or a percentile array took a node of a cluster with a limit of 1 GiB above 2.5 GiB. The wide row also ended stores below `UNION` or `WITH`, and a gateway in an `INSERT`.
- **Cause:** Budgets counted stored bytes. Columns share one value, and padding and zeros are not stored. The results of percentiles and of window aggregates, the digits of numeric sums, and nested groups of a regular expression were not counted at all.
- **Fix:** Each is charged or checked before it is built, or as it grows: result rows in `encodeInParts`, calls in `Call.apply`, intermediate rows in `emitInParts`, written rows in `checkRow`, the copies of many aggregates between their calls. An `INSERT` stops listing its keys at one that is too long. Error details and `EXPLAIN` print `...` for a value that would grow by over 16 MiB.
- **Cost:** Such a statement fails with 53200 where it used to exceed the budget, and a row above 1 GiB with 54000. A `numeric` aggregate with long digits may spill earlier.
- **Test:** `TestValuesThatAreLongerThanTheirStorageAreCharged` and `TestOneLongValueIsNotCopiedForEachOfItsUses` in `internal/integration/memory`
