# K168: The build of a failed gateway leaves a definition that restricts writes

Status: open

- **Found by:** review of the promises against the manual
- **Symptom:** If a gateway dies while it builds an index or constraint in a transaction of its own, the invalid definition stays, and writes that violate it fail. A failed statement should change nothing.
- **Cause:** The definition commits before the build, and only the building gateway removes it after a failure. The catalog does not record whether a build still runs.
- **Fix:** None yet. A fix needs an expiring record of each build, so that another gateway can remove the definition. Until then, drop it, or finish an index with `CREATE INDEX IF NOT EXISTS`.
- **Cost:** None.
- **Test:** `TestBuildOfACrashedGatewayRestrictsNoWrite` in `internal/gateway`, an expected failure
