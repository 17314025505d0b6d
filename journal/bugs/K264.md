# K264: A `SIMILAR` pattern that ends with its escape character is refused

Status: fixed

- **Found by:** the comparison with PostgreSQL for [K262](K262.md)
- **Symptom:** `substring('1', '1', '1')` failed with 2201B, and returns NULL in PostgreSQL.
- **Cause:** The conversion to a regular expression kept the escape character, as that for `LIKE` must.
- **Fix:** It drops the character, as PostgreSQL does.
- **Cost:** None.
- **Test:** `TestAgainstPostgreSQL/regexps` in `internal/expr`
