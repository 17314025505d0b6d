# K123: Regular expressions that 0.1.0 accepted are refused

Status: fixed

- **Found by:** independent testing of upgrades
- **Symptom:** After the fix of K10, a table with `CHECK (email ~ '[a-z0-9-.]+')` or `.{1,500}` accepted no write. No release had this bug.
- **Cause:** The new parser accepted only PostgreSQL's syntax, while 0.1.0 also accepted that of Go's package `regexp`.
- **Fix:** The parser accepts both. Where they give one pattern different meanings, PostgreSQL's holds.
- **Cost:** The comparison with PostgreSQL exempts the generated patterns that only Tessel accepts.
- **Test:** `TestPerlSyntaxMatchesAsInPackageRegexp` in `internal/expr/regex`
