# K1514: `DROP ... CASCADE` leaves a domain that names the dropped relation

Status: open

- **Found by:** the work on [K1430](K1430.md).
- **Symptom:** After `DROP SEQUENCE ids CASCADE`, a domain with `DEFAULT nextval('ids')` remains, and still has that name in its default. PostgreSQL drops the domain with its columns.
- **Cause:** A cascade removes the views, defaults and checks of tables, but no type.
- **Tried:** Nothing. It needs the drop of a type that is in use, which `DROP DOMAIN ... CASCADE` refuses too.
- **Workaround:** Drop the columns and the domain first.
- **Test:** `TestCascadeDropsADomainThatNamesTheRelation` in `internal/integration/ddl`, an expected failure.
