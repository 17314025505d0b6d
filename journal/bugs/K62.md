# K62: Sequence calls are reordered or skipped

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** `currval` beside `nextval` returned the last row's value in every row. `setval` in `FROM`, and `nextval` in rows that `OFFSET` skips, were not called.
- **Cause:** A projection evaluates one column of a batch after another. Merging projections dropped unused expressions. The select list was evaluated above the limit.
- **Fix:** An operator whose volatile session calls can affect each other passes one row at a time. Projections merge only if all such calls keep their order, unused joins and aggregates with such calls stay, and the calls precede `OFFSET`. `RETURNING` and `ON CONFLICT` count as later operators. The duplicates after `setval` were fixed in the sequences themselves.
- **Cost:** Such statements are not vectorized. Calls of `nextval` on different sequences still are. Speed was not measured.
- **Test:** `TestStatefulCallsKeepTheirNumberAndOrder` in `internal/sql/sqltest`
