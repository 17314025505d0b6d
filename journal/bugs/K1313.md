# K1313: A new enum label takes the rows of a lost one

Status: fixed

- **Found by:** reading, as a lead of the independent testing of 0.5.0. Reproduced on virtual time.
- **Symptom:** The catalog had lost `ADD VALUE 'refunded'`. `ADD VALUE 'disputed'` before the acceptance gave those rows the new label, and the acceptance then passed.
- **Cause:** A row stores the index of its label, and the repetition of the lost statement looked like any other `ADD VALUE`.
- **Fix:** `ADD VALUE` reads the tables of that enum that are not yet accepted, and fails with 55000 if a row has an index beyond the labels. The operator names each such label with `RENAME VALUE '#N'`, which no migration does by accident.
- **Rejected:** Placeholder labels before the new one: the rows would be accepted with a label that nobody has written.
- **Cost:** One scan of each such table for each `ADD VALUE`, only between a loss of the catalog and the acceptance.
- **Test:** `TestNewLabelTakesNoRowOfALostOne` in `internal/integration/recovery`.
