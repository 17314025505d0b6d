# K252: `COPY` cannot read the `regclass` values that it writes

Status: fixed

- **Found by:** the author of the fix of [K194](K194.md); the binary form while fixing it
- **Symptom:** `COPY FROM` and a parameter declared as `regclass` refused names. In the binary format, a name of four bytes was loaded as another value without an error: `logs` became 1819240307, in 0.1.0 and 0.2.0.
- **Cause:** Their input was parsed without the catalog. `COPY TO` wrote the name in every format, and `COPY FROM` read an object ID.
- **Fix:** Both resolve names as a cast does, also for arrays and `regnamespace`. A binary `COPY` of a table writes object IDs, as PostgreSQL does.
- **Cost:** A program that reads such a column of a binary `COPY table TO` as text must use `COPY (SELECT ...) TO`, whose result keeps the documented type text.
- **Test:** `TestCopyReadsTheRegclassValuesThatItWrites` and `TestProtocolSequencesMatchPostgres` in `internal/integration/protocol`
