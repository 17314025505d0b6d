# K1363: A continuous backup that is behind on catalog changes exhausts every gateway

Status: fixed

- **Found by:** independent testing of 0.5.1, in 2 of 2 runs.
- **Symptom:** After 200 MB of versions of statistics within one piece, each gateway of 512 MiB that claimed the backup passed 1,024 MiB. With 300 MB, the response exceeded the limit of a message.
- **Cause:** The changes of the catalog came in one response, and became one JSON value. [K1043](K1043.md) had paged only rows.
- **Fix:** The stores write them into files like rows, and the piece lists those. Release 0.5.1 skips the files of statistics, which changes no result. Up to 4 MiB of other changes are read back into the piece. With more, the piece has format version 5, which 0.5.1 refuses. A restore reads the files one at a time.
- **Rejected:** Ending the piece where the changes pass some MiB: it reads the rest again for each piece, and one transaction has no such bound. Leaving statistics out of the log: definitions and roles take the same path.
- **Cost:** One more request for each piece. A gateway of 0.5.1 cannot restore across a piece of version 5.
- **Test:** `TestBacklogOfCatalogChangesIsSplitIntoFiles` in `internal/integration/backup`, which also checks the version of each piece.
  On real processes, 0.5.1 refused such a backup of 0.5.2 with 0A000 and restored nothing, and 0.5.2 restored it.
