# K1027: A gap in the publisher's log is not noticed

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A failover to a standby that lagged, a slot that was created again, and `SET PUBLICATION` while behind each lost rows in the state `streaming`.
- **Cause:** Only the system identifier and two LSNs were compared, and only before the copy. `START_REPLICATION` silently moves up to the slot's position. pgoutput evaluates a publication as of each change, and the new names were applied to the older log.
- **Fix:** The subscription stores the timeline with its history, the slot's first LSN and a recent transaction. A new timeline must fork after the applied LSN and every copy. If the slot is behind that transaction, it must send it again, which exposes a restored disk. The slot's position is compared again once the stream holds it. A log that has ended too early stays refused until `CONNECTION`. Former publications select the log up to the LSN of `SET PUBLICATION`.
- **Rejected:** Refusing `SET PUBLICATION` while behind: a live subscription always is. A marker from `pg_logical_emit_message` at the switch: it writes to the publisher.
- **Cost:** A start after a crash of the publisher decodes the log from the slot's restart point twice.
- **Second fix:** 0.5.0 missed a restored disk whose log had passed the applied LSN in three cases. The stored transaction could be 0.5 s old: it now commits with the rows. The new log could have transactions between that one and the applied LSN: the slot must now send none there.
  The disk could be older than a copy or `REFRESH`, which no transaction witnesses: if the publisher has restarted with its slot before that point, the rows are compared as in [K1130](K1130.md).
- **Cost of that:** Each start with a slot that is behind decodes twice. A crash right after a copy costs a comparison, during which the tables are unreadable. Three optional fields; an earlier release drops them, which only leads to the comparison.
- **Limit:** The third case needs a new start time of the publisher. A machine that is reverted together with its memory, to a point before a copy that no published transaction has followed, keeps the old one.
- **Test:** `log_test.go`, with `TestRestoredDiskWithALongerLogStops`, and `TestSlotThatIsReplacedDuringTheCopyStops` in `internal/integration/subscription`.
