# K124: A regular expression exhausts memory, takes quadratic time or ignores the timeout

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** After the fix of K10, a pattern of 8 million alternatives took over 3 GiB, `^(.*\n|.)*$` took over 10 s on 100 kB, and nested empty groups ran for tens of seconds after a timeout. No release had this bug.
- **Cause:** The parser bounded each branch and not the pattern. The search for the last iteration of a group scanned the rest of the text for each iteration. Only edges that consume a character counted as work.
- **Fix:** The parser counts all parts. One backward scan finds the last iteration. Every visited state and range counts as work, also while the DFA grows.
- **Cost:** A match with groups scans its text once for each part of the pattern. In one run before this fix, 6 groups over 100,000 rows took over 4 s, against 0.3 s in 0.1.0.
- **Test:** `TestParserStopsAtItsLimitOfParts`, `TestRepeatedGroupTakesLinearTime` and `TestEmptyEdgesAndRangesCountAsWork` in `internal/expr/regex`
