# K10: Silent differences that the manual listed

Status: fixed

- **Found by:** independent comparison with PostgreSQL
- **Symptom:** Regular expressions chose other groups, expressions over `char(n)` lost their padding, `FX` had no effect, and floats differed in their last digits.
- **Cause:** Package `regexp` prefers matches as Perl does. A `char(n)` datum holds no padding, and only its type had the length. Go's `math` is less accurate than the C library.
- **Fix:** `expr/regex` implements PostgreSQL's choice of matches and groups without backtracking. An expression that mixes lengths has a type whose datums keep their padding. Transcendental functions call the C library. `corr` and the float variances round as PostgreSQL does, `min` and `max` choose the same one of equal values, and `json_agg` puts rows on separate lines. A column or parameter of type `bpchar` without a length has that type too, also in a table of 0.1.0. Its key has no padding and its value has, as for `numeric`. Set operations and aggregates compare values without their padding and return them with it. An earlier attempt refused those operators, which broke working queries (K121).
- **Cost:** Nodes with different C libraries can differ in a last digit. A pattern may have 100,000 parts. In single runs over 100,000 rows, matches with groups and searches in non-ASCII text took 7 to over 13 times as long as in 0.1.0. A `bpchar` key is stored twice, and each comparison of such a column trims it; that was not measured.
- **Test:** `TestAgainstPostgreSQL` in `internal/expr`; `TestMatchesPostgres/padding.sql` in `internal/integration/protocol`; `TestUnconstrainedBpcharKeepsTrailingSpaces` in `internal/sql/sqltest`; `TestBpcharKeyOfFirstReleaseDecodes` in `internal/rowcodec`
