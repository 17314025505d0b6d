# K1152: A rerun changes the value that currval has returned

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes. It is one of the three cases of K1060.
- **Symptom:** A transaction with `INSERT` and `SELECT currval` failed with 40001 after an unrelated `ADD COLUMN`.
- **Cause:** A rerun repeated the sequence values only of statements with rows, and only the first 256.
- **Fix:** It repeats them for every statement whose response was sent. They are logged as ranges for each sequence, so a large `INSERT` needs few entries.
- **Remaining:** A statement whose values form more than 256 ranges, because other sessions draw between them, gets new values for the rest. A returned one then still causes 40001.
- **Test:** `TestRerunRepeatsTheValueThatCurrvalHasReturned` in `internal/integration/isolation`.
