# K1192: Harmless administration of the publisher stops a subscription

Status: fixed

- **Found by:** independent testing of the fix of [K1028](K1028.md). No release had it.
- **Symptom:** Each trigger below stopped it with equal tables, and asked for a new copy.
- **Cause and fix:** The check took ambiguous catalog rows as proof of an omitted change. It now stops at once only if a row or file shows that change, and otherwise compares the rows as in [K1130](K1130.md).

| Trigger | Cause | Now |
| --- | --- | --- |
| `DETACH CONCURRENTLY` | Its first transaction updates `pg_inherits`. | That is ignored for a partition that is gone here. |
| `PARTITION OF` with a default for every column; `ATTACH` of an empty table | Both update every row of `pg_attribute`. | It stops for a row that was written between the creation and the attachment. |
| `VACUUM FULL` or `TRUNCATE` beside a change of a column | A new file with a new `pg_attribute` row counted as a rewrite. | It stops if no old row is left and one has the transaction ID of the column's change. |
| `TRUNCATE` of the root, then `GRANT` on a partition | The partition's `pg_class` row was newer than the others. | It stops if another partition has kept its file. |

- **Rejected:** Accepting a partition without a row older than its attachment, because an update hides that row's age. Always comparing, because snapshots are inexact until the comparison ends.
- **Cost:** The ambiguous cases read the leaf on both sides, or the whole table after a new column whose `attmissingval` a rewrite may have removed. An omitted change among them now stops it only after that comparison.
- **Test:** `TestPartitionAdministrationDoesNotStop` and `TestNewFileBesideAColumnChangeStopsOnlyIfRowsDiffer` in `internal/integration/subscription`.
