# K247: New objects get the data of lost ones after the catalog resumes

Status: fixed

- **Found by:** independent testing of the fixes
- **Symptom:** The catalog resumed on old disks without an abandoned store. A new table then had the row of a lost one, a new column read the value of a lost one, and an insert failed on the hidden key.
- **Cause:** The ID counters are stored only in the catalog and went back with it. Other regions kept the data.
- **Fix:** Hidden keys start at the timeline of the catalog's region, which is a time. In each new timeline, relation IDs skip 65,536 values beyond the counter and the last region's table, and the first new column of a table skips 100.
- **Fix for sequences:** In each new timeline, the first use of a sequence asks all gateways for the highest value that they have returned, and stores it as the counter's bound ([K296](K296.md)). A value whose reservation has waited for the resumption is discarded. On processes, 0.2.1 repeated 160 of 480 values, and 320 of 6,480 if statements were waiting; now none.
- **Second fix for sequences:** Independent testing of the first found two faults. A gateway that reached meta but no store reported nothing, so its 32 values were repeated. It now reports its highest value from memory. It handles such calls concurrently, and gives the release of a block 375 ms, so that a later call is also answered within meta's 2 s. And a gateway asked for one sequence at a time, so first uses waited about 4.2 s beside a paused gateway. Each sequence now has its own permit: on processes, ten concurrent first inserts took 2.1 to 2.2 s (two runs).
- **Rejected:** Relation and column IDs have too few bits for a time. A scan for the highest column ID in the rows is exact, but the first `ADD COLUMN` would read the whole table also after a resumption that has lost nothing.
- **Rejected for sequences,** on paper: No skip fits every range, because a `bigint` sequence may fill a `smallint` column. The maximum of the owning column misses other uses and deleted rows, needs a scan, and may be an explicit value such as 2147483647. That would exhaust the sequence after a resumption that has lost nothing.
- **Remainder:** A sequence repeats the values that only a stopped, restarted or silent gateway has returned, or one of 0.2.1 or earlier, and those that followed a lost `setval`. Also not covered: a loss of more IDs than are skipped, column IDs after a second loss of the same writes, and a statement that precedes the gateway's notice of the new timeline.
- **Cost:** Gaps in object IDs and column numbers, and longer hidden keys, after a resumption. Object IDs last for 255 of those. From then on, the first use of each sequence, also of a new one, waits up to 2 s for all gateways. A release that takes over 375 ms leaves a gap. With the fix of K296, 10 million calls of `nextval` took 6.1 to 6.4 s, against 4.9 to 5.5 s in 0.2.1 (three runs each, shared machine).
- **Final fix:** After the catalog may have lost writes, `nextval` fails with 55000 until a `setval`, and each table until its loss is accepted. Table and column IDs continue above the highest ones in the rows; see [the rule](../abandonment.md). That closes the remainder, and the reports of the gateways are deleted.
- **Test:** `lost_catalog_ids_test.go` in `internal/integration`
