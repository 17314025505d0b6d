# K193: Irregular dates that 0.1.0 and PostgreSQL read alike are refused

Status: fixed

- **Found by:** a review of the changelog, then 12 million generated inputs compared among 0.1.0, this code and PostgreSQL
- **Symptom:** `2-Jan-2024Z`, the date `1/2/2024 3:04PM-05:00`, the time `2024-01-02T03:04 Europe/Paris` and the interval `1:02 1.5 years` failed with 22007. No release had that. `Weds03:04` and `P1.2M` had other values than in PostgreSQL.
- **Cause:** The stricter parser refused whole classes of input in which PostgreSQL drops a part.
- **Fix:** It refuses them only if that part matters. Still refused are malformed inputs that the two read differently but with an equal result, such as `2024 1.1` (day 1 of the year) and the time `Jan/31 2024` (20:24 in a zone), and a `Z` directly before a time with a fraction. [K243](K243.md) covers two more. 20,000 generated templates showed no such regression.
- **Cost:** None.
- **Test:** `TestIrregularInputIsReadWholeOrRefused` in `internal/types`
