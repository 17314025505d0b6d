# K284: DROP TABLE binds every default for each dropped sequence

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** Among about 2,000 tables with a serial column, dropping 50 took over 5 s.
- **Cause:** The search for dependent defaults, checks and views ran once for each sequence.
- **Fix:** One search covers all sequences of the statement.
- **Cost:** None. A statement that drops a sequence still binds each definition once.
- **Test:** `TestDropBindsEachDefaultOnce` in `internal/integration/ddl`
