# K1046: A large DELETE on a nearly full disk ends the stores

Status: open

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** With 95 MiB free, one `DELETE` of 2.5 million rows made two of three stores exit.
- **Cause:** By reading: `needsDiskSpace` exempts deletions of any size.
- **Tried:** Nothing yet. Bulk deletions need a second, lower threshold.
- **Test:** None.
