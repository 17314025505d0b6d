# K43: A damaged manifest or a missing write-ahead log goes unnoticed

Status: fixed

- **Found by:** independent testing with disk faults
- **Symptom:** After one flipped bit in Pebble's MANIFEST, or with one write-ahead log missing or empty, a store started, answered without acknowledged rows, and as leader let an `UPDATE` overwrite a deposit. Meta nodes use the same engine.
- **Cause:** Pebble takes an invalid manifest record for a torn tail, and replays the logs that it finds without looking for a gap. The newest log had the current disk counter and applied indexes, so no other check saw the loss.
- **Fix:** After each sync of the manifest, and at a log's first sync and its close, the length and CRC-32C of the synced bytes go into the name of an empty marker file. The engine verifies the markers under the directory's lock, before Pebble changes anything, and refuses to open on a difference. A marker never covers unsynced bytes, so a torn tail opens normally. The added directory sync also makes a new manifest durable before Pebble points to it.
- **Cost:** One directory sync for each manifest write and each reused or deleted log, a CRC of each log write, and one more read of the logs at a start. None was measured. Damage to a log that is only kept for reuse is refused too. Files last written by 0.1.0 have no markers, so damage from before the upgrade is not detected.
- **Failed attempts:** None was built. Checking that sequence numbers are contiguous was rejected on paper: ingestions use numbers that no log shows, and the manifest's last number includes unflushed batches.
- **Test:** `TestDamagedManifestOrLogIsRefused`, `TestPowerLossAtAnyWriteKeepsSyncedKeys` and `TestDirectoryOpensAfterRollbackToReleaseWithoutChecksums` in `internal/storage`
