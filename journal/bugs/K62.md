# K62: Sequence calls are reordered or skipped

Status: fixed

- **Found by:** independent testing of schemas
- **Symptom:** `currval` beside `nextval` returned the last row's value in every row. `setval` in `FROM`, and `nextval` in rows that `OFFSET` skips, were not called.
- **Cause:** A projection evaluates one column of a batch after another. Merging projections dropped unused expressions. The select list was evaluated above the limit.
- **Fix:** An operator whose volatile session calls can affect each other passes one row at a time. Projections merge only if all such calls keep their order, unused joins and aggregates with such calls stay, and the calls precede `OFFSET`. `RETURNING` and `ON CONFLICT` count as later operators. The duplicates after `setval` were fixed in the sequences themselves.
- **Cost:** Such statements are not vectorized. Calls of `nextval` on different sequences still are. Speed was not measured.
- **Test:** `TestStatefulCallsKeepTheirNumberAndOrder` in `internal/sql/sqltest`

## Duplicates after setval

- **Symptom:** After `setval` moved a sequence forward, an open transaction got the same values as other connections.
- **Cause:** `setval` started a new counter, while older snapshots drew from the old one.
- **Fix:** A `setval` above every reserved value keeps the counter and raises its lower bound. The gateway first returns the rest of its own block. `nextval` uses the current definition at every isolation level. K140 is what remains.
- **Cost:** One more timestamp for a statement with `nextval` at REPEATABLE READ, and a new field in the stored sequence.
- **Test:** `TestSetvalAppliesToAnOlderSnapshot` and `TestUncommittedSetvalRepeatsNoValue` in `internal/integration/isolation`
