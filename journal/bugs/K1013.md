# K1013: Orphans under a valid foreign key

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** (1) A row with a deferred check moved to another partition, and committed. (2) A move or a conversion put an orphan into a partition whose copy of a `NOT VALID` key was valid. (3) A cascade rounded the new key to the old one, which was gone.
- **Cause:** (1, 2) A move with an unchanged reference recorded no event, and a conversion validated only the key of the parent. (3) No check followed a cascade, and the child recorded no event for an equal value.
- **Fix:** A move is a new reference, as in PostgreSQL. A conversion validates each valid copy of a key that is not. A cascade into a column with another modifier is followed by the check of `NO ACTION`. `SET CONSTRAINTS` also reaches a copy with another name.
- **Rejected:** Making a new copy `NOT VALID` does not suffice: a copy also becomes valid by `ATTACH` or `VALIDATE CONSTRAINT`, and 0.4.0 has stored valid ones. Searching the whole parent for a deferred check would fix only (1).
- **Cost:** A move locks its referenced keys, in one round trip. An old orphan can no longer move. Such a cascade runs one more query.
- **Test:** `TestDefinitionsOfOnePartition` in `internal/sql/sqltest`; `TestValidKeyOfAPartitionAdmitsNoOrphanOfItsParent` and `TestCascadeThatRoundsToThePreviousKeyLeavesNoOrphan` in `internal/integration/partitions`.
