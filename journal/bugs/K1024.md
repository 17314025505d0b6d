# K1024: COPY strips U+FEFF from a value, and loads nothing from a UTF-16 file

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A first value that starts with U+FEFF lost that character in a subscription, and in the restore of a dump. `\copy` of a UTF-16 file with `HEADER` answered `COPY 0`.
- **Cause:** The reader skipped a byte order mark in every format. It did not validate the header line, and psql cuts each line at its first NUL, so only three bytes of such a file arrive.
- **Fix:** In the format of dumps and subscriptions (text, tabs, no header), a string in the first column keeps U+FEFF, as in PostgreSQL, and a warning names it. All other input skips the mark, and `COPY TO` quotes such a value in CSV. The mark of another encoding, an invalid header, and data that ends within a short header line are errors.
- **Rejected:** A flag for the subscription's session, which was the first attempt: it left `pg_dump | psql` wrong. Decoding UTF-16: psql never sends the bytes.
- **Cost:** A tab-separated file with a byte order mark, no header and a string first needs `FORMAT csv` now.
- **Test:** `TestLeadingMarkCharacterSurvivesARoundTrip` and `TestHeaderInAnotherEncodingIsRefused` in `internal/sql/session/copyformat`.
