# L36: 40001 where PostgreSQL waits or succeeds

Status: partly fixed

- **Found by:** an independent review of the manual's caveats.
- **Fixed:** An insert of a key that an open import has staged got 40001. The store now reports such a key as busy to an inserter, which waits for the import's lock. Two changes of different objects conflicted on the catalog's version key. They now [take turns](../concurrent-schema-changes.md).
- **Cost:** The lock of an insert reads one more iterator in a region with an open import.
- **Remains:**
  - A waiter does not follow a row to its new primary key. The deletion has a mark but not the new key, which would change the stored format.
  - The holder of a table lock fails at a staged change. The writer waits for that holder, so only one of them can commit, unless the lock waits for the writer ([L31](L31.md)).
  - An unguarded debit fails after 10 s behind guards, and a failed rerun after staged rows drops the savepoints. Nothing was tried for these two.
- **Test:** `TestInsertWaitsForAnImportOfItsKey` in `internal/integration/isolation` and `TestConcurrentChangesOfDifferentObjectsNeverConflict` in `internal/integration/ddl`. `TestWaiterFollowsARowToItsNewPrimaryKey` and `TestTableLockHolderChangesARowWithAStagedChange` in `internal/integration/isolation` are expected failures. The debit and the savepoints have none.
