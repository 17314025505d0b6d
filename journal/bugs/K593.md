# K593: The feed omits a transaction's changes of a partition that it also drops

Status: fixed, before any release had it

- **Found by:** a test with real processes and PostgreSQL 15
- **Symptom:** A transaction moved a row out of a partition and dropped or detached that. The subscriber got the insert without the delete, and had the row twice.
- **Cause:** The window of a catalog change read only the tables that were published after it.
- **Fix:** It also reads the changes of the tables that the commit drops or detaches, under their previous definitions.
- **Cost:** Versions do not tell the order of statements, so a write of a detached partition in the same transaction is sent too.
- **Test:** `TestCommitThatRemovesAPartitionKeepsItsChanges` in `internal/integration/changefeed`.
