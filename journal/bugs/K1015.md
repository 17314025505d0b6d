# K1015: An INSERT within WITH ignores the source snapshot, and its target gets the snapshot's types

Status: fixed

- **Found by:** independent testing of 0.4.0
- **Symptom:** With `tessel.source_snapshot` or `tessel.source_timestamp`, `WITH undone AS (INSERT ... SELECT ... RETURNING 1) SELECT count(*) FROM undone` copied the present rows and committed, so it undid nothing. An `INSERT` alone bound its target's checks and defaults with the snapshot's types: a row that violated a check on a recreated domain committed, and a default with a new label failed.
- **Cause:** The session looked only at the outermost statement. It planned the whole `INSERT` in the old catalog, and replaced only the look-up of the target's name.
- **Fix:** The planner takes both catalogs (`PlanWithSource`), and switches to the present for the target, its defaults and checks, `ON CONFLICT` and `RETURNING`. In a data-modifying `WITH`, each part reads what it would read alone, and a `SELECT` item that an `INSERT` reads is a part of its query. Each relation of a plan records its catalog, which decides the privileges that it needs.
- **Also fixed:** A source with its target's name was missing from the plan's relations, which decide whether a view needs a barrier. Reading a sequence that only the snapshot has now gives 42P01.
- **Rejected:** Refusing every nested `INSERT` with 0A000, as both reports proposed: counting the undone rows is an ordinary use. Letting the whole statement read the past: an `UPDATE` in it would then write over rows that it has not seen.
- **Cost:** None outside these statements. `WITH ... (INSERT) INSERT`, which was refused, now runs.
- **Test:** `TestInsertWithinWithReadsTheSource` and `TestTargetOfAnInsertFromASourceHasThePresentTypes` in `internal/integration/isolation`.
