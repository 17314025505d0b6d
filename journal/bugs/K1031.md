# K1031: The publisher's domains are not resolved

Status: fixed

- **Found by:** independent testing of 0.4.0.
- **Symptom:** A domain over `numeric(14,2)` was accepted into `real` and rounded. The same domain over `char(3)` on both sides was refused.
- **Cause:** Any type without a modifier was accepted for an OID from 10000 on, and no other.
- **Fix:** Domains, also nested ones and arrays of them, are resolved in `pg_type`. For a dropped one, the stream's Type message names the base. Any other type of the publisher needs an enum, `text` or `varchar` here.
- **Test:** `TestDomainsMatchByTheirBaseTypes` in `internal/integration/subscription`.
