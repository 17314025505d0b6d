# K1064: The console misses the slowest statement, and cuts off texts

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** "Highest p99" missed the slowest statement if a gateway had over 100 texts. Holders and statements were cut off at most window widths, and only a mouse showed the rest. `n=n-5` showed as `n=n?`.
- **Cause:** A gateway reported only its first 100 texts by total time, and counted no new text once it had 1,000. The full text of a cell was a tooltip. Every minus before a literal counted as its sign.
- **Fix:** A gateway reports the first 100 in each of the console's four orders. A full table merges the other texts into one row, and keeps the slowest of each 10 s. Holders and keys wrap, a button unfolds the statements, and each panel takes the focus. A minus after a word or an operand stays.
- **Cost:** An answer has up to 400 texts instead of 200. With over 1,000 texts in a minute, a new text takes 15 µs to record, merges included.
- **Test:** `TestSummaryHasTheSlowestAndTheMostFrequentStatement` and `TestSummaryHasTheSlowestStatementAfterSlowerOnesExpire` in `internal/sql/activity`, and `TestNormalize` in `internal/sql/parser`.
  The layout has no automated test. It was checked in Chromium with only the keyboard, at 400 and 1,280 px, over HTTP and HTTPS, on a cluster with 1,620 texts and the two locks of [K1063](K1063.md).
