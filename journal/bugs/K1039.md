# K1039: A role without grants takes a gateway above its memory limit with definitions

Status: fixed

- **Found by:** independent testing of 0.4.0
- **Symptom:** A temporary partitioned table with a default of 1 MB and several hundred partitions took a gateway with a limit of 614 MiB to 1,339 MiB.
- **Cause:** Every gateway keeps all definitions in memory, and nothing bounded or charged them. A partition copies its parent's columns, and a column its enum or domain, so a short statement can add a gigabyte.
- **Fix:** Each relation has an estimate of its memory, and each snapshot their sum.
  - Each change of a definition by DDL or a policy is refused with 54000 if it raises the sum above a third of the gateway's pool, or that of the temporary ones above a sixth. So a role without grants cannot stop the creation of permanent tables. The check is repeated when a transaction is rebased.
  - Loading is never refused, and `DROP` and `TRUNCATE` are exempt, so a larger catalog opens and can shrink.
  - The pool is charged for the newest catalog, up to that limit, and for uncommitted definitions, also those that savepoints hold.
  - The copies of types in a definition are measured before it is encoded.
  - Weak pointers track replaced definitions. Above half of the limit, older cached versions are evicted. Above the limit, after a forced collection, DDL fails with 53200.
- **Estimates against the heap, in bytes:**

  | Table | Stored | Estimate | Heap |
  | --- | --- | --- | --- |
  | 2 columns | 315 | 1,782 | 1,282 |
  | 20 columns, 3 indexes | 1,945 | 11,954 | 8,691 |
  | 2 columns, 30 indexes | 2,136 | 39,984 | 32,155 |
  | Defaults of 20 KB | 20,319 | 41,790 | 41,871 |
  | A predicate of 30 comparisons | 993 | 21,314 | 21,831 |

- **Rejected:** A fixed limit on stored bytes: the heap is 2 to 22 times that size, and one number is either too high for 512 MiB or too low for a large gateway. Charging each relation until its finalizer runs: garbage would then refuse queries until the next collection. A limit in every editor: `setval`, `LOCK` and the end of a build lengthen a definition by a few bytes, and must work at the limit.
- **Cost:** A gateway of 512 MiB accepts about 6,000 tables like the second. A large catalog leaves less of the pool to queries. The limit is that of the gateway that runs the change.
- **Not bounded:** Old catalogs that open transactions hold on a gateway are counted there, but stop only that gateway's schema changes. A read of the past is never refused for its catalog.
- **Test:** `catalog_memory_test.go` in `internal/integration/memory`, and `TestEstimateOfDefinitionsMatchesTheHeap` in `internal/sql/catalog`.
