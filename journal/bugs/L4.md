# L4: Old meta disks forget named snapshots

Status: fixed

- **Found by:** reading the manual, which listed it as a limit.
- **Symptom:** After all meta disks were replaced by older copies, later snapshots were gone, and their versions were collected.
- **Cause:** Only the meta group had the list.
- **Fix:** Each store syncs a versioned copy, which comes with a heartbeat response. It returns the copy in the state check, before which no timestamp is issued and so no garbage is collected.
  A creation or drop is acknowledged once one store has reported that version.
- **Mistake in the first version:** A timeout during that wait gave 57014 for a change that had taken effect. Independent testing found it. The call now finishes, or gives 40003.
- **Rejected:** The names as rows of the catalog. Garbage collection would then have to wait for a gateway to compare them with meta's list.
- **Cost:** `create_snapshot` and `drop_snapshot` take up to two heartbeat intervals, 1 s in a small cluster, instead of one write at meta.
- **Test:** `TestOldMetaDisksKeepNamedSnapshots` and `TestTimeoutDuringTheWaitForASnapshotCopyIsNoError` in `internal/integration/recovery`.
