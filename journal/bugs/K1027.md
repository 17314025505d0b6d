# K1027: A gap in the publisher's log is not noticed

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A failover to a standby that lagged, a slot that was created again, and `SET PUBLICATION` while behind each lost rows in the state `streaming`.
- **Cause:** Only the system identifier and two LSNs were compared, and only before the copy. `START_REPLICATION` silently moves up to the slot's position. pgoutput evaluates a publication as of each change, and the new names were applied to the older log.
- **Fix:** The subscription stores the timeline with its history, the slot's first LSN and a recent transaction. A new timeline must fork after the applied LSN and every copy. If the slot is behind that transaction, it must send it again, which exposes a restored disk. The slot's position is compared again once the stream holds it. A log that has ended too early stays refused until `CONNECTION`. Former publications select the log up to the LSN of `SET PUBLICATION`.
- **Rejected:** Refusing `SET PUBLICATION` while behind: a live subscription always is. A marker from `pg_logical_emit_message` at the switch: it writes to the publisher.
- **Cost:** A start after a crash of the publisher decodes the log from the slot's restart point twice. A restored disk goes unnoticed if its log has already passed the applied LSN and it lacks none of the transactions up to the stored one, which may be 0.5 s old after a gateway's crash.
- **Test:** `log_test.go` and `TestSlotThatIsReplacedDuringTheCopyStops` in `internal/integration/subscription`.
