# K1007: A statement on a dropped temporary table uses the permanent one

Status: fixed

- **Found by:** independent testing of 0.4.0 on real processes.
- **Symptom:** After a pause of its gateway for 110 s, a session's `DELETE` on its temporary table emptied the permanent table of that name. A network partition did the same.
- **Cause:** Other gateways drop the temporary schemas of one whose lease has expired. Nothing told its sessions, and the search path skips an absent schema.
- **Fix:** A session knows from which timestamp on its schema must exist. Every catalog that it takes for a statement is checked against that, and a missing schema ends the session with 57P01. The same function checks the lease of its advisory locks: a read could run between the gateway's return and the renewal that found the loss.
- **Rejected:** Ending the sessions when the gateway notices its expired lease races with their statements, and ends those whose schemas are intact. Keeping the schema at `DISCARD TEMP` would need less state, but would end pooled sessions without any temporary table.
- **Cost:** One lookup for each snapshot of a session that has had a temporary schema. A point read took 2.1 to 2.6 ms, against 2.2 to 3.0 ms before (medians of three alternating runs on a saturated machine).
- **Test:** `TestSessionEndsWhenAnotherGatewayHasDroppedItsTemporaryTables` in `internal/integration/queries`.
