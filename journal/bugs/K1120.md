# K1120: A change of type moves an explicit bound of a sequence

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** `ALTER SEQUENCE ... AS int`, or a new type of an identity, raised `MAXVALUE 32767` of a wider sequence.
- **Cause:** A sequence did not store its type, so the bound of any integer type counted as the default.
- **Fix:** It stores `TypeSize`, and the catalogs show the type, so that a dump keeps it. An older sequence has the smallest type whose bound it has, or the type of its identity column.
- **Cost:** One optional field of the catalog.
- **Test:** `TestSequenceTypes` in `internal/sql/sqltest`.
