# K1163: After a lost widening, label or `DROP`, accepted rows are read as other values

Status: fixed

- **Found by:** independent testing of 0.5.0, in 3 of 3 runs.
- **Symptom:** The catalog had lost `int` to `bigint` and an `ADD VALUE`. After `accept_data_loss`, 5000000000 was read as 705032704, and the label as the next one that was added. After a lost `DROP` of a generated column, that was NULL.
- **Cause:** The acceptance validated only indexes, checks and `NOT NULL`.
- **Fix:** The scan for lost column IDs also compares each stored value with its type, and fails with 42804. A query was rejected for that, because the executor trusts the type. Queries validate the generated columns and the domains; a lost change from a domain to its base type had the same fault. The lost changes can be repeated on a marked table. Skipping the codes of lost labels was rejected: the rows would keep values that no label has. No row tells which label a code was, so the operator must name the lost ones ([K1313](K1313.md)).
- **Cost:** The acceptance decodes each row after a loss of the catalog, and scans the table once for each such column. This was not timed.
- **Test:** `TestLossIsAcceptedOnlyWithValuesOfTheirTypes` and `TestLossIsAcceptedOnlyWithGeneratedColumnsThatAgree` in `internal/integration/recovery`.
