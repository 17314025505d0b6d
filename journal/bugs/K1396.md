# K1396: A restart of an idle publisher stops an archive after a purge and `REFRESH`

Status: open

- **Found by:** independent testing of 0.5.2 on real processes, with PostgreSQL at the other end.
- **Symptom:** The publication omits deletes or truncations, and the publisher has removed rows. It restarts with its slot before the last copy or `REFRESH`, and has no later transaction. The subscription stops, and the table is unreadable.
- **Cause:** The log cannot tell that restart from a restored disk ([K1027](K1027.md)), so the rows must be equal.
- **Tried:** The comparison of [K1393](K1393.md) would pass, but also for the rows of transactions that a restored disk has lost. It was not used, because that trades a stop for wrong rows.
- **Workaround:** `REFRESH PUBLICATION WITH (copy_data = false)`.
- **Test:** `TestRestartOfThePublisherDoesNotStopAnArchive` in `internal/integration/subscription`, an expected failure.
