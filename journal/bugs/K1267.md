# K1267: A query with little memory fails on segments, and not on the row store

Status: open

- **Found by:** independent testing of the limit on dictionaries. Release 0.5.1 has it too.
- **Symptom:** With 23 MB for the query, `count(DISTINCT a)` beside concatenations over six partitions of 80,000 rows fails with 53200, for the results of its expressions.
- **Cause:** Not traced.
- **Tried:** Nothing yet.
- **Test:** None.
