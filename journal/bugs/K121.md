# K121: Queries on `char(n)` that 0.1.0 answered are refused

Status: fixed

- **Found by:** independent testing of the clients and of upgrades
- **Symptom:** After the fix of K10, `array_agg(DISTINCT coalesce(currency, 'USD'))`, `mode`, `EXCEPT` and recursive queries over such expressions failed with 0A000 or 42804, also in stored views. No release had this bug.
- **Cause:** That fix gave every expression without a declared length a representation that keeps trailing spaces, and refused it in operators that compare datums directly.
- **Fix:** Those operators compare the values without their trailing spaces.
- **Cost:** None.
- **Test:** `padding.sql` in `TestMatchesPostgres`, `internal/integration/protocol`
