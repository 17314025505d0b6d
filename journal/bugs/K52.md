# K52: Input is silently stored as another value

Status: fixed

- **Found by:** independent testing of the clients and of input
- **Symptom:** Bytes under `COPY ... ENCODING` and unpaired surrogates in `jsonb` became U+FFFD. `5 1 hour` lost its days, `2024-03-05-14:30:00` its time, `NULL 0.00` its text, and an `EXECUTE` argument its digits. `HH24:MM` read the minutes as the month.
- **Cause:** Each reader accepted what it could not represent: library decoders replace silently, the date parser ignored token boundaries, and `PREPARE` kept type modifiers.
- **Fix:** A byte or an escape without a character is an error that names the line. Date and interval text is cut at PostgreSQL's token boundaries, and each field may occur once. Options keep their text, `PREPARE` drops modifiers, and conflicting template fields raise 22007.
- **Cost:** Text that runs fields together without a separator is now refused. Speed was not measured.
- **Failed attempts:** Patching the single-pass date parser: of 120,000 generated inputs that both accepted, 375 distinct ones had another value than in PostgreSQL, in too many forms. Refusing all that PostgreSQL refuses would have broken readable input such as `Tue 2024-02-27`.
- **Test:** `TestAcceptedDateTimeInputMatchesPostgreSQL` and `TestIrregularInputIsReadWholeOrRefused` in `internal/types`; `TestMatchesPostgres/input_values.sql` in `internal/integration/protocol`
- **Same kind:** A final `\.` without a line ending was dropped from CSV input. It is a value, as in PostgreSQL 15.
