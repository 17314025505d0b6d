# K10: Silent differences that the manual listed

Status: partly fixed

- **Found by:** independent comparison with PostgreSQL
- **Symptom:** Regular expressions chose other groups, expressions over `char(n)` lost their padding, `FX` had no effect, and floats differed in their last digits.
- **Cause:** Package `regexp` prefers matches as Perl does. A `char(n)` datum holds no padding, and only its type had the length. Go's `math` is less accurate than the C library.
- **Fix:** `expr/regex` implements PostgreSQL's choice of matches and groups without backtracking. An expression that mixes lengths has a type whose datums keep their padding. Transcendental functions call the C library. `corr` and the float variances round as PostgreSQL does, `min` and `max` choose the same one of equal values, and `json_agg` puts rows on separate lines. Still open: a column or parameter of type `bpchar` without a length drops trailing spaces, as do the operators of K121. Keys and those operators compare datums directly, so they would need a second representation of each value. Refusing the operators broke working queries.
- **Cost:** Nodes with different C libraries can differ in a last digit. A pattern may have 100,000 parts. In single runs over 100,000 rows, matches with groups and searches in non-ASCII text took 7 to over 13 times as long as in 0.1.0.
- **Test:** `TestAgainstPostgreSQL` in `internal/expr`; `TestMatchesPostgres/padding.sql` and the expected failure `TestUnconstrainedBpcharKeepsTrailingSpaces` in `internal/gateway`
