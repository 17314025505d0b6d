# K1364: A backup with large statistics cannot be restored

Status: fixed

- **Found by:** independent testing of 0.5.1, in 2 of 2 runs.
- **Symptom:** With 210 MB of statistics and nodes of 512 MiB, `create` took the gateway to 980 MiB, and the restore failed with 53200 after all rows.
- **Cause:** The image of the catalog held the decoded statistics of all tables, and the publication wrote them in one transaction.
- **Fix:** They are no part of the image. A backup writes them into files of 4 MiB. A restore copies them undecoded, in transactions of that size before the publication, and goes on with a notice if the cluster refuses one. Of the log it keeps only the last timestamp of each table, and reads those pieces again. The statistics in the image of an older backup stay encoded, and take the same way.
- **Cost:** An optional field in the manifest. Release 0.5.1 restores a new backup without its statistics. The image of an older backup is still read whole, once.
- **Test:** `TestStatisticsAreSavedAndRestoredInParts` in `internal/integration/backup`.
