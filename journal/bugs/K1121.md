# K1121: The owner of a parent changes another role's partition

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** `ALTER TABLE` on the parent added or converted a column of a partition with another owner. PostgreSQL gives 42501.
- **Cause:** Only the named table was authorized.
- **Fix:** A change of the columns or checks of a partition needs its owner. An index or a foreign key needs only the parent.
- **Cost:** After `OWNER TO` on a parent, its earlier partitions need that statement too, as in PostgreSQL.
- **Test:** `TestChangeOfAPartitionThroughItsParentNeedsItsOwner` in `internal/integration/partitions`.
