# K1052: The feed or its subscriber stops for good after ordinary administration

Status: fixed

- **Found by:** independent testing, with PostgreSQL 15 as the subscriber

| Trigger | Cause | Fix |
| --- | --- | --- |
| A unique expression index fails on a row from before it, or a row filter fails | The feed returned the error of each expression on a committed row | An error counts as no entry, or as not selected |
| `DROP PUBLICATION` and `CREATE PUBLICATION`, or two column lists that change one after the other | The stream failed at the catalog's commit | The later publication covers the gap ([K1033](K1033.md)). Conflicting lists fail only a change of their table. |
| A rename beside a rewrite | The deletes had the old definition and the inserts the new one | Both have the new one ([K1034](K1034.md)) |
| A unique value passes between rows, without published deletes | Only a delete and an insert could release it | The updates are sorted by their dependencies, including those of an index that the commit drops. One update of a cycle passes through NULL, or else is a delete and an insert. |
| A key changes, without published deletes | Only the insert was sent, which repeated the row's unique values | The stores already mark such a deletion, and it is sent with its insert |

- **Rejected:** Ending the stream at a failed row filter, as PostgreSQL does. The only way past it skips all other changes of the commit.
- **Cost:** A window with dependencies is sorted twice. A publication without deletes can have one, together with the insert of the same row.
- **Test:** `TestFailedExpressionDoesNotEndAStream`, `TestConflictingColumnListsEndAStreamOnlyAtAChange`, `TestUpdatesWithoutDeletesReleaseUniqueValuesFirst` and `TestRandomChangesKeepASubscriberEqual` in `internal/integration/changefeed`.
