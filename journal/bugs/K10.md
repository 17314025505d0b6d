# K10: Silent differences that the manual listed

Status: partly fixed

- **Found by:** independent comparison with PostgreSQL
- **Symptom:** Regular expressions chose other groups, expressions over `char(n)` lost their padding, `FX` had no effect, and floats differed in their last digits.
- **Cause:** Package `regexp` prefers matches as Perl does. A `char(n)` datum holds no padding, and only its type had the length. Go's `math` is less accurate than the C library.
- **Fix:** `expr/regex` implements PostgreSQL's choice of matches and groups without backtracking. An expression that mixes lengths has a type whose datums keep their padding. Transcendental functions call the C library. `corr` and the float variances round as PostgreSQL does, `min` and `max` choose the same one of equal values, and `json_agg` puts rows on separate lines. Still open: a column or parameter of type `bpchar` without a length drops trailing spaces.
- **Cost:** Syntax that only RE2 has, such as `\pL`, is refused as in PostgreSQL. Nodes with different C libraries can differ in a last digit. Over mixed lengths of `char(n)`, `INTERSECT`, `EXCEPT`, `mode` and `array_agg(DISTINCT ...)` raise 0A000. Speed was not measured.
- **Test:** `TestAgainstPostgreSQL` in `internal/expr`; `TestMatchesPostgres/padding.sql` and the expected failure `TestUnconstrainedBpcharKeepsTrailingSpaces` in `internal/gateway`
