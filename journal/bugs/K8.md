# K8: Templates drop digits and signs

Status: fixed

- **Found by:** independent comparison with PostgreSQL
- **Symptom:** `to_timestamp` lost a digit after a quoted letter, `to_number` a trailing minus, and `to_char` escaped quotes and a final point.
- **Cause:** The templates were interpreted by rules inferred from a few samples.
- **Fix:** The readers and writers follow PostgreSQL's rules for widths, separators, signs and `FX`. Generated templates are compared with PostgreSQL. Patterns that 0.1.0 refused are still refused.
- **Cost:** Input that does not match a number template is now read as PostgreSQL reads it, where 0.1.0 refused it. Speed was not measured.
- **Test:** `TestAgainstPostgreSQL/date_templates` and `/number_templates` in `internal/expr`; `TestMatchesPostgres/input_values.sql` in `internal/integration/protocol`
