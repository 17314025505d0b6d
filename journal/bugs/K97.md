# K97: A backup with over 131,072 relations is unreadable

Status: fixed

- **Found by:** reading the code; a test on the unchanged packages showed it, and it was not run on separate processes
- **Symptom:** The catalog of such a backup was written, and could not be decoded.
- **Cause:** The CBOR library's default limit on the elements of an array or map.
- **Fix:** Catalog values are decoded without that limit. The library checks that the input has the elements before it allocates them.
- **Cost:** None known.
- **Test:** `TestImageWithManyRelationsDecodes` in `internal/sql/catalog`
