# K1035: A row filter's dates ignore DateStyle

Status: fixed

- **Found by:** independent testing, with PostgreSQL 15 as the subscriber
- **Symptom:** With `DateStyle = DMY`, the filter `booked_on >= '01/12/2024'` selected from the 12th of January. A `timestamptz` without an offset was refused as not immutable.
- **Cause:** The publication stored the filter's text as typed, and each reader bound it with the default settings.
- **Fix:** The filter passes through `planner.NormalizeTable` as an index's predicate, which replaces such literals with their values. Filters of 0.4.0 are read as before, month first: the catalog does not have the settings of their sessions.
- **Cost:** None.
- **Test:** `TestRowFilterKeepsTheMeaningOfItsLiterals` in `internal/integration/changefeed`.
