# K1021: A retention without a unit counts as seconds

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** `partition_retention = '90 '` was accepted, and dropped the partitions after 90 s.
- **Cause:** The guard recognized a bare number with `strconv.ParseFloat`, whose syntax is not that of an interval.
- **Fix:** The interval parser reports that it has used its default unit.
- **Rejected:** Trimming the text leaves `'@ 90'`, `'+ 90'` and `'1 year 6'`.
- **Cost:** None.
- **Test:** `TestPolicyRefusesANumberWithoutAUnit` in `internal/integration/partitions`.
