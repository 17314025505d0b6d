# K1032: An option without single quotes is read as empty

Status: fixed

- **Found by:** independent testing, with PostgreSQL 15 as the subscriber
- **Symptom:** `WITH (publish = insert)` succeeded and published nothing, while the slot advanced. `SET (slot_name = other)` made a subscription forget its slot.
- **Cause:** The grammar reads a bare word as the name of a type. `parser.FormatOption` returned the empty string for that node, and for any other that it did not know.
- **Fix:** It returns the name, and an error for every other form. Only a Boolean option may lack a value: `COPY (NULL)` had made "true" the marker of NULL. `slot_name = ''`, a `FREEZE` that is no Boolean and an unknown option of `VACUUM` or `ANALYZE` are refused too.
- **Cost:** None.
- **Test:** `TestOptionIsUnderstoodOrRefused` in `internal/integration/changefeed`.
