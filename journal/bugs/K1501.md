# K1501: A dump with `concat` or `to_char` in a generated column or index does not load into PostgreSQL

Status: open

- **Found by:** a tester, who compared 1,116 generated index expressions with PostgreSQL. Tessel accepts 163 that PostgreSQL refuses.
- **Symptom:** The load fails with 42P17. For a generated column it is `CREATE TABLE` that fails, so the table's rows do not load until the dump is edited. Tessel's own answers are right.
- **Cause:** Tessel refuses only the functions whose results can vary in Tessel: those of the clock, the time zone and the catalog. PostgreSQL also marks as `STABLE` those that depend on its other settings: `concat`, `concat_ws`, `format`, `to_char`, `to_date`, `to_number`, `to_json[b]`, `json[b]_build_*`, `array_to_string`, `convert_to`, `convert_from`, and the casts of dates, timestamps, intervals and arrays to text.
- **Why it is open:** No fix was built. Refusing such definitions would break migrations that work today, and would not help the stored ones. Printing another expression in the dump would need an immutable equivalent in PostgreSQL, which most of these functions lack.
- **Workaround:** Use immutable expressions, such as `||` with `id::text`. Or edit the dump: replace the expression, or wrap it in an `IMMUTABLE` function.
- **Test:** `TestDumpOfStableExpressionLoadsIntoPostgreSQL` in `internal/integration/protocol`, an expected failure.
